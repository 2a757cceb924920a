#include "membership/duplicate_detector.h"

#include <spdlog/spdlog.h>

namespace rpstore {
namespace {

constexpr std::size_t kMaxCandidates = 8;
constexpr Duration kCandidateLifetime = std::chrono::seconds(5);
constexpr Duration kLogInterval = std::chrono::seconds(30);

}  // namespace

void DuplicateDetector::AddCandidate(const std::string& address) {
  if (address.empty() || address == self_.address || candidates_.size() == kMaxCandidates) return;
  candidates_.try_emplace(address, Candidate{runtime_.Now() + kCandidateLifetime});
}

void DuplicateDetector::ConfirmDuplicate(const std::string& address) {
  AddCandidate(address);
  const auto entry = candidates_.find(address);
  if (entry == candidates_.end()) return;
  Candidate& duplicate = entry->second;
  const TimePoint now = runtime_.Now();
  duplicate.expiry_time = now + kCandidateLifetime;
  if (duplicate.log_time && now < *duplicate.log_time + kLogInterval) return;
  duplicate.log_time = now;
  spdlog::error(
      "duplicate node id {:016x}: it runs at {} and at {}; stop the node whose data directory is a "
      "copy, start it with an empty directory, and restart the other",
      ToInteger(self_.id), self_.address, address);
}

std::vector<std::string> DuplicateDetector::ListAddressesToProbe() {
  std::erase_if(candidates_, [now = runtime_.Now()](const auto& entry) {
    return entry.second.expiry_time < now;
  });
  std::vector<std::string> addresses;
  addresses.reserve(candidates_.size());
  for (const auto& [address, candidate] : candidates_) addresses.push_back(address);
  return addresses;
}

std::vector<std::string> DuplicateDetector::ListConfirmedAddresses() const {
  std::vector<std::string> addresses;
  for (const auto& [address, candidate] : candidates_) {
    if (candidate.log_time) addresses.push_back(address);
  }
  return addresses;
}

}  // namespace rpstore
