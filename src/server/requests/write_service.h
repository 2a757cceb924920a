#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <string>

#include "base/object_pool.h"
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
  struct RelayedBatch {
    int unanswered_count = 0;
    wire::RelayedReplies message;
  };

  struct ReplyTarget {
    ReplyToken token;
    std::shared_ptr<RelayedBatch> batch;  // Null unless the request was relayed.
    int index = 0;                        // In `batch`.
  };

  // A request that a local leader has not answered yet.
  struct ActiveWrite {
    WriteAdmission::AdmittedWrite admitted;
    RequestOrigin origin;
    ReplyTarget target;
    std::uint32_t forwards = 0;
    bool has_stale_image = false;
    absl::InlinedVector<char, 64> first_key;
    std::string last_key;  // Empty if the request has one mutation.
  };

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
  void ExecuteWrite(BucketGroup& group, std::size_t size_bytes, TimePoint arrival_time,
                    TimePoint start_time, RequestOrigin origin, ReplyTarget target);
  // Adds the IAM and the admission's fields to the leader's `reply`, and calls FinishWrite.
  void CompleteReply(ActiveWrite& write, wire::WriteReply& reply);
  // Assigns relays, sends `reply` and releases `write`.
  void FinishWrite(ActiveWrite& write, wire::WriteReply& reply);
  void SendReply(const ReplyTarget& target, const wire::WriteReply& reply);
  // Answers `request_` if this node does not lead `owner` (which may be null), or has been elected
  // but has not applied its log yet.
  wire::WriteReply DeclineRelayedWrite(BucketGroup* owner);
  void AddAdjustment(const KeyRange& range, wire::ReplyHeader& header);

  const NodeContext& context_;
  Locator& locator_;
  WriteAdmission& admission_;
  ObjectPool<ActiveWrite> active_writes_;
  WriteRedirector redirector_;
  prometheus::Histogram& latency_;
  RelaySelector relay_selector_;
  WriteRelay relay_;
  // Reused, so that parsing allocates nothing.
  wire::WriteRequest request_;
  wire::RelayedWrites relayed_writes_;
};

}  // namespace rpstore
