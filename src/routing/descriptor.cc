#include "routing/descriptor.h"

namespace rpstore {

bool MergeGroupRoute(GroupRoute& route, const GroupRoute& update) {
  route.group = update.group;
  const bool has_newer_members =
      !update.members.empty() && (update.version > route.version || route.members.empty());
  if (has_newer_members) {
    route.version = update.version;
    route.members = update.members;
  }
  if (route.fenced.empty()) route.fenced = update.fenced;
  // A term has at most one leader, but a route may have been made before it was elected.
  const bool has_newer_leader =
      update.term > route.term ||
      (update.term == route.term && route.leader == NodeId{} && update.leader != NodeId{});
  if (has_newer_leader) {
    route.term = update.term;
    route.leader = update.leader;
  }
  return has_newer_members || has_newer_leader;
}

}  // namespace rpstore
