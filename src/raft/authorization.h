#pragma once

#include <vector>

#include "raft/durable_state.h"
#include "raft/generation.h"

namespace rpstore::raft {

// The terms of a generation that an Authorization starts are the upper half of its range. A replica
// that has missed it can thus tell it from a forced recovery, which may drop records.
inline constexpr std::uint64_t kAuthorizedTermBit = std::uint64_t{1}
                                                    << (kTermBitsPerGeneration - 1);

constexpr bool IsAuthorizedTerm(Term term) { return (ToInteger(term) & kAuthorizedTermBit) != 0; }

// An operator's statement that some runs of a group's voters have lost nothing, although they
// cannot prove it. It is never stored, so it does not apply to a later run, whose disk may be
// another. spec/disk_confirmation.pml is the model.
struct Authorization {
  Term highest_term{};  // Of all replicas and routes that the operator's command saw.
  std::vector<ReplicaId> voters;
  // When the command ran. Voters with an undetected old disk may have forgotten an earlier
  // authorization, and start its generation again. The time keeps them from reusing its terms for
  // other entries, and makes theirs the higher ones. It is irrelevant if no disk is old.
  std::uint64_t unix_time_s = 0;

  Term GetStartTerm() const {
    // The remaining half of the authorized terms is left for elections.
    const std::uint64_t offset = unix_time_s % (kAuthorizedTermBit / 2);
    return Term{ToInteger(GetNextGenerationTerm(highest_term)) | kAuthorizedTermBit | offset};
  }
};

}  // namespace rpstore::raft
