#pragma once

#include <deque>
#include <list>
#include <map>
#include <memory>

#include "protocol/transport.h"
#include "server/admission/group_credit_pools.h"
#include "storage/table/memory_charge.h"

namespace rpstore {

// Bounds the memory of scan replies. A client that does not take its replies delays only its own
// reads; while such clients hold the whole budget, the others get short replies, and their reads
// of large values wait.
class ReadAdmission {
 public:
  static constexpr std::uint64_t kShortReplyBytes = std::uint64_t{64} << 10;
  // What a client with the default read budget may have pending. While the node has as many waiting
  // reads in all, a connection gets only the minimum.
  static constexpr std::size_t kMaxWaitingReadsPerConnection = 1024;
  static constexpr std::size_t kMinWaitingReadsPerConnection = 256;
  // Small writes yield until kPromptReadsPerDelayedRead consecutive reads have met this delay,
  // which is thus a p99.
  static constexpr Duration kTargetReadDelay = std::chrono::milliseconds(50);
  static constexpr std::uint64_t kPromptReadsPerDelayedRead = 100;

  struct Reservation {
    std::uint64_t max_bytes = 0;                    // Of the reply.
    std::shared_ptr<storage::MemoryCharge> charge;  // Keep it until the transport has the reply.
  };

  struct Read {
    ReplyToken reply_token;
    TimePoint deadline;
    std::uint64_t max_bytes = 0;
    Callback<Result<Reservation>> start;  // An error is kOverloaded.
  };

  ReadAdmission(Runtime& runtime, const Transport& transport, GroupCreditPools& credits,
                std::uint64_t max_reply_bytes)
      : runtime_(runtime),
        transport_(transport),
        credits_(credits),
        max_reply_bytes_(max_reply_bytes) {}

  // Call for each read, with its wait for the handler and the barrier. The barrier crosses the
  // network twice, so it also meets the queues before the kernel's timestamp.
  void RecordReadDelay(Duration delay);
  // Returns the node's busy fraction, or 0 if no recent read has exceeded kTargetReadDelay.
  double GetContendedBusyFraction();
  // May run `read.start` inline.
  void AdmitRead(Read read);
  // A block with a large value exceeds any short reply, and needs a reservation of its own. Returns
  // null if there is no memory, or if other reads wait for it.
  std::shared_ptr<storage::MemoryCharge> TryReserveLargeBlocks(std::uint64_t size_bytes);
  // Starts `read`, whose `max_bytes` are such blocks, once there is memory. Never inline.
  void AwaitLargeBlocks(Read read);

 private:
  std::uint64_t GetUsedBytes() const;
  bool HasMemoryForLargeBlocks() const;
  bool RefuseIfExpired(Read& read);
  void StartRead(Read& read, std::uint64_t size_bytes);
  bool TryStartRead(Read& read);
  bool TryStartLargeRead(Read& read);
  void ScheduleRetries();
  void RetryWaitingReads();

  Runtime& runtime_;
  const Transport& transport_;
  GroupCreditPools& credits_;
  const std::uint64_t max_reply_bytes_;
  const std::shared_ptr<storage::MemoryCounter> reserved_bytes_ =
      std::make_shared<storage::MemoryCounter>();
  std::uint64_t prompt_read_count_ = kPromptReadsPerDelayedRead;  // Since the last delayed read.
  TimePoint contention_end_time_;
  std::map<std::uint64_t, std::deque<Read>> waiting_reads_;  // By connection.
  std::size_t waiting_read_count_ = 0;                       // In `waiting_reads_`.
  std::list<Read> waiting_large_reads_;
  std::unique_ptr<Timer> retry_timer_;  // Set while a read waits.
};

}  // namespace rpstore
