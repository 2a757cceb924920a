#include "server/admission/read_admission.h"

#include <algorithm>

#include "base/error.h"
#include "server/admission/client_pacer.h"

namespace rpstore {
namespace {

// Far below the time in which a connection can send kMaxUnsentBytes and its socket's buffer.
constexpr Duration kRetryPeriod = std::chrono::milliseconds(1);

}  // namespace

void ReadAdmission::RecordReadDelay(Duration delay) {
  // Bulk writes have no latency target, so they yield before any read is delayed.
  if (runtime_.GetLoad().busy_fraction > ClientPacer::kTargetBusyFraction)
    credits_.YieldToForeground();
  prompt_read_count_ = delay > kTargetReadDelay ? 0 : prompt_read_count_ + 1;
  if (prompt_read_count_ < kPromptReadsPerDelayedRead)
    contention_end_time_ = runtime_.Now() + CreditPool::kYieldTime;
}

double ReadAdmission::GetContendedBusyFraction() {
  return runtime_.Now() < contention_end_time_ ? runtime_.GetLoad().busy_fraction : 0;
}

void ReadAdmission::AdmitRead(Read read) {
  const std::uint64_t connection_id = read.reply_token.connection_id;
  if (!waiting_reads_.contains(connection_id) && TryStartRead(read)) return;
  std::deque<Read>& reads = waiting_reads_[connection_id];
  if (reads.size() >= kMinWaitingReadsPerConnection &&
      waiting_read_count_ >= kMaxWaitingReadsPerConnection) {
    return read.start(MakeError(StatusCode::kOverloaded,
                                "{} reads wait until this client has received earlier replies",
                                reads.size()));
  }
  runtime_.HitProbe("admission.read_delayed");
  reads.push_back(std::move(read));
  ++waiting_read_count_;
  ScheduleRetries();
}

std::shared_ptr<storage::MemoryCharge> ReadAdmission::TryReserveLargeBlocks(
    std::uint64_t size_bytes) {
  if (!waiting_large_reads_.empty() || !HasMemoryForLargeBlocks()) return nullptr;
  return std::make_shared<storage::MemoryCharge>(reserved_bytes_, size_bytes);
}

void ReadAdmission::AwaitLargeBlocks(Read read) {
  runtime_.HitProbe("admission.large_read_delayed");
  waiting_large_reads_.push_back(std::move(read));
  ScheduleRetries();
}

std::uint64_t ReadAdmission::GetUsedBytes() const {
  return *reserved_bytes_ + runtime_.network().GetUnsentBytes();
}

// The limit is above that of other reads, which would otherwise starve these.
bool ReadAdmission::HasMemoryForLargeBlocks() const {
  return GetUsedBytes() < max_reply_bytes_ + max_reply_bytes_ / 2;
}

bool ReadAdmission::RefuseIfExpired(Read& read) {
  if (runtime_.Now() <= read.deadline) return false;
  runtime_.HitProbe("admission.read_expired");
  read.start(
      MakeError(StatusCode::kOverloaded, "the read waited at the node for its whole timeout"));
  return true;
}

void ReadAdmission::StartRead(Read& read, std::uint64_t size_bytes) {
  read.start(Reservation{size_bytes,
                         std::make_shared<storage::MemoryCharge>(reserved_bytes_, size_bytes)});
}

bool ReadAdmission::TryStartRead(Read& read) {
  if (RefuseIfExpired(read)) return true;
  const bool has_memory = GetUsedBytes() < max_reply_bytes_;
  if (transport_.GetUnsentBytes(read.reply_token) > (has_memory ? kMaxUnsentBytes : 0))
    return false;
  StartRead(read, has_memory ? read.max_bytes : std::min(read.max_bytes, kShortReplyBytes));
  return true;
}

bool ReadAdmission::TryStartLargeRead(Read& read) {
  if (RefuseIfExpired(read)) return true;
  if (!HasMemoryForLargeBlocks() || transport_.GetUnsentBytes(read.reply_token) > kMaxUnsentBytes)
    return false;
  StartRead(read, read.max_bytes);
  return true;
}

void ReadAdmission::ScheduleRetries() {
  if (!retry_timer_)
    retry_timer_ = runtime_.ScheduleRepeating(kRetryPeriod, [this] { RetryWaitingReads(); });
}

void ReadAdmission::RetryWaitingReads() {
  for (auto read = waiting_large_reads_.begin(); read != waiting_large_reads_.end();) {
    read = TryStartLargeRead(*read) ? waiting_large_reads_.erase(read) : std::next(read);
  }
  for (auto& [connection_id, reads] : waiting_reads_) {
    for (; !reads.empty() && TryStartRead(reads.front()); --waiting_read_count_) reads.pop_front();
  }
  std::erase_if(waiting_reads_, [](const auto& entry) { return entry.second.empty(); });
  if (waiting_reads_.empty() && waiting_large_reads_.empty()) retry_timer_ = nullptr;
}

}  // namespace rpstore
