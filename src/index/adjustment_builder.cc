#include "index/adjustment_builder.h"

#include <absl/container/flat_hash_set.h>

#include "routing/wire_conversion.h"

namespace rpstore {

std::optional<GroupRoute> AdjustmentBuilder::FindRoute(GroupId group) const {
  const auto gossiped = membership_.groups().find(group);
  BucketGroup* local = buckets_.FindGroup(group);
  GroupRoute route = local != nullptr ? local->replica().GetRoute() : GroupRoute{.group = group};
  if (gossiped != membership_.groups().end()) MergeGroupRoute(route, gossiped->second);
  if (route.members.empty()) return std::nullopt;
  return route;
}

void AdjustmentBuilder::Append(std::span<const BucketDescriptor> descriptors,
                               wire::ImageAdjustment& adjustment) const {
  absl::flat_hash_set<GroupId> included;
  for (const wire::Route& route : adjustment.routes()) included.insert(GroupId{route.group()});
  for (const BucketDescriptor& descriptor : descriptors) {
    if (!included.contains(descriptor.group)) {
      const std::optional<GroupRoute> route = FindRoute(descriptor.group);
      if (!route) continue;
      ToWire(*route, *adjustment.add_routes());
      included.insert(descriptor.group);
    }
    ToWire(descriptor, *adjustment.add_buckets());
  }
  if (const std::optional<Duration>& retention = membership_.settings().retention) {
    const Duration cutoff = runtime_.GetWallTime().time_since_epoch() - *retention;
    adjustment.set_retention_cutoff_s(std::max(cutoff, Duration::zero()) / std::chrono::seconds(1));
  }
  adjustment.clear_dead_nodes();
  for (const NodeId node : membership_.recent_dead_nodes())
    adjustment.add_dead_nodes(ToInteger(node));
  adjustment.set_transient(membership_.settings().addressing == Addressing::kBroadcast);
}

}  // namespace rpstore
