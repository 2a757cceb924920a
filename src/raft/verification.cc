// Verification, and the records that let only the latest verified run of a member count. See
// docs/internals/replication.md and spec/verification_records.pml.
#include <algorithm>

#include "base/planted_bug.h"
#include "raft/codec.h"
#include "raft/raft.h"

namespace rpstore::raft {

bool Raft::AdmitSender(NodeId node, const Verification& verification, bool is_verified) {
  if (!is_verified && verification.IsEmpty()) return true;
  if (!IsSuperseded(node, verification)) return true;
  if (!verification.IsEmpty()) {
    Message notice = MakeMessage(MessageKind::kSuperseded, node);
    notice.verification = verification;
    effects_.messages.push_back(std::move(notice));
  }
  return false;
}

bool Raft::IsSuperseded(NodeId node, const Verification& verification) const {
  return verification.IsSupersededBy(log_.GetVerificationRecord(node)) &&
         !IsBugPlanted("trust_old_disk");
}

void Raft::RevokeVerificationIfSuperseded() {
  if (!verification_.IsEmpty() && IsSuperseded(self(), verification_)) RevokeVerification();
}

// The log and the vote stay, as after a restart from an old disk.
void Raft::RevokeVerification() {
  verified_ = false;
  verification_ = {};
  verification_index_ = LogIndex{};
  effects_.superseded = true;
  RecordPossibleLoss();
  // A leader appends its own verification entry only when it is elected.
  if (IsLeader()) BecomeFollower(term(), NodeId{});
}

void Raft::ObserveVerificationEntry(const Entry& entry) {
  // This precedes any acknowledgment or relay of the entry, which could help to commit it.
  RevokeVerificationIfSuperseded();
  const VerificationEntry decoded = DecodeVerificationEntry(entry.payload.view()).value();
  if (!decoded.earlier_position) EndAuthorizationOfOtherRuns(decoded.replica);
  if (verification_index_ == LogIndex{} && decoded.replica == options_.self &&
      !decoded.earlier_position) {
    verification_index_ = entry.position.index;
    pending_verification_ = {decoded.is_recorded ? entry.position : kFoundingPosition,
                             incarnation()};
  }
}

void Raft::UpdateVerified() {
  // The entry must be durable too, or a disk that lacks its prefix would restart verified.
  if (verified_ || verification_index_ == LogIndex{} ||
      verification_index_ > std::min(applied_index_, persisted_index_)) {
    return;
  }
  if (verification_.position < pending_verification_.position) {
    verification_ = pending_verification_;
  }
  MarkVerified();
}

void Raft::MarkVerified() {
  if (verification_.IsEmpty()) verification_ = {kFoundingPosition, incarnation()};
  if (IsSuperseded(self(), verification_)) return RevokeVerification();
  verified_ = true;
  ClearPossibleLoss();
  // A lost disk may have held exchanged entries. They precede the verification entry.
  exchanged_position_ = std::max(exchanged_position_, log_.GetLastPosition());
  append_reply_due_ = true;
  UpdateLeaderCommit();
}

// A record proves that the cluster is finalized, even if this node has not learned that yet.
bool Raft::CanRecordVerifications() const {
  return options_.records_verifications || log_.HasVerificationRecords();
}

// A replica whose witness holds the member's latest Verification has lost nothing. A new record
// would supersede that witness, so another crash before the commit would need all voters.
LogIndex Raft::AppendVerification(const ReplicaId& replica, const Verification& from_witness) {
  const VerificationEntry entry{.replica = replica,
                                .is_recorded = from_witness.IsEmpty() && CanRecordVerifications()};
  return AppendAsLeader(EntryType::kVerification, EncodeVerificationEntry(entry)).index;
}

// A founding member, or one that was verified before the cluster was finalized, has no record yet.
// The record equals the value in its witness, so it stays verified whenever it crashes.
void Raft::RecordVerificationIfMissing(NodeId node, const Verification& verification) {
  if (verification.IsEmpty() || !CanRecordVerifications() ||
      !log_.GetVerificationRecord(node).IsEmpty() ||
      log_.configuration().FindMember(node) == nullptr) {
    return;
  }
  AppendAsLeader(EntryType::kVerification,
                 EncodeVerificationEntry({.replica = {node, verification.incarnation},
                                          .is_recorded = true,
                                          .earlier_position = verification.position}));
}

}  // namespace rpstore::raft
