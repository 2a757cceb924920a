#pragma once

#include <set>

#include "membership/cluster_view.h"

namespace rpstore {

// Both sides of kSaveNodeModes, which makes gossiped mode entries durable on other nodes. The reply
// carries the recipient's entries, so the caller learns of a change that supersedes its own,
// and of every concurrent drain that the recipient knows.
class ModeReplicator {
 public:
  // `save_view` runs its callback once the view is durable.
  ModeReplicator(Transport& transport, ClusterView& view, Callback<Callback<Status>> save_view);
  ~ModeReplicator();

  // See Membership::ReplicateNodeModes.
  void ReplicateModes(const std::set<NodeId>& nodes, const std::set<NodeId>& recipients,
                      Callback<const std::set<HostId>&> done);

 private:
  void HandleRequest(const Incoming& incoming);

  Transport& transport_;
  ClusterView& view_;
  Callback<Callback<Status>> save_view_;
  CallbackGuard guard_;
};

}  // namespace rpstore
