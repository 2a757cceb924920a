#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "client/client_core.h"
#include "protocol/client.pb.h"
#include "protocol/transport.h"
#include "routing/image.h"
#include "simulated_runtime/world.h"

namespace rpstore {

using RecordList = std::vector<std::pair<std::string, std::string>>;

std::string MakeKey(int index);
RecordList CopyRecords(const ScanResult& result);

// Scripted nodes that share one copy of the records, and a client of them. Group N (from 1) has
// the nodes N - 1, N and N + 1, modulo kNodeCount. A node answers for the owner it would forward
// to.
class MockCluster {
 public:
  static constexpr std::size_t kNodeCount = 6;

  struct ScanExchange {
    std::size_t node_index = 0;
    wire::ScanRequest request;
    wire::ScanReply reply;
    std::vector<std::vector<Slice>> blocks;  // Of each piece.
    bool drop_reply = false;
    Duration delay{};

    void FailPiece(int piece_index, std::uint32_t code);
  };

  struct WriteScript {
    std::optional<StatusCode> refusal;  // Returned instead of executing the request.
    bool drop_reply = false;
    Duration delay{};
    std::chrono::milliseconds retry_after{};
    bool is_forwarded = false;  // Even if the recipient is a member of the owner.
  };

  explicit MockCluster(std::uint64_t seed = 1, ClientOptions options = {});

  // Adds the records MakeKey(0) to MakeKey(record_count - 1).
  void AddRecords(int record_count, std::size_t value_bytes = 8);
  // Makes the `slots` of `range` a bucket of `group`, with a new highest epoch.
  void AssignRange(const KeyRange& range, std::uint64_t group, SlotMask slots = SlotMask::All());
  // Deals buckets of `bucket_records` records each to the groups in turn.
  void SpreadRecords(int bucket_records);
  void ElectLeader(std::uint64_t group, std::size_t node_index);
  RecordList ListExpectedRecords(const ScanOptions& options) const;

  template <typename T, typename Start>
  T Await(Start start) {
    std::optional<T> result;
    start([&](T value) { result.emplace(std::move(value)); });
    RP_CHECK(!result);
    RP_CHECK(world.RunUntil([&] { return result.has_value(); }));
    return std::move(*result);
  }
  Result<ScanResult> Scan(ScanOptions options = {});
  std::vector<Status> Write(std::vector<Mutation> mutations);
  Status Put(std::string key, std::string value);

  SimulatedWorld world;
  ClientCore* client = nullptr;
  std::map<std::string, std::string> records;
  Image buckets{1 << 20};
  bool transient = false;
  bool is_leader_active = false;    // According to every look-up.
  std::size_t execution_count = 0;  // Of mutations, without deduplicated retries.
  std::function<void(ScanExchange&)> scan_hook = [](ScanExchange&) {};
  std::uint64_t min_applied_index = 0;  // Of every term confirmation.
  std::uint32_t term_check_busy_percent = 0;
  std::function<WriteScript(std::size_t node_index, const wire::WriteRequest&)> write_hook =
      [](std::size_t, const wire::WriteRequest&) { return WriteScript{}; };
  std::function<std::size_t(const wire::CreditRequest&)> credit_hook =
      &wire::CreditRequest::requested_bytes;

 private:
  void StartNode(std::size_t node_index);
  bool IsMember(GroupId group, std::size_t node_index) const;
  void AddAdjustment(const KeyRange& range, bool reverse, wire::ReplyHeader& header) const;
  void FillScanReply(ScanExchange& exchange) const;
  // Returns false if the byte budget or the limit cut the piece short.
  bool AddPiece(const BucketDescriptor& part, std::size_t& size_bytes,
                ScanExchange& exchange) const;
  wire::WriteReply ExecuteWrite(std::size_t node_index, const wire::WriteRequest& request,
                                std::optional<StatusCode> refusal);
  StatusCode ApplyMutation(const wire::WriteRequest& request, const wire::Mutation& mutation);

  std::map<GroupId, GroupRoute> routes_;
  Epoch last_epoch_{};
  std::uint64_t low_water_mark_ = 0;
  std::map<std::uint64_t, StatusCode> results_by_sequence_;
};

}  // namespace rpstore
