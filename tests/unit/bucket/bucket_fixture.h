#pragma once

#include <gmock/gmock.h>

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "bucket/bucket_state_machine.h"
#include "simulated_runtime/world.h"
#include "unit/bucket/bucket_node.h"

namespace rpstore::bucket {

using namespace std::chrono_literals;

using Records = std::map<std::string, std::string>;
// Holds the argument of a callback once that has run.
template <typename T>
using Future = std::shared_ptr<std::optional<T>>;

inline constexpr GroupId kSource{1};
inline constexpr GroupId kTarget{2};
inline constexpr GroupId kThird{3};

// Three groups on nine simulated machines. kSource starts as the owner of every key.
class BucketFixture : public testing::Test {
 protected:
  BucketFixture();

  // Machines.
  void StartNode(std::size_t node_index);
  // Cuts the power of every node, and starts them again.
  void RestartAll();
  // Ends partitions and pauses, and starts the stopped nodes.
  void HealAll();
  void SetSetting(const std::string& name, const std::string& value);
  static std::vector<std::size_t> ListMembers(GroupId group);
  GroupRoute GetRoute(GroupId group);
  // These wait until the group has a leader.
  std::size_t GetLeaderIndex(GroupId group);
  SimulatedMachine& GetLeaderMachine(GroupId group) {
    return world_.machine(GetLeaderIndex(group));
  }
  BucketStateMachine& GetLeader(GroupId group) {
    return *FindReplica(GetLeaderIndex(group), group);
  }
  BucketStateMachine* FindReplica(std::size_t node_index, GroupId group);

  // Writes. Each request comes from a new client, and its sequence numbers start at 1.
  wire::WriteRequest MakeRequest(const std::vector<MutationView>& mutations);
  Future<wire::WriteReply> StartWrite(GroupId group, const wire::WriteRequest& request);
  // These return the code of the first mutation.
  StatusCode AwaitCode(const Future<wire::WriteReply>& reply);
  StatusCode Write(GroupId group, const wire::WriteRequest& request);
  StatusCode Write(GroupId group, const MutationView& mutation);
  // Inserts "<prefix>00000", "<prefix>00001", ... with incompressible values.
  Records InsertRecords(GroupId group, const std::string& prefix, int count, int value_bytes = 100);

  // Reads.
  Future<Result<std::vector<PinnedInterval>>> StartPin(GroupId group, const KeyRange& range);
  Records ReadPinned(const std::vector<PinnedInterval>& intervals);
  Records ReadOwned(GroupId group, const KeyRange& range = KeyRange::All());

  // Ownership.
  Status SplitAt(GroupId group, const std::string& key);
  Status MergeAt(GroupId group, const std::string& key);
  Status Retire(GroupId group);
  Future<Status> StartHandoff(GroupId source, GroupId target, const KeyRange& range,
                              SlotMask slots = {});
  // Also waits until no group has an open handoff.
  Status HandOff(GroupId source, GroupId target, const KeyRange& range, SlotMask slots = {});
  void WaitUntilHandoffsSettle();
  // Expects that the buckets of all groups tile the key space and that the replicas of each group
  // have equal hashes. Returns every record.
  Records VerifyFile();

  // Runs the world until `probe` is hit again.
  void WaitForProbe(std::string_view probe);
  bool WasProbeHit(std::string_view probe) const { return world_.GetProbeCount(probe) > 0; }

  template <typename T>
  static auto MakeSetter(const Future<T>& future) {
    return [future](T value) { future->emplace(std::move(value)); };
  }
  template <typename T, typename Start>
  static Future<T> StartCall(Start start) {
    auto future = std::make_shared<std::optional<T>>();
    start(MakeSetter(future));
    return future;
  }
  template <typename T>
  T Await(const Future<T>& future) {
    EXPECT_TRUE(world_.RunUntil([&] { return future->has_value(); }));
    return future->value();
  }

  SimulatedWorld world_{1};
  std::vector<BucketNode*> nodes_;

 private:
  void ExpectEqualHashes(GroupId group);

  std::map<std::string, std::string> settings_;
  std::uint64_t last_id_ = 0;  // Of clients and hashes.
};

inline MutationView MakeInsert(std::string_view key, std::string_view value) {
  return {wire::Mutation::INSERT, 0, key, value};
}
inline MutationView MakePut(std::string_view key, std::string_view value) {
  return {wire::Mutation::PUT, 0, key, value};
}
inline MutationView MakeErase(std::string_view key) { return {wire::Mutation::ERASE, 0, key}; }
inline MutationView MakeEraseRange(std::string_view low, std::string_view high,
                                   SlotMask slots = {}) {
  return {.kind = wire::Mutation::ERASE_RANGE, .key = low, .value = high, .slots = slots};
}

inline KeyRange GetKeysFrom(const std::string& low) { return {low, GetEndKey()}; }
std::vector<StatusCode> ListCodes(const wire::WriteReply& reply);

}  // namespace rpstore::bucket
