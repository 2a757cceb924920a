#include "server/requests/leader_load.h"

#include <absl/algorithm/container.h>

#include "placement/topology.h"

namespace rpstore {
namespace {

// A node leads two groups, so this multiple of a group's rate is twice the mean node's.
constexpr double kMaxTypicalRatio = 4;
constexpr std::size_t kMinSimilarGroups = 2;

}  // namespace

double ComputeMeanLedWriteRate(const Membership& membership) {
  double total_rate = 0;
  for (const auto& [id, node] : membership.nodes()) {
    total_rate += static_cast<double>(node.load.writes_per_second);
  }
  return total_rate / static_cast<double>(placement::kReplicasPerGroup * membership.nodes().size());
}

bool HasTypicalWriteRate(BucketHost& buckets, GroupId group) {
  const BucketGroup* local = buckets.FindGroup(group);
  if (local == nullptr) return false;
  const double min_rate = local->GetWritesPerSecond() / kMaxTypicalRatio;
  const std::size_t similar_count =
      absl::c_count_if(buckets.groups(), [&](const BucketGroup* other) {
        return other != local && other->GetWritesPerSecond() > min_rate;
      });
  return similar_count >= std::max(kMinSimilarGroups, buckets.groups().size() / 2);
}

std::uint32_t ComputeBusyThresholdPercent(const Membership& membership) {
  constexpr std::uint32_t kMarginPercent = 10;
  std::size_t total_percent = 0;
  for (const auto& [id, node] : membership.nodes()) total_percent += node.load.busy_percent;
  return total_percent / membership.nodes().size() + kMarginPercent;
}

}  // namespace rpstore
