#pragma once

#include <memory>

#include "controller/controller.h"
#include "node_context/node_context.h"

namespace rpstore {

// Answers kInspect and kAdminister on any node, by asking the other nodes for their reports.
// Commands: status, buckets, config-get, config-set, init, verify, node-drain, node-remove and
// node-safe-to-stop. The arguments of init and config-set map setting names to text values.
class AdminService {
 public:
  static std::unique_ptr<AdminService> Start(const NodeContext& context, Controller& controller);
  virtual ~AdminService() = default;
};

}  // namespace rpstore
