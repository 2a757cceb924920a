#include "unit/bucket/bucket_fixture.h"

#include <spdlog/spdlog.h>

#include "routing/coverage_set.h"
#include "support/publish_setting.h"

namespace rpstore::bucket {
namespace {

constexpr std::array kGroups = {kSource, kTarget, kThird};

}  // namespace

std::vector<StatusCode> ListCodes(const wire::WriteReply& reply) {
  std::vector<StatusCode> codes;
  for (const std::uint32_t code : reply.codes()) codes.push_back(static_cast<StatusCode>(code));
  return codes;
}

BucketFixture::BucketFixture() : nodes_(3 * kGroups.size()) {
  spdlog::set_level(spdlog::level::off);
  while (world_.machine_count() < nodes_.size()) StartNode(world_.AddMachine().index());
  for (const GroupId group : kGroups) {
    GroupHost& founder = *nodes_[ListMembers(group).front()]->groups;
    RP_CHECK(Await(StartCall<Status>([&](auto done) {
               founder.FoundGroup(group, GetRoute(group).members, done);
             })).ok());
  }
  RP_CHECK(Await(StartCall<Status>([&](auto done) {
             GetLeader(kSource).CreateFirstBucket(done);
           })).ok());
  world_.RunFor(1s);
}

void BucketFixture::StartNode(std::size_t node_index) {
  SimulatedMachine& machine = world_.machine(node_index);
  nodes_[node_index] = &machine.Own(std::make_unique<BucketNode>(
      machine.StartProcess(), Peer{NodeId{node_index + 1}, machine.address()}, settings_));
}

void BucketFixture::RestartAll() {
  for (std::size_t index = 0; index < nodes_.size(); ++index) world_.machine(index).CutPower();
  HealAll();
}

void BucketFixture::HealAll() {
  world_.network().HealAllLinks();
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    world_.machine(index).Resume();
    if (!world_.machine(index).IsRunning()) StartNode(index);
  }
  world_.RunFor(3s);
}

void BucketFixture::SetSetting(const std::string& name, const std::string& value) {
  settings_[name] = value;
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    PublishSetting(*nodes_[index]->membership, name, value, world_.machine(index).GetWallTime());
  }
}

std::vector<std::size_t> BucketFixture::ListMembers(GroupId group) {
  const std::size_t first = 3 * (ToInteger(group) - 1);
  return {first, first + 1, first + 2};
}

GroupRoute BucketFixture::GetRoute(GroupId group) {
  GroupRoute route{group};
  for (const std::size_t index : ListMembers(group)) {
    route.members.push_back({NodeId{index + 1}, world_.machine(index).address()});
  }
  return route;
}

BucketStateMachine* BucketFixture::FindReplica(std::size_t node_index, GroupId group) {
  if (!world_.machine(node_index).IsRunning()) return nullptr;
  return static_cast<BucketStateMachine*>(nodes_[node_index]->buckets->FindGroup(group));
}

std::size_t BucketFixture::GetLeaderIndex(GroupId group) {
  std::map<Term, std::size_t> leaders;
  RP_CHECK(world_.RunUntil([&] {
    for (const std::size_t index : ListMembers(group)) {
      BucketStateMachine* replica = FindReplica(index, group);
      if (replica == nullptr || replica->leader() == nullptr) continue;
      leaders[replica->replica().GetRoute().term] = index;
    }
    return !leaders.empty();
  }));
  return leaders.rbegin()->second;
}

wire::WriteRequest BucketFixture::MakeRequest(const std::vector<MutationView>& mutations) {
  wire::WriteRequest request;
  request.set_client_id(++last_id_);
  // No test changes the clock of the last node.
  const WallTime now = world_.machine(nodes_.size() - 1).GetWallTime();
  request.set_first_send_time_us(ToMicroseconds(now.time_since_epoch()));
  for (const MutationView& mutation : mutations) {
    wire::Mutation& message = *request.add_mutations();
    message.set_kind(mutation.kind);
    message.set_sequence(request.mutations_size());
    message.set_key(std::string(mutation.key));
    message.set_value(std::string(mutation.value));
    message.set_excluded_slots((~mutation.slots).bits());
  }
  return request;
}

Future<wire::WriteReply> BucketFixture::StartWrite(GroupId group,
                                                   const wire::WriteRequest& request) {
  return StartCall<wire::WriteReply>([&](auto done) { GetLeader(group).Write(request, done); });
}

StatusCode BucketFixture::AwaitCode(const Future<wire::WriteReply>& reply) {
  return ListCodes(Await(reply)).at(0);
}

StatusCode BucketFixture::Write(GroupId group, const wire::WriteRequest& request) {
  return AwaitCode(StartWrite(group, request));
}

StatusCode BucketFixture::Write(GroupId group, const MutationView& mutation) {
  return Write(group, MakeRequest({mutation}));
}

Records BucketFixture::InsertRecords(GroupId group, const std::string& prefix, int count,
                                     int value_bytes) {
  Records records;
  std::vector<MutationView> batch;
  for (int index = 0; index < count; ++index) {
    auto& [key, value] = *records.try_emplace(fmt::format("{}{:05}", prefix, index)).first;
    value.resize(value_bytes);
    std::generate(value.begin(), value.end(), std::ref(world_.random()));
    batch.push_back(MakeInsert(key, value));
    if (batch.size() * value_bytes < 2000 && index + 1 < count) continue;
    EXPECT_THAT(ListCodes(Await(StartWrite(group, MakeRequest(std::exchange(batch, {}))))),
                testing::Each(StatusCode::kOk));
  }
  return records;
}

Future<Result<std::vector<PinnedInterval>>> BucketFixture::StartPin(GroupId group,
                                                                    const KeyRange& range) {
  return StartCall<Result<std::vector<PinnedInterval>>>(
      [&](auto done) { GetLeader(group).PinIntervals({range}, {5s}, done); });
}

Records BucketFixture::ReadPinned(const std::vector<PinnedInterval>& intervals) {
  Records records;
  for (const PinnedInterval& interval : intervals) {
    for (KeyRange unread = interval.range; !unread.empty();) {
      const ReadResult read = Await(StartCall<Result<ReadResult>>([&](auto done) {
                                interval.snapshot->Read(unread, {}, done);
                              })).value();
      const DecodedEntries decoded = DecodeRuns(read.runs, read.covered).value();
      for (const Entry& entry : decoded.entries) {
        EXPECT_TRUE(interval.slots.Contains(entry.key)) << entry.key;
        records.emplace(entry.key, entry.value);
      }
      unread.low = read.covered.high;
    }
  }
  return records;
}

Records BucketFixture::ReadOwned(GroupId group, const KeyRange& range) {
  return ReadPinned(Await(StartPin(group, range)).value());
}

Status BucketFixture::SplitAt(GroupId group, const std::string& key) {
  return Await(StartCall<Status>([&](auto done) { GetLeader(group).SplitAt(key, done); }));
}

Status BucketFixture::MergeAt(GroupId group, const std::string& key) {
  return Await(StartCall<Status>([&](auto done) { GetLeader(group).MergeAt(key, done); }));
}

Status BucketFixture::Retire(GroupId group) {
  return Await(StartCall<Status>([&](auto done) { GetLeader(group).Retire(done); }));
}

Future<Status> BucketFixture::StartHandoff(GroupId source, GroupId target, const KeyRange& range,
                                           SlotMask slots) {
  return StartCall<Status>(
      [&](auto done) { GetLeader(source).HandOff(range, slots, GetRoute(target), done); });
}

Status BucketFixture::HandOff(GroupId source, GroupId target, const KeyRange& range,
                              SlotMask slots) {
  Status status = Await(StartHandoff(source, target, range, slots));
  WaitUntilHandoffsSettle();
  return status;
}

void BucketFixture::WaitUntilHandoffsSettle() {
  EXPECT_TRUE(world_.RunUntil([&] {
    for (const GroupId group : kGroups) {
      for (const std::size_t index : ListMembers(group)) {
        const BucketStateMachine* replica = FindReplica(index, group);
        if (replica == nullptr) return false;
        if (!replica->state().outgoing.empty() || !replica->state().incoming.empty()) return false;
      }
    }
    return true;
  }));
}

Records BucketFixture::VerifyFile() {
  Records records;
  CoverageSet owned;
  for (const GroupId group : kGroups) {
    ExpectEqualHashes(group);
    records.merge(ReadOwned(group));
    for (const OwnedBucket& bucket : GetLeader(group).state().buckets.GetAll()) {
      EXPECT_TRUE(owned.ListCoveredRegions(bucket.descriptor.GetRegion()).empty());
      owned.Add(bucket.descriptor.range, bucket.descriptor.slots);
    }
  }
  EXPECT_TRUE(owned.ListGaps(KeyRange::All()).empty());
  return records;
}

void BucketFixture::ExpectEqualHashes(GroupId group) {
  const std::uint64_t hash_id = ++last_id_;
  ASSERT_TRUE(
      Await(StartCall<Status>([&](auto done) { GetLeader(group).StartHash(hash_id, done); })).ok());
  std::set<std::uint64_t> hashes;
  for (const std::size_t index : ListMembers(group)) {
    ASSERT_TRUE(
        world_.RunUntil([&] { return FindReplica(index, group)->GetHash(hash_id).has_value(); }));
    hashes.insert(FindReplica(index, group)->GetHash(hash_id)->value());
  }
  EXPECT_EQ(hashes.size(), 1);
}

void BucketFixture::WaitForProbe(std::string_view probe) {
  const std::uint64_t count = world_.GetProbeCount(probe);
  EXPECT_TRUE(world_.RunUntil([&] { return world_.GetProbeCount(probe) > count; })) << probe;
}

}  // namespace rpstore::bucket
