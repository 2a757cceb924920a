#include "bucket/leader/write_queue.h"

#include <absl/algorithm/container.h>

#include "bucket/leader/block_planner.h"
#include "bucket/leader/stored_key_flags.h"

namespace rpstore::bucket {
namespace {

// An entry is proposed early at this size, so that replication is pipelined.
constexpr std::size_t kTargetEntryBytes = std::size_t{256} << 10;
constexpr std::size_t kMaxHeldBytes = std::size_t{16} << 20;
constexpr std::size_t kMaxSealedBytes = std::size_t{64} << 20;
constexpr Duration kHoldTimeout = std::chrono::milliseconds(200);
constexpr Duration kHoldReviewInterval = std::chrono::milliseconds(50);
constexpr MutationStatus kUnreadableKeyStatus{
    StatusCode::kUnavailable, "the leader cannot read the block that may hold the key"};

bool IsRefusal(StatusCode code) {
  return code >= StatusCode::kUnavailable && code <= StatusCode::kDiskFull;
}

}  // namespace

MutationStatus WriteQueue::GetMutationStatus(MutationOutcome outcome) {
  switch (outcome) {
    case MutationOutcome::kOk:
      break;
    case MutationOutcome::kAlreadyExists:
      return {StatusCode::kAlreadyExists, "the key exists with another value"};
    case MutationOutcome::kHeld:
      return {StatusCode::kUnavailable, "the key's bucket is in a handoff that is not decided yet"};
    case MutationOutcome::kMisdirected:
      return {StatusCode::kMisdirected, "the group does not own the key"};
    case MutationOutcome::kBelowLowWaterMark:
      return {StatusCode::kUnavailable, "the sequence number is below the client's low_water_mark"};
    case MutationOutcome::kBelowFloor:
      return {StatusCode::kUnavailable, "first_send_time_us is too old to be deduplicated", true};
    case MutationOutcome::kExpired:
      return {.code = StatusCode::kInvalidArgument,
              .message = "the key's time is older than the retention cutoff",
              .is_key_expired = true};
  }
  return {};
}

WriteQueue::~WriteQueue() {
  const auto abandon = [this](PendingWrite& write, StatusCode code) {
    write.DecideRemaining({code, "the group's leader changed"});
    wire::WriteReply reply;
    write.FillReply(reply);
    context_.host.DeferCallback(
        [done = std::move(write.done)](wire::WriteReply deferred) mutable { done(deferred); },
        std::move(reply));
  };
  for (ProposedEntry& entry : proposed_) {
    for (PendingWrite& write : entry.writes) abandon(write, StatusCode::kOutcomeUnknown);
  }
  for (SealedEntry& sealed : sealed_) {
    for (PendingWrite& write : sealed.entry.writes()) abandon(write, StatusCode::kNotLeader);
  }
  for (PendingWrite& write : open_entry_.writes()) abandon(write, StatusCode::kNotLeader);
  for (HeldWrite& held : held_) abandon(held.write, StatusCode::kNotLeader);
}

void WriteQueue::Write(const wire::WriteRequest& request, Callback<wire::WriteReply&> done) {
  PendingWrite write{std::move(done)};
  write.codes.resize(request.mutations_size());
  write.reports_clock = request.deadline_mode() != wire::WriteRequest::DEADLINE_NONE;
  write.expiry_time = deadline_clock_.GetExpiryTime(request);
  write.is_barred_by_erasure =
      write.expiry_time == BootTime::max() &&
      request.deadline_mode() == wire::WriteRequest::DEADLINE_REQUIRED_AFTER_ERASURE;
  if (write.is_barred_by_erasure && HasRecentErasure()) write.expiry_time = BootTime::min();
  if (RefuseIfExpired(write)) {
    write.is_deadline_refused = true;
    return SendReply(write);
  }
  const RequestStamp stamp = RequestStamp::FromWire(request);
  if (const std::optional<MutationStatus> refusal = AdmitRequest(stamp)) {
    write.DecideRemaining(*refusal);
    SendReply(write);
    return;
  }
  if (HasBlocks(request)) [[unlikely]]
    return WriteBlocks(request, stamp, std::move(write));
  // The stamp is logged even if every mutation is refused: its low-water mark is what shrinks a
  // full deduplication table.
  BeginRequest(stamp);
  for (int index = 0; index < request.mutations_size(); ++index) {
    const MutationView mutation = MutationView::FromWire(request.mutations(index));
    if (const std::optional<MutationStatus> refusal =
            AdmitMutation(stamp.client_id, mutation, index == 0)) {
      write.Decide(index, *refusal);
    } else {
      open_entry_.AddMutation(mutation);
    }
  }
  EndRequest(std::move(write), request.is_closed_loop());
}

void WriteQueue::WriteBlocks(const wire::WriteRequest& request, const RequestStamp& stamp,
                             PendingWrite write) {
  const Result<ValidatedWrite> validated = ValidatedWrite::Validate(request);
  if (!validated) {
    write.DecideRemaining({validated.error().code(), validated.error().message().c_str()});
    return SendReply(write);
  }
  write.codes.resize(validated->record_count());
  BeginRequest(stamp);
  std::size_t index = 0;
  const auto add_mutation = [&](const MutationView& mutation) {
    const std::optional<MutationStatus> refusal =
        AdmitMutation(stamp.client_id, mutation, index == 0);
    const std::size_t end_index = index + CountRecords(mutation);
    if (!refusal) open_entry_.AddMutation(mutation);
    while (refusal && index < end_index) write.Decide(index++, *refusal);
    index = end_index;
  };
  const bool keeps_blocks = validated->PlanMutations(
      context_.state, [this](const KeyRange& range) { return HasPendingWrite(range); },
      add_mutation);
  // The next attempt of a misdirected or held write may find an empty range.
  write.has_only_unpacked_blocks =
      !keeps_blocks &&
      context_.state.GetWriteAccess({.key = request.mutations(0).key()}) == WriteAccess::kAllowed;
  context_.host.runtime.HitProbe(keeps_blocks ? "bucket.blocks_admitted"
                                              : "bucket.blocks_unpacked");
  EndRequest(std::move(write), request.is_closed_loop());
}

bool WriteQueue::HasPendingWrite(const KeyRange& range) const {
  const auto is_affecting = [&range](std::string_view entry) {
    return !entry.empty() && IsEntryAffecting(Slice(nullptr, entry), {&range, 1});
  };
  return is_affecting(open_entry_.bytes()) ||
         absl::c_any_of(
             sealed_,
             [&](const SealedEntry& sealed) { return is_affecting(sealed.entry.bytes()); }) ||
         absl::c_any_of(proposed_, [&](const ProposedEntry& entry) {
           return is_affecting(entry.bytes.view());
         });
}

std::optional<MutationStatus> WriteQueue::AdmitRequest(const RequestStamp& stamp) {
  if (stamp.newest_send_time_us < stamp.oldest_send_time_us ||
      floor_.IsTooFarInFuture(stamp.newest_send_time_us)) {
    context_.host.runtime.HitProbe("bucket.write_from_future");
    return MutationStatus{StatusCode::kUnavailable, "first_send_time_us is far in the future",
                          true};
  }
  return std::nullopt;
}

// The table lacks the erasures that are not applied yet.
bool WriteQueue::HasRecentErasure() const {
  constexpr Duration kMaxApplyDelay = std::chrono::minutes(2);
  return context_.state.deduplication.HasRecentErasure() ||
         context_.host.runtime.Now() < last_erasure_time_ + kMaxApplyDelay;
}

bool WriteQueue::RefuseIfExpired(PendingWrite& write) {
  Runtime& runtime = context_.host.runtime;
  if (write.expiry_time == BootTime::max() || runtime.GetBootTime() < write.expiry_time)
    return false;
  if (write.expiry_time == BootTime::min()) {
    runtime.HitProbe("bucket.write_lacks_clock");
    write.DecideRemaining({StatusCode::kUnavailable, "the deadline is not in the leader's clock"});
    return true;
  }
  runtime.HitProbe("bucket.write_past_deadline");
  write.DecideRemaining({StatusCode::kUnavailable, "the deadline has passed at the leader"});
  return true;
}

std::optional<MutationStatus> WriteQueue::AdmitMutation(std::uint64_t client_id,
                                                        const MutationView& mutation,
                                                        bool is_routing_key) {
  // Apply checks ownership too. This check only keeps a stale batch out of the log.
  if (!is_routing_key && context_.state.GetWriteAccess(mutation) == WriteAccess::kMisdirected) {
    return GetMutationStatus(MutationOutcome::kMisdirected);
  }
  if (mutation.IsStoring() && context_.IsAnyDiskFull()) {
    return MutationStatus{StatusCode::kDiskFull,
                          "the disk of a member of the group is nearly full"};
  }
  if (mutation.kind != wire::Mutation::ERASE_RANGE && context_.host.storage.IsOverloaded()) {
    return MutationStatus{StatusCode::kOverloaded, "memtable flushes lag behind the writes"};
  }
  if (floor_.IsTableFull(client_id, mutation.sequence)) {
    return MutationStatus{StatusCode::kOverloaded,
                          "the client's share of the deduplication table is full"};
  }
  if (sealed_bytes_ > kMaxSealedBytes) {
    return MutationStatus{StatusCode::kOverloaded,
                          "the disk reads of inserts lag behind the writes"};
  }
  if (!mutation.IsStoring()) last_erasure_time_ = context_.host.runtime.Now();
  return std::nullopt;
}

void WriteQueue::BeginRequest(const RequestStamp& stamp) {
  if (open_entry_.bytes().empty()) {
    context_.host.pacer.ScheduleProposal(/*is_concurrent=*/!proposed_.empty() || !sealed_.empty(),
                                         guard_.Wrap([this] { ProposeOpenEntry(); }));
  }
  open_entry_.BeginRequest(stamp);
}

void WriteQueue::EndRequest(PendingWrite write, bool is_closed_loop) {
  context_.host.pacer.CountRequest(open_entry_.EndRequest(std::move(write)), is_closed_loop);
  if (open_entry_.bytes().size() >= kTargetEntryBytes) ProposeOpenEntry();
}

void WriteQueue::ProposeOpenEntry() {
  if (open_entry_.bytes().empty()) return;
  const std::vector<std::size_t> uncached_indexes = open_entry_.LookUpInserts(context_.state);
  if (uncached_indexes.empty() && sealed_.empty() && !is_paused_) return ProposeEntry(open_entry_);
  SealOpenEntry(uncached_indexes);
}

void WriteQueue::ResumeProposals() {
  is_paused_ = false;
  ProposeSealedEntries();
}

void WriteQueue::SealOpenEntry(std::span<const std::size_t> uncached_indexes) {
  context_.host.runtime.HitProbe("bucket.entry_sealed");
  // The additional count keeps reads that complete inline from releasing the entry.
  SealedEntry& sealed = sealed_.emplace_back(
      SealedEntry{std::exchange(open_entry_, {}), uncached_indexes.size() + 1});
  sealed_bytes_ += sealed.entry.bytes().size();
  const auto finish_read = [this, &sealed] {
    if (--sealed.pending_read_count == 0) ProposeSealedEntries();
  };
  for (const std::size_t index : uncached_indexes) {
    key_loader_.LoadKey(std::string(sealed.entry.GetMutation(index).key),
                        [this, &sealed, index, finish_read](const Result<bool>& is_stored) {
                          if (!is_stored) {
                            context_.host.runtime.HitProbe("bucket.unreadable_insert_refused");
                            sealed.entry.RefuseMutation(index, kUnreadableKeyStatus);
                          } else if (*is_stored) {
                            sealed.entry.MarkKeyStored(index);
                          }
                          finish_read();
                        });
  }
  finish_read();
}

// Their bucket could return before they are proposed, and they would then follow writes that its
// other owner accepted after their deadline.
void WriteQueue::RefuseMisdirectedSealedMutations() {
  for (SealedEntry& sealed : sealed_) {
    for (std::size_t index = 0; index < sealed.entry.mutation_count(); ++index) {
      const WriteAccess access = context_.state.GetWriteAccess(sealed.entry.GetMutation(index));
      if (access != WriteAccess::kMisdirected) continue;
      context_.host.runtime.HitProbe("bucket.sealed_write_misdirected");
      sealed.entry.RefuseMutation(index, GetMutationStatus(MutationOutcome::kMisdirected));
    }
  }
}

void WriteQueue::ProposeSealedEntries() {
  while (!is_paused_ && !sealed_.empty() && sealed_.front().pending_read_count == 0) {
    WriteEntry entry = std::move(sealed_.front().entry);
    sealed_.pop_front();
    sealed_bytes_ -= entry.bytes().size();
    entry.RemoveRefusedMutations();
    // An entry that was applied meanwhile may have stored a key that was absent. A key whose block
    // was evicted since its read only gets no flag.
    entry.LookUpInserts(context_.state);
    ProposeEntry(entry);
  }
}

void WriteQueue::ProposeEntry(WriteEntry& entry) {
  unapplied_keys_.StartEntry(proposed_.size());
  if (entry.FlagAbsentKeys(unapplied_keys_)) FlagStoredKeysIfDamaged(entry);
  // The log retains the entry, so it gets a copy of the exact size and the buffer is reused.
  Slice bytes(entry.bytes());
  const Result<LogPosition> position = context_.replica.Propose(bytes, Urgency::kNormal);
  std::vector<PendingWrite> writes = entry.Reset(2 * kTargetEntryBytes);
  if (position) {
    unapplied_keys_.FinishEntry();
    proposed_.push_back(
        {*position, std::move(writes), context_.host.runtime.Now(), std::move(bytes)});
    return;
  }
  for (PendingWrite& write : writes) {
    write.DecideRemaining({position.error().code(), position.error().message().c_str()});
    SendReply(write);
  }
}

// A follower that has lost an insert's block cannot be repaired from a damaged leader, and could
// apply no later entry.
void WriteQueue::FlagStoredKeysIfDamaged(WriteEntry& entry) {
  if (context_.state.cluster_version < ClusterVersion::kRelease08 ||
      context_.proposer.HasUnappliedCommand() || !context_.replica.GetStatus().damaged) {
    return;
  }
  std::vector<std::string_view> unapplied_entries;
  unapplied_entries.reserve(proposed_.size());
  for (const ProposedEntry& proposed : proposed_)
    unapplied_entries.push_back(proposed.bytes.view());
  FlagStoredKeys(*context_.state.store, unapplied_entries, entry.mutable_bytes());
}

void WriteQueue::OnEntryApplied(LogPosition position, const Slice& entry,
                                std::span<const MutationOutcome> outcomes) {
  if (proposed_.empty() || proposed_.front().position != position) return;
  ProposedEntry proposed = std::move(proposed_.front());
  proposed_.pop_front();
  context_.host.pacer.RecordRoundLatency(context_.host.runtime.Now() - proposed.time);

  if (absl::c_linear_search(outcomes, MutationOutcome::kHeld)) [[unlikely]] {
    return AnswerOrHoldWrites(proposed.writes, entry, outcomes);
  }
  auto outcome = outcomes.begin();
  for (PendingWrite& write : proposed.writes) {
    for (std::size_t index = 0; (index = write.FindUndecided(index)) < write.codes.size();) {
      write.Decide(index, GetMutationStatus(*outcome++));
    }
    SendReply(write);
  }
}

void WriteQueue::AnswerOrHoldWrites(std::span<PendingWrite> writes, const Slice& entry,
                                    std::span<const MutationOutcome> outcomes) {
  format::ByteReader reader(entry.view().substr(1));
  auto outcome = outcomes.begin();
  for (PendingWrite& write : writes) {
    const RequestStamp stamp = ReadStamp(reader);
    std::string held_mutations;
    std::size_t index = 0;
    const auto answer_or_hold = [&](const MutationView& record) {
      index = write.FindUndecided(index);
      if (*outcome == MutationOutcome::kHeld) {
        AppendMutation(held_mutations, record);
      } else {
        write.Decide(index, GetMutationStatus(*outcome));
      }
      ++outcome;
      ++index;
    };
    for (MutationView mutation; ReadMutation(reader, mutation);) {
      VisitRecordMutations(mutation, answer_or_hold);
    }
    if (held_mutations.empty()) {
      SendReply(write);
    } else {
      HoldWrite({std::move(write), stamp, std::move(held_mutations)});
    }
  }
}

void WriteQueue::HoldWrite(HeldWrite held) {
  Runtime& runtime = context_.host.runtime;
  const TimePoint now = runtime.Now();
  if (!held.write.held_since) held.write.held_since = now;
  if (now - *held.write.held_since >= kHoldTimeout || held_bytes_ > kMaxHeldBytes) {
    runtime.HitProbe("handoff.held_write_refused");
    held.write.DecideRemaining(GetMutationStatus(MutationOutcome::kHeld));
    SendReply(held.write);
    return;
  }
  held_bytes_ += sizeof(HeldWrite) + held.mutations.size();
  held_.push_back(std::move(held));
  if (!hold_timer_) {
    hold_timer_ = runtime.Schedule(kHoldReviewInterval, [this] { ReviewHeldWrites(); });
  }
}

void WriteQueue::OnHandoffDecided() {
  context_.host.runtime.Defer(guard_.Wrap([this] {
    ReviewHeldWrites();
    ProposeOpenEntry();
    RefuseMisdirectedSealedMutations();
  }));
}

void WriteQueue::ReviewHeldWrites() {
  hold_timer_.reset();
  held_bytes_ = 0;
  for (HeldWrite& held : std::exchange(held_, {})) ReviewHeldWrite(std::move(held));
}

void WriteQueue::ReviewHeldWrite(HeldWrite held) {
  if (RefuseIfExpired(held.write)) return SendReply(held.write);
  // It would now be proposed behind that erasure. Its client repeats it, if it still waits.
  if (held.write.is_barred_by_erasure && HasRecentErasure()) {
    held.write.DecideRemaining(GetMutationStatus(MutationOutcome::kHeld));
    return SendReply(held.write);
  }
  const std::string mutations = std::exchange(held.mutations, {});
  format::ByteReader reader(mutations);
  bool is_any_allowed = false;
  std::size_t index = 0;
  for (MutationView mutation; ReadMutation(reader, mutation); ++index) {
    index = held.write.FindUndecided(index);
    const WriteAccess access = context_.state.GetWriteAccess(mutation);
    is_any_allowed |= access == WriteAccess::kAllowed;
    if (access == WriteAccess::kMisdirected) {
      held.write.Decide(index, GetMutationStatus(MutationOutcome::kMisdirected));
    } else {
      AppendMutation(held.mutations, mutation);
    }
  }
  if (held.mutations.empty()) {
    SendReply(held.write);
  } else if (is_any_allowed) {
    BeginRequest(held.stamp);
    format::ByteReader held_reader(held.mutations);
    for (MutationView mutation; ReadMutation(held_reader, mutation);)
      open_entry_.AddMutation(mutation);
    EndRequest(std::move(held.write), /*is_closed_loop=*/false);
  } else {
    HoldWrite(std::move(held));
  }
}

void WriteQueue::SendReply(PendingWrite& write) {
  BucketMetrics& metrics = context_.host.metrics;
  // A request that only fetches the clock is repeated at once, and is no sign of trouble.
  const bool is_counted = write.expiry_time != BootTime::min();
  if (is_counted) metrics.mutations.Increment(static_cast<double>(write.codes.size()));
  if (is_counted && write.message != nullptr) {
    for (const std::optional<StatusCode>& code : write.codes) {
      if (IsRefusal(*code)) metrics.refused_mutations.Increment();
    }
  }
  if (write.held_since) {
    context_.host.ObserveTimeSince(metrics.write_hold_duration, *write.held_since);
  }
  // `done` may call Write, so a nested reply must not find this one in `reply_`.
  wire::WriteReply reply = std::move(reply_);
  reply.Clear();
  write.FillReply(reply);
  if (write.reports_time) reply.set_server_time_us(floor_.GetGroupTimeUs());
  if (write.reports_clock) deadline_clock_.WriteSample(reply);
  write.done(reply);
  reply_ = std::move(reply);
}

}  // namespace rpstore::bucket
