#pragma once

#include <map>
#include <optional>

#include "client/context.h"

namespace rpstore::client {

// Finds out who leads a group whose requests are stalled. No callback runs inline, and each runs
// after its answer has been merged into the view.
class LeaderResolver {
 public:
  // Between the look-up requests for one group. It doubles while they get no answer.
  static constexpr Duration kLookupInterval = std::chrono::milliseconds(50);
  // The additional time for a TLS handshake. Any other node that could be asked meanwhile may need
  // one too.
  static constexpr Duration kHandshakeAllowance = std::chrono::milliseconds(500);

  struct GroupAnswer {
    Peer node;  // The one that answered.
    wire::LocateReply reply;
  };

  explicit LeaderResolver(Context& context) : context_(context) {}

  // Returns whether ResolveGroup may be called now, and then charges the retry budget for it. One
  // look-up at a time is free, so that a client without a budget still follows an election.
  [[nodiscard]] bool TryAdmitLookup(TimePoint now);
  // Asks for the leader of `group` and the owner of `key`. The look-up goes to `relay`, or to a
  // contact if that is null or silent. That node asks the group once for all of its clients.
  // Thousands of clients that asked the followers themselves would prevent the election.
  // `slowdown` multiplies the look-up's delays and timeouts.
  void ResolveGroup(GroupId group, const std::string& key, const Peer* relay, int slowdown,
                    Callback<const Result<GroupAnswer>&> done);
  // Call after a forwarded write has succeeded. Tests an unreachable leader with a request of its
  // own, since a write that did so would wait for its timeout.
  void ProbeLeader(GroupId group);

 private:
  struct GroupLookup {
    GroupId group{};
    std::string key;
    std::optional<Peer> relay;
    int slowdown = 1;
    Callback<const Result<GroupAnswer>&> done;
    RetryState avoided;
    std::vector<Peer> silent_nodes;
    int round_count = 0;
    std::unique_ptr<Timer> timer;
  };

  void AskNextNode(std::uint64_t id);
  Peer ChooseNode(const GroupLookup& lookup) const;

  Context& context_;
  std::map<std::uint64_t, GroupLookup> lookups_;
  std::uint64_t lookup_count_ = 0;
  // A look-up that several nodes ignore shows that the whole cluster is overloaded or unreachable.
  TimePoint suspended_until_;
  Duration suspension_{};
  int failed_lookup_count_ = 0;  // Since the last answer.
};

}  // namespace rpstore::client
