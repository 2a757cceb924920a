#pragma once

#include <map>
#include <string>

#include "server/requests/recent_redirects.h"
#include "server/requests/shared_lookups.h"

namespace rpstore {

// Returns the local group that owns the start of the first mutation of `request`, or nullptr.
BucketGroup* FindWriteOwner(BucketHost& buckets, const wire::WriteRequest& request);
// Makes `reply` refuse every mutation of `request` with `status`.
void SetRefusal(const wire::WriteRequest& request, const Status& status, wire::WriteReply& reply);

struct WriteCaller {
  ReplyToken token;
  TimePoint start_time;  // See GetStartTime.
};

// Handles the writes that this node can neither execute nor relay.
//
// They are normally forwarded, which costs a page holder and the leader a packet each. That is too
// much for a hot range, whose writes are instead refused with the result of a shared look-up. The
// client then repeats them through a relay.
class WriteRedirector {
 public:
  WriteRedirector(const NodeContext& context, Locator& locator, Forwarder& forwarder,
                  SharedLookups& lookups)
      : context_(context), locator_(locator), forwarder_(forwarder), lookups_(lookups) {}

  // `is_small` says that `request` could be relayed.
  void RouteWrite(wire::WriteRequest request, bool is_small, WriteCaller caller);

 private:
  // Refuses `request` with an IAM if this node knows a newer owner than the client does.
  bool TryRefuseMovedWrite(const wire::WriteRequest& request, ReplyToken token);
  void RedirectWrite(SharedLookups::Query query, wire::WriteRequest request, WriteCaller caller);
  // For a relayed `request` whose group has an active leader that does not own its key.
  void RedirectMovedWrite(wire::WriteRequest request, WriteCaller caller);
  // `on_reply` may be empty.
  void ForwardWrite(wire::WriteRequest request, WriteCaller caller, Task on_reply = nullptr);

  const NodeContext& context_;
  Locator& locator_;
  Forwarder& forwarder_;
  SharedLookups& lookups_;
  RecentRedirects recent_redirects_{locator_.adjustments()};
  // Forwarded image misses that await their reply, by the low bound of the index page. No zeros.
  std::map<std::string, std::size_t> pending_miss_counts_;
};

}  // namespace rpstore
