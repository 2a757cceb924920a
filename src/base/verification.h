#pragma once

#include "base/ids.h"

namespace rpstore {

// Identifies the event that verified a replica. The replica keeps it in its witness and sends it
// with each message, and every member records the latest one of each member in its log. Two copies
// of a data directory have the same node id, but never the same Verification.
struct Verification {
  // Of the kVerification entry, or raft::kFoundingPosition if no recorded entry verified it.
  LogPosition position;
  // Of the run that was verified. Later runs inherit it through the witness.
  Incarnation incarnation{};

  bool IsEmpty() const { return incarnation == Incarnation{}; }
  // Returns whether `record` belongs to another run under the same node id, which may have
  // acknowledged entries that the owner of this value lacks.
  bool IsSupersededBy(const Verification& record) const {
    return !record.IsEmpty() && position <= record.position && *this != record;
  }
  bool operator==(const Verification&) const = default;
};

// `Encoded` is a protobuf message with the three verification_* fields. They are not a nested
// message, which would cost an allocation per Raft message.
template <typename Encoded>
void EncodeVerification(const Verification& verification, Encoded& encoded) {
  encoded.set_verification_term(ToInteger(verification.position.term));
  encoded.set_verification_index(ToInteger(verification.position.index));
  encoded.set_verification_incarnation(ToInteger(verification.incarnation));
}

template <typename Encoded>
Verification DecodeVerification(const Encoded& encoded) {
  return {{Term{encoded.verification_term()}, LogIndex{encoded.verification_index()}},
          Incarnation{encoded.verification_incarnation()}};
}

}  // namespace rpstore
