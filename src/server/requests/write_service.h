#pragma once

#include "server/requests/forwarder.h"

namespace rpstore {

// Answers kWrite: validates the request, then executes it on the local leader or forwards it.
class WriteService {
 public:
  WriteService(const NodeContext& context, Locator& locator, Forwarder& forwarder);

 private:
  void HandleWrite(const Incoming& incoming);
  void ExecuteWrite(const Incoming& incoming, BucketGroup& group);
  void AddAdjustment(const KeyRange& range, wire::ReplyHeader& header);

  const NodeContext& context_;
  Locator& locator_;
  Forwarder& forwarder_;
  prometheus::Histogram& latency_;
  wire::WriteRequest request_;  // Reused, so that parsing allocates nothing.
};

}  // namespace rpstore
