#include "server/admission/credit_pool.h"

#include <algorithm>
#include <utility>

#include "protocol/message_type.h"
#include "server/admission/client_pacer.h"

namespace rpstore {
namespace {

// Bulk writes yield before small ones are paced.
constexpr Duration kTargetWriteDelay = ClientPacer::kTargetDelay / 2;
// The limit is divided into at least this many credits, so that receiving overlaps replication.
constexpr std::uint64_t kMinCreditCount = 4;
constexpr std::uint64_t kMinShareBytes = CreditPool::kMinLimitBytes / kMinCreditCount;
constexpr std::size_t kMaxWaitingRequests = 16384;  // Of each class.
// The ratio of the granted bytes while both classes wait.
constexpr std::int64_t kSmallBytesPerBulkByte = 3;

}  // namespace

void CreditPool::RequestCredit(Request request) {
  std::deque<Request>& requests = request.is_for_small_calls ? small_requests_ : bulk_requests_;
  if (requests.size() >= kMaxWaitingRequests) return request.done(0);
  const auto position =
      std::ranges::upper_bound(requests, request.call_time, {}, &Request::call_time);
  requests.insert(position, std::move(request));
  ServeRequests();
  if (HasWaitingRequest()) runtime_.HitProbe("admission.credit_awaited");
  ScheduleExpiry();
}

// Such a credit often stays unused, so it must not delay a client that waits. These credits have
// their own bound, half of the limit.
std::uint64_t CreditPool::TryGrantCredit(std::uint64_t client_id, std::uint64_t max_bytes) {
  const std::uint64_t max_speculative_bytes = GetGrantableBytes() / 2;
  if (HasWaitingRequest() || speculative_bytes_ >= max_speculative_bytes || is_blocked_()) return 0;
  const std::uint64_t size_bytes =
      std::min({max_bytes, GetFreeBytes(), max_speculative_bytes - speculative_bytes_});
  if (size_bytes <= kMaxUncreditedWriteBytes || size_bytes < std::min(max_bytes, kMinShareBytes))
    return 0;
  AddCredit(client_id, size_bytes, speculative_bytes_);
  ScheduleExpiry();
  return size_bytes;
}

void CreditPool::BeginWrite(std::uint64_t client_id, std::uint64_t size_bytes) {
  executing_bytes_ += size_bytes;
  SpendCredits(client_id, size_bytes);
}

void CreditPool::ReleaseCredits(std::uint64_t client_id, std::uint64_t size_bytes) {
  SpendCredits(client_id, size_bytes);
  ServeRequests();
}

void CreditPool::SpendCredits(std::uint64_t client_id, std::uint64_t size_bytes) {
  // Newest first. Otherwise each write would spend a credit that its client has let expire, and
  // leave the new one, so that every client held one forever.
  for (auto credit = credits_.end(); credit != credits_.begin() && size_bytes > 0;) {
    if ((--credit)->client_id != client_id) continue;
    if (credit->unspent_bytes > size_bytes + kMaxUncreditedWriteBytes) {
      credit->unspent_bytes -= size_bytes;
      *credit->total_bytes -= std::exchange(size_bytes, 0);
    } else {
      size_bytes -= std::min(size_bytes, credit->unspent_bytes);
      *credit->total_bytes -= credit->unspent_bytes;
      credit = credits_.erase(credit);
    }
  }
}

// On a fast network even the lowest limit can saturate a core. So while the pool yields, the limit
// is granted only once per window.
void CreditPool::EndWrite(std::uint64_t size_bytes) {
  if (runtime_.Now() >= yield_end_time_) {
    executing_bytes_ -= size_bytes;
    return ServeRequests();
  }
  finished_bytes_ += size_bytes;
  if (release_timer_) return;
  release_timer_ = runtime_.Schedule(StandingDelayMeter::kWindow, [this] {
    release_timer_ = nullptr;
    executing_bytes_ -= std::exchange(finished_bytes_, 0);
    ServeRequests();
  });
}

void CreditPool::RecordWriteLatency(const WriteLatency& latency) {
  const auto window = delay_meter_.RecordLatency(runtime_.Now(), latency);
  if (!window) return;
  if (limit_bytes_ == kMinLimitBytes) delay_meter_.RaiseBaseLatency(*window);
  const std::uint64_t step_bytes = limit_bytes_ / kMinCreditCount;
  if (was_foreground_delayed_) yield_end_time_ = runtime_.Now() + kYieldTime;
  if (std::exchange(was_foreground_delayed_, false)) {
    limit_bytes_ = kMinLimitBytes;
  } else if (window->standing_delay > kTargetWriteDelay) {
    limit_bytes_ -= step_bytes;
  } else if (runtime_.Now() >= yield_end_time_) {
    limit_bytes_ += step_bytes;
  }
  limit_bytes_ = std::clamp(limit_bytes_, kMinLimitBytes, kMaxLimitBytes);
}

std::uint64_t CreditPool::GetGrantableBytes() const {
  return limit_bytes_ / (count_busy_pools_() + (IsIdle() ? 1 : 0));
}

std::uint64_t CreditPool::GetFreeBytes() const {
  const std::uint64_t grantable_bytes = GetGrantableBytes();
  return grantable_bytes - std::min(grantable_bytes, unspent_bytes_ + executing_bytes_);
}

void CreditPool::AddCredit(std::uint64_t client_id, std::uint64_t size_bytes,
                           std::uint64_t& total_bytes) {
  total_bytes += size_bytes;
  // The second lifetime is for the reply's and the write's time in the network.
  credits_.push_back({client_id, size_bytes, runtime_.Now() + 2 * kLifetime, &total_bytes});
}

std::deque<CreditPool::Request>& CreditPool::SelectNextQueue() {
  if (bulk_requests_.empty()) small_excess_bytes_ = 0;
  return small_requests_.empty() || small_excess_bytes_ > 0 ? bulk_requests_ : small_requests_;
}

void CreditPool::ServeRequests() {
  while (HasWaitingRequest() && !is_blocked_()) {
    std::deque<Request>& requests = SelectNextQueue();
    const bool is_small = &requests == &small_requests_;
    // One client awaits one credit at a time, so that credit must be able to take its class's
    // share.
    const std::uint64_t class_bytes =
        GetGrantableBytes() / kMinCreditCount * kSmallBytesPerBulkByte;
    const std::uint64_t share_bytes = std::max(
        kMinShareBytes,
        is_small && !bulk_requests_.empty()
            ? class_bytes / requests.size()
            : GetGrantableBytes() / std::max<std::uint64_t>(kMinCreditCount, requests.size()));
    const std::uint64_t size_bytes =
        std::max(requests.front().min_bytes, std::min(requests.front().max_bytes, share_bytes));
    // One record may exceed the whole limit.
    const bool is_idle = executing_bytes_ == 0 && unspent_bytes_ <= GetGrantableBytes() / 2;
    if (size_bytes > GetFreeBytes() && !is_idle) return;
    Request request = std::move(requests.front());
    requests.pop_front();
    const auto granted_bytes = static_cast<std::int64_t>(size_bytes);
    small_excess_bytes_ =
        std::max(small_excess_bytes_ + (is_small ? 1 : -kSmallBytesPerBulkByte) * granted_bytes,
                 -static_cast<std::int64_t>(GetGrantableBytes()));
    AddCredit(request.client_id, std::max<std::uint64_t>(size_bytes, kMaxUncreditedWriteBytes),
              unspent_bytes_);
    request.done(size_bytes);
  }
}

void CreditPool::ScheduleExpiry() {
  if (expiry_timer_ || (credits_.empty() && !HasWaitingRequest())) return;
  expiry_timer_ =
      runtime_.Schedule(StandingDelayMeter::kWindow, [this] { ExpireCreditsAndRequests(); });
}

void CreditPool::ExpireCreditsAndRequests() {
  expiry_timer_ = nullptr;
  const TimePoint now = runtime_.Now();
  for (; !credits_.empty() && credits_.front().expiry_time <= now; credits_.pop_front()) {
    *credits_.front().total_bytes -= credits_.front().unspent_bytes;
  }
  for (std::deque<Request>* requests : {&small_requests_, &bulk_requests_}) {
    for (Request& request : std::exchange(*requests, {})) {
      // The next check would come after the caller's timeout.
      if (request.deadline < now + StandingDelayMeter::kWindow) {
        request.done(0);
      } else {
        requests->push_back(std::move(request));
      }
    }
  }
  ServeRequests();
  ScheduleExpiry();
}

}  // namespace rpstore
