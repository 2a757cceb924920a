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
  if (reads.size() >= kMaxWaitingReadsPerConnection) {
    return read.start(MakeError(StatusCode::kOverloaded,
                                "{} reads wait until this client has received earlier replies",
                                reads.size()));
  }
  runtime_.HitProbe("admission.read_delayed");
  reads.push_back(std::move(read));
  if (!retry_timer_)
    retry_timer_ = runtime_.ScheduleRepeating(kRetryPeriod, [this] { RetryWaitingReads(); });
}

bool ReadAdmission::TryStartRead(Read& read) {
  if (runtime_.Now() > read.deadline) {
    runtime_.HitProbe("admission.read_expired");
    read.start(
        MakeError(StatusCode::kOverloaded, "the read waited at the node for its whole timeout"));
    return true;
  }
  const bool has_memory = *reserved_bytes_ + runtime_.network().GetUnsentBytes() < max_reply_bytes_;
  if (transport_.GetUnsentBytes(read.reply_token) > (has_memory ? kMaxUnsentBytes : 0))
    return false;
  const std::uint64_t size_bytes =
      has_memory ? read.max_bytes : std::min(read.max_bytes, kShortReplyBytes);
  read.start(Reservation{size_bytes,
                         std::make_shared<storage::MemoryCharge>(reserved_bytes_, size_bytes)});
  return true;
}

void ReadAdmission::RetryWaitingReads() {
  for (auto& [connection_id, reads] : waiting_reads_) {
    while (!reads.empty() && TryStartRead(reads.front())) reads.pop_front();
  }
  std::erase_if(waiting_reads_, [](const auto& entry) { return entry.second.empty(); });
  if (waiting_reads_.empty()) retry_timer_ = nullptr;
}

}  // namespace rpstore
