#include "lease/lease_holder.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace rpstore {
namespace {

// Another host is asked after this long without a reply. A later reply still counts.
constexpr Duration kReplyTimeout = std::chrono::seconds(2);
constexpr Duration kReplyTimeoutWithoutLease = std::chrono::seconds(1);

}  // namespace

LeaseHolder::LeaseHolder(const std::set<HostId>& hosts, bool is_enforced)
    : hosts_(hosts), is_enforced_(is_enforced) {}

void LeaseHolder::StartEnforcing(BootTime now) {
  if (std::exchange(is_enforced_, true) || !IsRequired()) return;
  expiry_time_ = now + kLeaseDuration;
  has_ungranted_time_ = true;
}

void LeaseHolder::RemoveHosts(absl::FunctionRef<bool(HostId)> is_selected) {
  std::erase_if(hosts_, is_selected);
  std::erase_if(states_, [&](const auto& entry) { return is_selected(entry.first); });
  if (next_hosts_) std::erase_if(*next_hosts_, is_selected);
  UpdateSpareCount();
}

void LeaseHolder::SetSpareHosts(std::set<HostId> spare_hosts) {
  spare_hosts_ = std::move(spare_hosts);
  UpdateSpareCount();
}

void LeaseHolder::UpdateSpareCount() {
  spare_count_ =
      std::ranges::count_if(spare_hosts_, [this](HostId host) { return hosts_.contains(host); });
}

void LeaseHolder::StartRound(BootTime now, std::optional<std::set<HostId>> next_hosts) {
  is_round_complete_ = false;
  round_start_time_ = now;
  has_round_sent_requests_ = false;
  next_hosts_ = std::move(next_hosts);
  if (IsRequired()) return;
  // If a fourth host is added, this is the time for the first renewal. No host reports it to a
  // forced recovery, so it is short.
  expiry_time_ = now + kRoundInterval;
  has_ungranted_time_ = true;
  CompleteRound();
}

bool LeaseHolder::IsGrantExpected(const HostState& state, BootTime now) const {
  if (state.granted_request_time >= round_start_time_) return true;
  const Duration timeout = IsHeld(now) ? kReplyTimeout : kReplyTimeoutWithoutLease;
  return state.IsUnanswered() && !state.has_failed && now < state.request_time + timeout;
}

std::size_t LeaseHolder::CountMissingRequests(BootTime now) const {
  const std::size_t expected_count = std::ranges::count_if(
      states_, [&](const auto& entry) { return IsGrantExpected(entry.second, now); });
  return GetRequiredGrantCount() - std::min(expected_count, GetRequiredGrantCount());
}

std::vector<HostId> LeaseHolder::StartRequests(BootTime now, std::span<const HostId> candidates) {
  // Some replacements are silent too, and a node without a lease must not wait for one of them.
  const bool adds_spares = has_round_sent_requests_ || !IsHeld(now);
  const std::size_t request_count = CountMissingRequests(now) * (adds_spares ? 2 : 1);
  std::vector<HostId> selected;
  std::vector<HostId> unanswered;
  for (const HostId host : candidates) {
    if (selected.size() == request_count) break;
    if (!hosts_.contains(host)) continue;
    const auto entry = states_.find(host);
    const HostState state = entry == states_.end() ? HostState{} : entry->second;
    if (!IsGrantExpected(state, now))
      (state.IsUnanswered() ? unanswered : selected).push_back(host);
  }
  std::ranges::stable_sort(unanswered, {},
                           [this](HostId host) { return states_.at(host).request_time; });
  selected.insert(selected.end(), unanswered.begin(), unanswered.end());
  selected.resize(std::min(selected.size(), request_count));
  for (const HostId host : selected) {
    HostState& state = states_[host];
    state.request_time = now;
    state.has_failed = false;
  }
  has_round_sent_requests_ |= !selected.empty();
  return selected;
}

void LeaseHolder::RecordGrant(HostId host, BootTime request_time) {
  if (!hosts_.contains(host) || !IsRequired()) return;
  BootTime& granted_time = states_[host].granted_request_time;
  granted_time = std::max(granted_time, request_time);
  if (states_.size() < GetRequiredGrantCount()) return;
  std::vector<BootTime> times;
  times.reserve(states_.size());
  for (const auto& [id, state] : states_) times.push_back(state.granted_request_time);
  const auto oldest_needed = times.begin() + static_cast<int>(GetRequiredGrantCount()) - 1;
  std::ranges::nth_element(times, oldest_needed, std::greater());
  if (*oldest_needed + kLeaseDuration >= expiry_time_) has_ungranted_time_ = false;
  expiry_time_ = std::max(expiry_time_, *oldest_needed + kLeaseDuration);
  if (*oldest_needed >= round_start_time_) CompleteRound();
}

void LeaseHolder::RecordFailure(HostId host, BootTime request_time) {
  const auto entry = states_.find(host);
  if (entry != states_.end() && entry->second.request_time == request_time) {
    entry->second.has_failed = true;
  }
}

void LeaseHolder::CompleteRound() {
  is_round_complete_ = true;
  if (!next_hosts_) return;
  hosts_ = *std::exchange(next_hosts_, std::nullopt);
  std::erase_if(states_, [this](const auto& entry) { return !hosts_.contains(entry.first); });
  UpdateSpareCount();
}

}  // namespace rpstore
