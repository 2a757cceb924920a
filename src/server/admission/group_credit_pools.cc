#include "server/admission/group_credit_pools.h"

#include <absl/algorithm/container.h>

#include "server/admission/standing_delay.h"

namespace rpstore {

CreditPool& GroupCreditPools::GetPool(GroupId group) {
  CheckMemoryIfDue();
  if (!pools_.contains(group) && !has_replica_(group)) group = GroupId{};
  if (const auto entry = pools_.find(group); entry != pools_.end()) return entry->second;
  std::erase_if(pools_, [this](const auto& entry) {
    return entry.second.IsIdle() && !has_replica_(entry.first);
  });
  return pools_
      .try_emplace(
          group, runtime_, [this] { return is_blocked_(); }, [this] { return CountBusyPools(); })
      .first->second;
}

void GroupCreditPools::ReleaseCredits(std::uint64_t client_id, std::uint64_t size_bytes) {
  for (auto& [group, pool] : pools_) pool.ReleaseCredits(client_id, size_bytes);
}

void GroupCreditPools::YieldToForeground() {
  for (auto& [group, pool] : pools_) pool.YieldToForeground();
}

bool GroupCreditPools::HasWaitingRequest() const {
  return absl::c_any_of(pools_, [](const auto& entry) { return entry.second.HasWaitingRequest(); });
}

// The check costs system calls, so a node without large writes makes none.
void GroupCreditPools::CheckMemoryIfDue() {
  if (!is_memory_short_ || runtime_.Now() < next_memory_check_time_) return;
  next_memory_check_time_ = runtime_.Now() + 2 * StandingDelayMeter::kWindow;
  if (is_memory_short_()) YieldToForeground();
}

std::uint64_t GroupCreditPools::CountBusyPools() const {
  return absl::c_count_if(pools_, [](const auto& entry) { return !entry.second.IsIdle(); });
}

}  // namespace rpstore
