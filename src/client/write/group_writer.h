#pragma once

#include <optional>

#include "client/write/part_queue.h"
#include "client/write/pending_requests.h"

namespace rpstore::client {

// A client's queue of writes for one group. It decides when to send, and combines everything that
// has queued up by then. Writes that the group has no room for wait here, where they cost the
// servers nothing and can still be refused with certainty.
class GroupWriter {
 public:
  // `request_advance` must lead to a call of Advance from the event loop. With `isolates_parts`,
  // which is for group zero, a part whose range is unavailable does not stop the others.
  GroupWriter(Context& context, SharedWriteState& shared, WriteDispatcher& dispatcher,
              GroupId group, bool isolates_parts, Task request_advance);

  void EnqueuePart(WritePart part);
  // Does everything that is due, and returns when it must be called again at the latest.
  TimePoint Advance(TimePoint now);
  // Refuses the newest part that can be refused with certainty, if the group fails or is silent or
  // the part's owner is in doubt. Returns whether it did.
  bool TryEvictPart(TimePoint now);
  // Returns whether no callback is pending. Only then may this be destroyed before the client.
  bool IsIdle() const {
    return requests_.IsIdle() && pending_callback_count_ == 0 && !awaits_slot_;
  }

 private:
  void RequestAdvance();
  bool IsStalled(TimePoint now) const;
  bool CanSend(TimePoint now) const;
  // Returns whether the next request should wait for a look-up. Requires a pending request.
  bool MayNeedRelay(TimePoint now) const;
  // Returns whether the queue needs a credit.
  bool HasBulkBacklog() const;
  // Returns false if the first part must wait.
  // The keys of an unavailable range are adjacent, so the lowest or the highest queued key is the
  // most likely to have an owner.
  void PromoteOutermostPartIfDue();
  bool SendNextRequest(TimePoint now);
  PendingRequests::Parts TakeParts(std::size_t max_bytes, OwnerHint& owner);
  // Returns whether `slot_` is set, and otherwise waits for one.
  bool ObtainSlot();
  Throttle::Account GetCreditAccount(const Peer& leader) const;
  // Returns how many bytes of the queue the next request may take with the credit of `leader`. If
  // the credit is too small, requests more and returns 0.
  std::size_t GetCreditedBytes(const Peer& leader, TimePoint now);
  void RequestCredit(const Peer& leader, std::size_t min_bytes, std::size_t payload_bytes,
                     TimePoint now);
  // Fails the queued parts whose deadline is `limit` or earlier, and returns whether there were
  // any.
  bool RefuseParts(TimePoint limit, TimePoint now);
  bool IsOverloaded(TimePoint now) const;
  // These three return when they must be called again.
  TimePoint ShedLoad(TimePoint now);
  TimePoint WatchForStall(TimePoint now);
  // While the group fails, asks the index for the owner of one queued range after another. A node
  // routes a request by its first key, and prefers its own replica, however outdated that is.
  TimePoint CheckQueuedOwners(TimePoint now);
  void HandleOwnerAnswer(const std::string& key, const Result<LeaderResolver::GroupAnswer>& answer);

  Context& context_;
  SharedWriteState& shared_;
  WriteDispatcher& dispatcher_;
  const GroupId group_;
  const bool isolates_parts_;
  Task request_advance_;
  bool is_advance_requested_ = false;
  GroupCaller caller_{context_, shared_.callers, group_};
  PartQueue queue_;
  PendingRequests requests_{context_, shared_, dispatcher_, caller_, [this] { RequestAdvance(); }};
  std::optional<GroupCaller::Attempt> credit_attempt_;  // Set while a credit is awaited.
  std::size_t pending_callback_count_ = 0;              // Of credits and look-ups.
  Duration last_credit_wait_{};
  // The oldest call that has awaited a credit since the last one was spent. It may have been
  // refused since, or else the same clients would lose every time.
  TimePoint unserved_since_ = TimePoint::max();
  RequestSlots::Slot slot_;
  bool awaits_slot_ = false;
  std::size_t requests_since_promotion_ = 0;
  bool promotes_highest_key_ = false;
  TimePoint shedding_until_;
  TimePoint next_owner_check_time_;
  std::string unchecked_low_;         // CheckQueuedOwners continues at this key.
  TimePoint last_doubtful_deadline_;  // Of the queued parts with `has_lost_owner`.
};

}  // namespace rpstore::client
