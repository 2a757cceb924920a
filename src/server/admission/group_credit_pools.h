#pragma once

#include <map>

#include "base/ids.h"
#include "server/admission/credit_pool.h"

namespace rpstore {

// One node's credits for large writes, in one pool per group. The pools that are in use divide the
// node's limit equally, so a group that commits slowly holds and shrinks only its own part.
class GroupCreditPools {
 public:
  // Nothing is granted while `is_blocked` returns true.
  GroupCreditPools(Runtime& runtime, absl::AnyInvocable<bool()> is_blocked,
                   absl::AnyInvocable<bool(GroupId)> has_replica)
      : runtime_(runtime),
        is_blocked_(std::move(is_blocked)),
        has_replica_(std::move(has_replica)) {}

  // The groups without a local replica share one pool. The next call may destroy an idle pool.
  CreditPool& GetPool(GroupId group);
  // These apply to every pool.
  void ReleaseCredits(std::uint64_t client_id, std::uint64_t size_bytes);
  void YieldToForeground();
  bool HasWaitingRequest() const;

 private:
  std::uint64_t CountBusyPools() const;

  Runtime& runtime_;
  absl::AnyInvocable<bool()> is_blocked_;
  absl::AnyInvocable<bool(GroupId)> has_replica_;
  std::map<GroupId, CreditPool> pools_;
};

}  // namespace rpstore
