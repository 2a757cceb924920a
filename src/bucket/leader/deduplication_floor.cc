#include "bucket/leader/deduplication_floor.h"

namespace rpstore::bucket {
namespace {

using std::chrono::minutes;
using std::chrono::seconds;

// How long after its first attempt a mutation can still be retried.
constexpr Duration kRetryWindow = minutes(2);
constexpr Duration kRetryWindowUnderPressure = seconds(10);
constexpr Duration kSampleInterval = seconds(5);
constexpr Duration kMaxClockLead = std::chrono::years(200);
// A handoff sends a part of the table in one frame.
constexpr std::size_t kMaxTableBytes = std::size_t{16} << 20;
constexpr std::size_t kMinShareBytes = std::size_t{32} << 10;  // Exceeds any finished set.

}  // namespace

void DeduplicationFloor::Tick() {
  const DeduplicationTable& table = context_.state.deduplication;
  if (table.client_count() == 0) {
    samples_.clear();
    return;
  }
  const TimePoint now = context_.host.runtime.Now();
  if (!samples_.empty() && now - samples_.back().time < kSampleInterval) return;
  samples_.push_back({now, table.FindNewestSendTime()});

  const Duration window =
      table.size_bytes() > kMaxTableBytes / 2 ? kRetryWindowUnderPressure : kRetryWindow;
  std::uint64_t client_bound_us = 0;
  for (; now - samples_.front().time >= window; samples_.pop_front()) {
    client_bound_us = samples_.front().newest_send_time_us + 1;
  }
  if (client_bound_us == 0) return;
  clock_.Read([this, client_bound_us, window](const GroupClock::Reading& reading) {
    ProposeFloor(client_bound_us, reading.GetEarlierTimeUs(), window);
  });
}

// The floor is the lower of two bounds, so that one machine whose clock is ahead cannot raise it
// above the time of the other clients. The clock's bound is dropped only if the clients that are
// ahead of it would fill the table; the others then move their clocks forward.
void DeduplicationFloor::ProposeFloor(std::uint64_t client_bound_us, std::uint64_t time_us,
                                      Duration window) {
  const std::uint64_t window_us = ToMicroseconds(window);
  const std::uint64_t clock_bound_us = std::max(time_us, window_us) - window_us;
  const bool ignores_clock =
      context_.state.deduplication.CountBytesAfter(
          time_us + ToMicroseconds(kRetryWindowUnderPressure)) > kMaxTableBytes / 4;
  if (ignores_clock) context_.host.runtime.HitProbe("bucket.floor_ignored_clock");
  wire::BucketCommand command;
  command.set_deduplication_floor_us(ignores_clock ? client_bound_us
                                                   : std::min(client_bound_us, clock_bound_us));
  // The next sample supersedes a failed proposal.
  context_.proposer.Propose(command, [](const Status& /*status*/) {});
}

std::uint64_t DeduplicationFloor::GetGroupTimeUs() const {
  return std::max(context_.host.GetWallTimeUs(), context_.state.deduplication.floor_us() +
                                                     ToMicroseconds(kRetryWindowUnderPressure));
}

bool DeduplicationFloor::IsTooFarInFuture(std::uint64_t send_time_us) {
  if (send_time_us <= max_accepted_time_us_) return false;
  max_accepted_time_us_ = GetGroupTimeUs() + ToMicroseconds(kMaxClockLead);
  return send_time_us > max_accepted_time_us_;
}

bool DeduplicationFloor::IsTableFull(std::uint64_t client_id, std::uint64_t sequence) const {
  const DeduplicationTable& table = context_.state.deduplication;
  if (table.size_bytes() <= kMaxTableBytes / 2) return false;
  const ClientResults* client = table.FindClient(client_id);
  // A retry that is answered lets its client finish, which frees space.
  if (client != nullptr &&
      (client->point_results().FindResult(sequence) || !client->FindResults(sequence).empty())) {
    return false;
  }
  const std::size_t share_bytes =
      std::max(kMaxTableBytes / 2 / table.client_count(), kMinShareBytes);
  return table.size_bytes() > kMaxTableBytes ||
         (client != nullptr && client->GetSizeBytes() > share_bytes);
}

}  // namespace rpstore::bucket
