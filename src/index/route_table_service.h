#pragma once

#include <memory>

#include "membership/membership.h"

namespace rpstore {

// Answers kFetchRoutes from gossip: every group's route, and the sections of the index with the
// nodes that cache each. Nodes with the same view compute the same sections and servers.
class RouteTableService {
 public:
  RouteTableService(Runtime& runtime, Transport& transport, const Membership& membership);

 private:
  void HandleRequest(ReplyToken token);

  Runtime& runtime_;
  Transport& transport_;
  const Membership& membership_;
  Slice table_;  // Encoded, and shared by the replies until `expiry_timer_` clears it.
  std::uint64_t checksum_ = 0;
  std::unique_ptr<Timer> expiry_timer_;
};

}  // namespace rpstore
