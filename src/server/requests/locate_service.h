#pragma once

#include "server/requests/shared_lookups.h"

namespace rpstore {

// Answers kLocate.
class LocateService {
 public:
  LocateService(const NodeContext& context, Locator& locator, Forwarder& forwarder,
                SharedLookups& lookups);

 private:
  void HandleRequest(const Incoming& incoming);
  // For a client whose writes are stalled.
  void AnswerPoll(const wire::LocateRequest& request, ReplyToken token);
  void AnswerAsFormerOwner(const RoutingTarget& target, BucketGroup& group, ReplyToken token);
  void AnswerAsOwner(const wire::LocateRequest& request, BucketGroup& group, ReplyToken token);

  const NodeContext& context_;
  Locator& locator_;
  Forwarder& forwarder_;
  SharedLookups& lookups_;
};

}  // namespace rpstore
