#pragma once

#include <compare>
#include <cstdint>
#include <set>

#include "controller/controller_context.h"

namespace rpstore {

// Ends the aborted handoffs of this node's groups whose target has no replica on any node, as
// after an interrupted bootstrap. Such a target never confirms the decision. A committed handoff
// stays open until `repair` runs, since its records may be lost.
class AbortedHandoffCollector {
 public:
  explicit AbortedHandoffCollector(ControllerContext& context) : context_(context) {}

  // Called every second.
  void RunRound();

 private:
  struct Attempt {
    GroupId source{};
    std::uint64_t number = 0;
    GroupId target{};
    auto operator<=>(const Attempt&) const = default;  // NOLINT(modernize-use-nullptr)
  };

  // Returns the aborted attempts whose target has no route.
  std::set<Attempt> ListCandidates() const;
  void AbandonAttempt(const Attempt& attempt);

  ControllerContext& context_;
  std::set<Attempt> previous_candidates_;
  TimePoint next_round_time_ = context_.runtime.Now();
};

}  // namespace rpstore
