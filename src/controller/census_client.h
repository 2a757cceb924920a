#pragma once

#include <memory>

#include "controller/census.pb.h"
#include "controller/controller_context.h"

namespace rpstore {

// Requests censuses. All nodes prefer the same CensusCoordinator, and take the next one if it fails
// them. Any node can coordinate, and several may do so at once.
class CensusClient {
 public:
  explicit CensusClient(ControllerContext& context) : context_(context) {}

  // Passes to `done` a census that began after this call, by a coordinator that knows the same
  // nodes and dead nodes as this node. Does nothing further once the result is destroyed.
  class Request;
  [[nodiscard]] std::shared_ptr<Request> RequestCensus(Callback<Result<wire::Census>> done);

  // Call when this node has no range to confirm.
  void ResetCoordinator() { coordinator_index_ = refusal_count_ = 0; }

 private:
  Peer SelectCoordinator() const;

  ControllerContext& context_;
  std::size_t coordinator_index_ = 0;  // Among the nodes that are up and active.
  std::size_t refusal_count_ = 0;      // Of that coordinator.
};

}  // namespace rpstore
