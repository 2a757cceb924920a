#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "controller/controller_context.h"

namespace rpstore {

// Keeps nodes that were declared dead while they were down from forming their old groups again.
//
// `node remove --dead` saves the removal on every node that it reaches. A restarted replica that no
// verified voter confirms stays unverified until most hosts, or most of a sample, and at least
// three, know of no removal of this node. If they are only three and two others do not answer, one
// of them must itself be confirmed. Any majority suffices if the other hosts are reachable and run
// no server, since it is then not cut off from them. An operator's `node confirm-disks` overrides
// all of this. See docs/internals/replication.md.
class RestartConfirmer {
 public:
  // Must run before the first gossip exchange: a node that joins later may have joined only nodes
  // that are dead, so its answer does not count.
  explicit RestartConfirmer(ControllerContext& context);

 private:
  enum class Answer : std::uint8_t {
    kNone,
    kStopped,
    kUnknownNode,
    kNotRemoved,
    kNotRemovedAndConfirmed
  };
  struct Poll {
    Answer answer = Answer::kNone;
    bool call_pending = false;
  };

  void SaveRemoval(const wire::SaveRemovalRequest& request, ReplyToken token);
  // Returns the last refusal, after trying every group.
  Status AuthorizeReplicas(const wire::AuthorizationRequest& request);
  void RunRound();
  // Returns the addresses of the other hosts of a sample of up to `max_count`.
  std::set<std::string> SelectHosts(std::size_t max_count) const;
  // Polls a bounded number of the `hosts` that have not answered, each in turn.
  void PollNextHosts(const std::set<std::string>& hosts);
  void PollHost(const std::string& address);
  Answer ReadAnswer(const Result<Incoming>& incoming);
  bool IsConfirmed(const std::set<std::string>& hosts);

  ControllerContext& context_;
  std::map<NodeId, std::string> known_addresses_;
  std::set<NodeId> excluded_nodes_;  // At the start. See MembershipLease::GetExcludedHosts.
  std::map<std::string, Poll> polls_;
  std::string last_polled_address_ = context_.membership.self().peer.address;
  int round_count_ = 0;
  std::unique_ptr<Timer> round_timer_;
};

}  // namespace rpstore
