#pragma once

#include "server/admission/write_admission.h"
#include "server/requests/relay_selector.h"
#include "server/requests/write_redirector.h"
#include "server/requests/write_relay.h"

namespace rpstore {

// Answers kWrite and kRelayWrites: validates a request, then executes it on the local leader,
// relays it, or passes it to the WriteRedirector.
class WriteService {
 public:
  WriteService(const NodeContext& context, Locator& locator, Forwarder& forwarder,
               SharedLookups& lookups, WriteAdmission& admission);

  bool HasRelays(GroupId group) const { return relay_selector_.HasRelays(group); }

 private:
  // Parses `body` into `request_`.
  Status ParseRequest(std::string_view body);
  // Returns whether `request_` shows that its client has outdated members of `group`.
  bool HasStaleMembers(GroupId group) const;
  void HandleWrite(const Incoming& incoming);
  // Executes, relays or redirects `request_`, the authorized body of `incoming`.
  void DispatchWrite(const Incoming& incoming, bool may_relay);
  // Answers `request_` with what this node knows of its owner. `owner` may be null.
  void DeclineLargeWrite(const Incoming& incoming, const BucketGroup* owner);
  void HandleRelayedWrites(const Incoming& incoming);
  // Executes `request_`, which had `size_bytes`, if it is admitted.
  template <typename ReplySender>
  void ExecuteWrite(BucketGroup& group, std::size_t size_bytes, TimePoint arrival_time,
                    TimePoint start_time, RequestOrigin origin, ReplySender send_reply);
  // Answers `request_` if this node does not lead `owner` (which may be null), or has been elected
  // but has not applied its log yet.
  wire::WriteReply DeclineRelayedWrite(BucketGroup* owner);
  void AddAdjustment(const KeyRange& range, wire::ReplyHeader& header);

  const NodeContext& context_;
  Locator& locator_;
  WriteAdmission& admission_;
  WriteRedirector redirector_;
  prometheus::Histogram& latency_;
  RelaySelector relay_selector_;
  WriteRelay relay_;
  // Reused, so that parsing allocates nothing.
  wire::WriteRequest request_;
  wire::RelayedWrites relayed_writes_;
};

}  // namespace rpstore
