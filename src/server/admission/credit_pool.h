#pragma once

#include <cstdint>
#include <deque>
#include <memory>

#include "server/admission/standing_delay.h"

namespace rpstore {

// Bounds the bytes of one group's large writes that are on their way to its leader or in progress
// there, however many clients it has. The bound shrinks while those writes delay each other, reads
// or small writes.
class CreditPool {
 public:
  // The lower limit is the minimum share of bulk writes.
  static constexpr std::uint64_t kMinLimitBytes = std::uint64_t{128} << 10;
  static constexpr std::uint64_t kMaxLimitBytes = std::uint64_t{2} << 20;
  // How long a client may keep a credit before it sends the write.
  static constexpr std::chrono::milliseconds kLifetime{100};
  static constexpr Duration kYieldTime = std::chrono::seconds(1);

  struct Request {
    std::uint64_t client_id = 0;
    std::uint64_t min_bytes = 0;
    std::uint64_t max_bytes = 0;
    TimePoint deadline;
    Callback<std::uint64_t> done;  // Receives the credit, which is 0 after `deadline`.
    TimePoint call_time;           // Of the oldest write that needs the credit.
    bool is_for_small_calls = false;
  };

  // Nothing is granted while `is_blocked` returns true. The pool grants its limit divided by
  // `count_busy_pools`, the number of the node's pools that are not idle.
  CreditPool(Runtime& runtime, absl::AnyInvocable<bool()> is_blocked,
             absl::AnyInvocable<std::uint64_t() const> count_busy_pools)
      : runtime_(runtime),
        is_blocked_(std::move(is_blocked)),
        count_busy_pools_(std::move(count_busy_pools)) {}

  // Answers requests in order of `call_time`, possibly inline. A write that needs several credits,
  // or follows a handoff, thus waits for its turn only once. Requests for small calls precede the
  // others, which keep a quarter of the granted bytes.
  void RequestCredit(Request request);
  // Returns a credit of up to `max_bytes` if no request waits, or else 0.
  std::uint64_t TryGrantCredit(std::uint64_t client_id, std::uint64_t max_bytes);

  // These bracket each large write, with or without a credit.
  void BeginWrite(std::uint64_t client_id, std::uint64_t size_bytes);
  void EndWrite(std::uint64_t size_bytes);
  // For a write that this node does not execute.
  void ReleaseCredits(std::uint64_t client_id, std::uint64_t size_bytes);
  void RecordWriteLatency(const WriteLatency& latency);
  // Call while reads or small writes are short of CPU time.
  void YieldToForeground() { was_foreground_delayed_ = true; }

  std::uint64_t limit_bytes() const { return limit_bytes_; }
  bool HasWaitingRequest() const { return !small_requests_.empty() || !bulk_requests_.empty(); }
  bool IsIdle() const { return executing_bytes_ == 0 && credits_.empty() && !HasWaitingRequest(); }

 private:
  struct Credit {
    std::uint64_t client_id = 0;
    std::uint64_t unspent_bytes = 0;
    TimePoint expiry_time;
    std::uint64_t* total_bytes = nullptr;  // The sum that includes this credit.
  };

  std::uint64_t GetGrantableBytes() const;
  std::uint64_t GetFreeBytes() const;
  void SpendCredits(std::uint64_t client_id, std::uint64_t size_bytes);
  void AddCredit(std::uint64_t client_id, std::uint64_t size_bytes, std::uint64_t& total_bytes);
  std::deque<Request>& SelectNextQueue();
  void ServeRequests();
  void ScheduleExpiry();
  void ExpireCreditsAndRequests();

  Runtime& runtime_;
  absl::AnyInvocable<bool()> is_blocked_;
  absl::AnyInvocable<std::uint64_t() const> count_busy_pools_;
  std::uint64_t limit_bytes_ = kMinLimitBytes;
  // The sums over `credits_`: of those that a client has waited for, and of the others.
  std::uint64_t unspent_bytes_ = 0;
  std::uint64_t speculative_bytes_ = 0;
  std::uint64_t executing_bytes_ = 0;
  std::uint64_t finished_bytes_ = 0;  // Of `executing_bytes_`, until `release_timer_` fires.
  std::deque<Credit> credits_;        // By expiry time.
  std::deque<Request> small_requests_;
  std::deque<Request> bulk_requests_;
  // The bytes granted for small calls while bulk requests waited, less a multiple of the others.
  std::int64_t small_excess_bytes_ = 0;
  StandingDelayMeter delay_meter_;
  bool was_foreground_delayed_ = false;
  TimePoint yield_end_time_;
  std::unique_ptr<Timer> release_timer_;
  std::unique_ptr<Timer> expiry_timer_;
};

}  // namespace rpstore
