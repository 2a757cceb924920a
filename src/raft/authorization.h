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

// The remaining half of the authorized terms is left for elections.
inline constexpr std::uint64_t kAuthorizedTimeModulus = kAuthorizedTermBit / 2;

// Returns whether `term` has a lower generation than `other`, although an operator authorized it
// later. Its voters then had old disks, which knew nothing of `other`.
constexpr bool IsAuthorizedOver(Term term, Term other) {
  const std::uint64_t lead_s = (ToInteger(term) - ToInteger(other)) % kAuthorizedTimeModulus;
  return IsAuthorizedTerm(term) && IsAuthorizedTerm(other) &&
         GetGeneration(term) < GetGeneration(other) && lead_s > 0 &&
         lead_s < kAuthorizedTimeModulus / 2;
}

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
    const std::uint64_t offset = unix_time_s % kAuthorizedTimeModulus;
    return Term{ToInteger(GetNextGenerationTerm(highest_term)) | kAuthorizedTermBit | offset};
  }
};

}  // namespace rpstore::raft
