#include "unit/raft/test_group.h"

#include <gtest/gtest.h>

#include <absl/algorithm/container.h>

#include "raft/codec.h"

namespace rpstore::raft {
namespace {

// Everything passes through the codec, as in the real driver.
Message CopyThroughCodec(const Message& message) {
  wire::RaftMessage encoded;
  std::vector<Slice> payloads;
  EncodeMessage(message, encoded, payloads);
  const std::string attachment = JoinSlices(payloads);
  std::string_view remaining = attachment;
  return DecodeMessage(encoded, remaining).value();
}

DurableState CopyThroughCodec(const DurableState& state) {
  return DecodeDurableState(EncodeDurableState(state)).value();
}

}  // namespace

std::string JoinSlices(const std::vector<Slice>& parts) {
  std::string joined;
  for (const Slice& part : parts) joined += part.view();
  return joined;
}

std::vector<Peer> MakePeers(const std::vector<NodeId>& nodes) {
  std::vector<Peer> peers;
  peers.reserve(nodes.size());
  for (const NodeId node : nodes)
    peers.push_back({node, "host:" + std::to_string(ToInteger(node))});
  return peers;
}

TestGroup::TestGroup(std::uint64_t seed, const Options& options)
    : random_(seed), options_(options) {
  const DurableState founding = DurableState::ForNewGroup({.voters = MakePeers({kA, kB, kC})});
  for (const NodeId node : {kA, kB, kC, kD, kE}) {
    RestartWithDisk(node, node <= kC ? founding : DurableState{});
  }
}

void TestGroup::Start(NodeId node, const Verification& witness) {
  TestReplica& replica = replicas_.at(node);
  options_.self = {node, Incarnation{random_()}};
  options_.verified = !witness.IsEmpty();
  options_.verification = witness;
  replica.raft.emplace(options_, CopyThroughCodec(replica.disk));
  replica.unsynced_writes.clear();
  replica.applied_index = replica.disk.base.position.index;
}

void TestGroup::Restart(NodeId node, bool witness_survives) {
  Start(node, witness_survives ? GetRaft(node).verification() : Verification{});
}

void TestGroup::RestartWithDisk(NodeId node, DurableState disk, const Verification& witness) {
  replicas_[node].disk = std::move(disk);
  Start(node, witness);
}

void TestGroup::Isolate(NodeId node) {
  for (const auto& [other, replica] : replicas_) {
    CutOneWayLink(node, other);
    CutOneWayLink(other, node);
  }
}

NodeId TestGroup::FindLeader() const {
  std::pair<Term, NodeId> newest;
  for (const auto& [node, replica] : replicas_) {
    if (replica.raft->IsLeader()) newest = std::max(newest, {replica.raft->term(), node});
  }
  return newest.second;
}

bool TestGroup::IsCommitted(LogPosition position) const {
  const auto found = committed_terms_.find(position.index);
  return found != committed_terms_.end() && found->second == position.term;
}

void TestGroup::ApplyCommittedEntries(TestReplica& replica) {
  Raft& raft = *replica.raft;
  while (replica.applied_index < raft.commit_index()) {
    replica.applied_index = replica.applied_index + 1;
    const LogPosition position = raft.log().GetPosition(replica.applied_index);
    committed_terms_.emplace(position.index, position.term);
    EXPECT_TRUE(IsCommitted(position)) << "two entries at index " << ToInteger(position.index);
    raft.OnApplied(position.index);
  }
}

void TestGroup::ProcessEffects(NodeId node) {
  TestReplica& replica = replicas_.at(node);
  Raft& raft = *replica.raft;
  ApplyCommittedEntries(replica);
  Effects effects = raft.TakeEffects();
  if (effects.write) replica.unsynced_writes.push_back(std::move(*effects.write));
  for (const Message& message : effects.messages) {
    if (message.kind == MessageKind::kAppend) {
      EXPECT_EQ(leaders_.emplace(message.term, message.from).first->second, message.from);
    }
    ++sent_message_count_;
    if (!cut_links_.contains({node, message.to})) messages_.push_back(CopyThroughCodec(message));
  }
  for (const Peer& peer : effects.snapshots_needed) {
    replicas_.at(peer.id).offered_snapshots.push_back(raft.log().GetBaseAt(replica.applied_index));
  }
  if (effects.diverged) RestartWithDisk(node, {});
}

void TestGroup::DeliverMessage(std::size_t message_index) {
  Message message = std::move(messages_.at(message_index));
  messages_.erase(messages_.begin() + static_cast<std::ptrdiff_t>(message_index));
  GetRaft(message.to).Step(message);
}

void TestGroup::SyncOneWrite(NodeId node) {
  TestReplica& replica = replicas_.at(node);
  if (replica.unsynced_writes.empty() || replica.disk_stalled) return;
  const LogWrite write = std::move(replica.unsynced_writes.front());
  replica.unsynced_writes.pop_front();
  EXPECT_TRUE(replica.disk.Replay(DecodeLogWrite(JoinSlices(EncodeLogWrite(write))).value()).ok());
  replica.raft->OnPersisted(write.id);
}

void TestGroup::InstallOneSnapshot(NodeId node) {
  TestReplica& replica = replicas_.at(node);
  if (replica.offered_snapshots.empty()) return;
  const LogBase base = std::move(replica.offered_snapshots.front());
  replica.offered_snapshots.pop_front();
  if (base.position.index <= replica.raft->commit_index()) return;
  replica.disk = replica.raft->GetDurableState(base);
  Restart(node, /*witness_survives=*/true);
  ++installed_snapshot_count_;
}

void TestGroup::CompactLog(NodeId node) {
  GetRaft(node).CompactLog(replicas_.at(node).applied_index);
}

bool TestGroup::HasPendingWork() const {
  return !messages_.empty() || absl::c_any_of(replicas_, [](const auto& entry) {
    const TestReplica& replica = entry.second;
    return (!replica.unsynced_writes.empty() && !replica.disk_stalled) ||
           !replica.offered_snapshots.empty();
  });
}

void TestGroup::RunUntilIdle() {
  do {
    while (!messages_.empty()) DeliverMessage(0);
    for (const auto& [node, replica] : replicas_) {
      SyncOneWrite(node);
      InstallOneSnapshot(node);
      ProcessEffects(node);
    }
  } while (HasPendingWork());
}

void TestGroup::RunTicks(int tick_count) {
  for (int tick = 0; tick < tick_count; ++tick) {
    for (auto& [node, replica] : replicas_) replica.raft->Tick();
    RunUntilIdle();
  }
}

void TestGroup::ElectFounder() {
  GetRaft(kA).StartCampaign();
  RunUntilIdle();
}

bool TestGroup::CommitCommand() {
  const NodeId leader = FindLeader();
  if (leader == NodeId{}) return false;
  const Result<LogPosition> position = GetRaft(leader).Propose(Slice("command"));
  RunUntilIdle();
  return position && IsCommitted(*position);
}

}  // namespace rpstore::raft
