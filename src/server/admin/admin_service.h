#pragma once

#include <memory>

#include "server/lifecycle/lifecycle.h"
#include "server/node_context.h"

namespace rpstore {

// Answers kInspect and kAdminister on any node, by asking the other nodes for their reports.
// Commands: status, buckets, config-get, config-set, init, verify, node-drain, node-remove and
// node-safe-to-stop. The arguments of init and config-set map setting names to text values.
class AdminService {
 public:
  static std::unique_ptr<AdminService> Start(const NodeContext& context, Lifecycle& lifecycle);
  virtual ~AdminService() = default;
};

}  // namespace rpstore
