#pragma once

#include <memory>
#include <string>

#include "node_context/node_context.h"

namespace rpstore {

// Finds keys that a recovered group withholds, or whose group no running node knows, as after a
// restart of all nodes. Only `status` can tell. Of the nodes that serve metrics, the one with the
// lowest id runs it periodically, while a node is dead, or at least two are down or have left.
class OwnershipMonitor {
 public:
  explicit OwnershipMonitor(const NodeContext& context);

  // The result of the latest check. False on the other nodes.
  bool has_ownerless_keys() const { return has_ownerless_keys_; }

 private:
  bool IsCheckDue() const;
  void RunCheck();

  const NodeContext& context_;
  bool has_ownerless_keys_ = false;
  // The search of a large file takes several checks. It advances only while it finds nothing.
  std::string search_start_key_;
  std::unique_ptr<Timer> timer_;
  CallbackGuard guard_;
};

}  // namespace rpstore
