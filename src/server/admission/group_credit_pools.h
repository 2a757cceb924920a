#pragma once

#include <functional>
#include <map>

#include "base/ids.h"
#include "server/admission/credit_pool.h"

namespace rpstore {

// One node's credits for large writes, in one pool per group. The pools that are in use divide the
// node's limit equally, so a group that commits slowly holds and shrinks only its own part.
class GroupCreditPools {
 public:
  // Nothing is granted while `is_blocked` returns true. The limits shrink while
  // `is_memory_short`, which may be null, returns true.
  GroupCreditPools(Runtime& runtime, absl::AnyInvocable<bool()> is_blocked,
                   absl::AnyInvocable<bool(GroupId)> has_replica,
                   std::function<bool()> is_memory_short = nullptr)
      : runtime_(runtime),
        is_blocked_(std::move(is_blocked)),
        has_replica_(std::move(has_replica)),
        is_memory_short_(std::move(is_memory_short)) {}

  // The groups without a local replica share one pool. The next call may destroy an idle pool.
  CreditPool& GetPool(GroupId group);
  // These apply to every pool.
  void ReleaseCredits(std::uint64_t client_id, std::uint64_t size_bytes);
  void YieldToForeground();
  bool HasWaitingRequest() const;

 private:
  void CheckMemoryIfDue();
  std::uint64_t CountBusyPools() const;

  Runtime& runtime_;
  absl::AnyInvocable<bool()> is_blocked_;
  absl::AnyInvocable<bool(GroupId)> has_replica_;
  std::function<bool()> is_memory_short_;
  TimePoint next_memory_check_time_ = TimePoint::min();
  std::map<GroupId, CreditPool> pools_;
};

}  // namespace rpstore
