#include "simulation/simulator/held_write_checker.h"

#include <absl/algorithm/container.h>
#include <absl/strings/escaping.h>

#include <algorithm>

#include "raft/generation.h"
#include "simulation/simulator/key_generator.h"

namespace rpstore {
namespace {

using history::Operation;
using history::OperationKind;
using history::ValueHash;
using WriteList = std::vector<const Operation*>;

constexpr Duration kPollPeriod = std::chrono::milliseconds(20);

// Returns the writes of each key of `key_generation`, including the range erasures that cover it.
std::map<std::string, WriteList> GroupWritesByKey(const SimCluster& cluster, int key_generation) {
  std::map<std::string, WriteList> writes;
  for (const Operation& operation : cluster.history()) {
    if (operation.kind < OperationKind::kEraseRange &&
        KeyGenerator::GetGeneration(operation.key) == key_generation) {
      writes[operation.key].push_back(&operation);
    }
  }
  for (const Operation& operation : cluster.history()) {
    if (operation.kind != OperationKind::kEraseRange) continue;
    for (auto& [key, list] : writes) {
      if (operation.key <= key && key < operation.end_key) list.push_back(&operation);
    }
  }
  return writes;
}

// Returns whether `value` results from the last write that was acknowledged before `held_time`, or
// from one that may have executed after it.
bool IsValuePermitted(const WriteList& writes, TimePoint held_time, ValueHash value) {
  const std::int64_t held_time_ns = Duration(held_time.time_since_epoch()).count();
  std::optional<std::int64_t> last_start_ns;
  for (const Operation* write : writes) {
    if (write->status != StatusCode::kOk || write->end_ns >= held_time_ns) continue;
    last_start_ns = std::max(last_start_ns.value_or(0), write->start_ns);
  }
  return !last_start_ns || absl::c_any_of(writes, [&](const Operation* write) {
    const bool is_erasure = write->kind >= OperationKind::kErase;
    return value == (is_erasure ? ValueHash::kAbsent : write->value) &&
           (write->end_ns >= *last_start_ns || write->status == StatusCode::kOutcomeUnknown);
  });
}

}  // namespace

HeldWriteChecker::HeldWriteChecker(SimCluster& cluster, int key_generation)
    : cluster_(cluster), key_generation_(key_generation) {
  Poll();
}

void HeldWriteChecker::RecordQuorumLoss() {
  SampleLeaders();
  loss_time_ = cluster_.world().Now();
}

void HeldWriteChecker::Poll() {
  if (loss_time_) {
    for (auto& [group, record] : groups_) SampleSurvivors(group, record);
  } else {
    SampleLeaders();
  }
  cluster_.world().ScheduleAction(kPollPeriod, guard_.Wrap([this] { Poll(); }));
}

void HeldWriteChecker::SampleLeaders() {
  // The newest log of a group has every committed entry, but only running nodes show theirs.
  if (cluster_.HasStoppedNode()) return;
  std::map<GroupId, LogPosition> newest_positions;
  for (const Node* node : cluster_.ListRunningNodes()) {
    for (const Replica* replica : node->context().groups.ListReplicas()) {
      LogPosition& newest = newest_positions[replica->group()];
      newest = std::max(newest, replica->GetStatus().last_entry);
    }
  }
  for (const Node* node : cluster_.ListRunningNodes()) {
    for (BucketGroup* group : node->context().buckets.groups()) {
      const Replica& replica = group->replica();
      const LogPosition position = newest_positions[replica.group()];
      if (!replica.IsLeader() || replica.GetStatus().applied.term != position.term) continue;
      Sample sample{.time = cluster_.world().Now(),
                    .position = position,
                    .handoff_count = group->GetCounters().handoffs};
      for (const BucketStats& stats : group->ListBucketStats(KeyRange::All())) {
        if (!stats.in_handoff) sample.buckets.push_back(stats.descriptor);
      }
      groups_[replica.group()].samples.push_back(std::move(sample));
    }
  }
}

// A position can fall: a power loss drops unsynced entries, and a removed replica deletes itself.
void HeldWriteChecker::SampleSurvivors(GroupId group, GroupRecord& record) {
  if (record.is_recovered) return;
  std::map<NodeId, LogPosition> positions = record.survivor_positions;
  for (const Node* node : cluster_.ListRunningNodes()) {
    const Replica* replica = node->context().groups.FindReplica(group);
    const LogPosition position =
        replica != nullptr ? replica->GetStatus().last_entry : LogPosition{};
    record.is_recovered |= raft::GetGeneration(position.term) >
                           raft::GetGeneration(record.samples.back().position.term);
    positions[node->context().membership.self().peer.id] = position;
  }
  if (!record.is_recovered) record.survivor_positions = std::move(positions);
}

const HeldWriteChecker::Sample* HeldWriteChecker::FindHeldSample(const GroupRecord& record) const {
  LogPosition held_position;
  for (const auto& [node, position] : record.survivor_positions) {
    held_position = std::max(held_position, position);
  }
  const auto held =
      std::find_if(record.samples.rbegin(), record.samples.rend(),
                   [&](const Sample& sample) { return sample.position <= held_position; });
  if (held == record.samples.rend()) return nullptr;
  const bool may_have_handed_off = held == record.samples.rbegin()
                                       ? held->time != loss_time_
                                       : std::prev(held)->handoff_count != held->handoff_count;
  return may_have_handed_off ? nullptr : &*held;
}

Status HeldWriteChecker::CheckRecords(const ScanResult& records,
                                      const ExpiryTracker& expiry) const {
  std::map<std::string_view, ValueHash> values;
  for (const auto& record : records.records) values[record.key] = history::HashValue(record.value);
  const std::map<std::string, WriteList> writes = GroupWritesByKey(cluster_, key_generation_);
  for (const auto& [group, record] : groups_) {
    const Sample* sample = FindHeldSample(record);
    if (sample == nullptr) continue;
    for (const BucketDescriptor& bucket : sample->buckets) {
      for (auto entry = writes.lower_bound(bucket.range.low); entry != writes.end(); ++entry) {
        const auto& [key, list] = *entry;
        if (!bucket.range.Contains(key)) break;
        if (!bucket.slots.Contains(key) || expiry.MayHaveExpired(key)) continue;
        // An absent key gets ValueHash::kAbsent.
        if (IsValuePermitted(list, sample->time, values[key])) continue;
        return MakeStatus(StatusCode::kCorruption,
                          "avoidable loss: a survivor of group {:016x} had index {}, with the last "
                          "write of key '{}' before {:.3f}",
                          ToInteger(group), ToInteger(sample->position.index),
                          absl::CHexEscape(key),
                          std::chrono::duration<double>(sample->time.time_since_epoch()).count());
      }
    }
  }
  return Status::Ok();
}

}  // namespace rpstore
