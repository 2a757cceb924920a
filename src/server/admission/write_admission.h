#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/metrics.h"
#include "protocol/client.pb.h"
#include "protocol/transport.h"
#include "server/admission/client_pacer.h"
#include "server/admission/group_credit_pools.h"

namespace rpstore {

class BucketHost;

// Decides which writes the leaders of one node execute, and tells their clients when and how much
// to send next. See docs/internals/load-control.md.
class WriteAdmission {
 public:
  struct AdmittedWrite {
    GroupId group{};
    std::uint64_t client_id = 0;
    std::uint64_t size_bytes = 0;
    std::uint64_t requested_credit_bytes = 0;
    TimePoint arrival_time;
    TimePoint admission_time;
    bool is_relayed = false;
    Duration earlier_wait{};  // Before `arrival_time`: at other nodes, or during a stall.
  };

  // `max_pending_bytes` bounds the writes in progress. Beyond it, each group may still have a
  // sixteenth of it.
  WriteAdmission(Runtime& runtime, Metrics& metrics, GroupCreditPools& credits, ClientPacer& pacer,
                 std::uint64_t max_pending_bytes);

  // Returns true if the write may be executed; FinishWrite must then follow. Otherwise `reply`
  // receives the reason and a `retry_after_ms`. The sender waits for `timeout` in all.
  bool AdmitWrite(const AdmittedWrite& write, Duration timeout, wire::WriteReply& reply);
  // Adds `retry_after_ms` and a credit to `reply`.
  void FinishWrite(const AdmittedWrite& write, wire::WriteReply& reply);
  // Releases the credit of a large write that this node cannot execute.
  void DeclineWrite(std::uint64_t client_id, std::uint64_t size_bytes);
  // Returns whether clients wait for a credit, or for the `retry_after` of a recent reply.
  bool IsThrottling() const;

 private:
  bool HasMemory(GroupId group) const;
  void SetRetryAfter(Duration max_delay, wire::WriteReply& reply);

  Runtime& runtime_;
  GroupCreditPools& credits_;
  ClientPacer& pacer_;
  const std::uint64_t max_pending_bytes_;
  std::uint64_t pending_bytes_ = 0;
  std::optional<TimePoint> last_pacing_time_;
  absl::flat_hash_map<GroupId, std::uint64_t> pending_bytes_by_group_;  // No entry is 0.
  prometheus::Counter& refused_requests_;
  prometheus::Counter& paced_replies_;
  prometheus::Gauge& credit_limit_;
};

// Answers kRequestCredit from `credits`.
void RegisterCreditHandler(Transport& transport, GroupCreditPools& credits, BucketHost& buckets);

}  // namespace rpstore
