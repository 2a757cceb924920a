#include "bucket/leader/write_queue.h"

#include <absl/algorithm/container.h>

#include "base/planted_bug.h"

namespace rpstore::bucket {
namespace {

// An entry is proposed early at this size, so that replication is pipelined.
constexpr std::size_t kTargetEntryBytes = std::size_t{256} << 10;
constexpr std::size_t kMaxHeldBytes = std::size_t{16} << 20;
constexpr int kMaxPendingLoads = 256;
constexpr Duration kHoldTimeout = std::chrono::milliseconds(200);
constexpr Duration kHoldReviewInterval = std::chrono::milliseconds(50);

bool IsRefusal(StatusCode code) {
  return code >= StatusCode::kUnavailable && code <= StatusCode::kDiskFull;
}

}  // namespace

std::size_t WriteQueue::PendingWrite::FindUndecided(std::size_t index) const {
  while (index < codes.size() && codes[index]) ++index;
  return index;
}

void WriteQueue::PendingWrite::Decide(std::size_t index, const MutationStatus& status) {
  codes[index] = status.code;
  if (status.code == StatusCode::kOk) return;
  reports_time |= status.reports_time;
  has_expired_keys |= status.is_key_expired;
  if (message == nullptr || index < message_index) {
    message = status.message;
    message_index = index;
  }
}

void WriteQueue::PendingWrite::DecideRemaining(const MutationStatus& status) {
  for (std::size_t index = 0; (index = FindUndecided(index)) < codes.size();) {
    Decide(index, status);
  }
}

void WriteQueue::PendingWrite::FillReply(wire::WriteReply& reply) const {
  for (const std::optional<StatusCode>& code : codes) reply.add_codes(ToInteger(*code));
  if (message != nullptr) reply.set_message(message);
  reply.set_has_expired_keys(has_expired_keys);
  reply.set_is_deadline_refused(is_deadline_refused);
}

WriteQueue::MutationStatus WriteQueue::GetMutationStatus(MutationOutcome outcome) {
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
  for (PendingWrite& write : open_writes_) abandon(write, StatusCode::kNotLeader);
  for (HeldWrite& held : held_) abandon(held.write, StatusCode::kNotLeader);
}

void WriteQueue::Write(const wire::WriteRequest& request, Callback<wire::WriteReply&> done) {
  PendingWrite write{std::move(done)};
  write.codes.resize(request.mutations_size());
  write.reports_clock = request.deadline_mode() != wire::WriteRequest::DEADLINE_NONE;
  write.expiry_time = deadline_clock_.GetExpiryTime(request);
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
  is_replica_damaged_ = is_replica_damaged_ && context_.replica.GetStatus().damaged;
  // The stamp is logged even if every mutation is refused: its low-water mark is what shrinks a
  // full deduplication table.
  BeginRequest(stamp);
  for (int index = 0; index < request.mutations_size(); ++index) {
    const MutationView mutation = MutationView::FromWire(request.mutations(index));
    if (const std::optional<MutationStatus> refusal =
            AdmitMutation(stamp.client_id, mutation, index == 0)) {
      write.Decide(index, *refusal);
    } else {
      AppendToOpenEntry(mutation);
    }
  }
  EndRequest(std::move(write), request.is_closed_loop());
}

std::optional<WriteQueue::MutationStatus> WriteQueue::AdmitRequest(const RequestStamp& stamp) {
  if (stamp.newest_send_time_us < stamp.oldest_send_time_us ||
      floor_.IsTooFarInFuture(stamp.newest_send_time_us)) {
    context_.host.runtime.HitProbe("bucket.write_from_future");
    return MutationStatus{StatusCode::kUnavailable, "first_send_time_us is far in the future",
                          true};
  }
  return std::nullopt;
}

bool WriteQueue::RefuseIfExpired(PendingWrite& write) {
  Runtime& runtime = context_.host.runtime;
  if (write.expiry_time == TimePoint::max() || runtime.Now() < write.expiry_time) return false;
  if (write.expiry_time == TimePoint::min()) {
    runtime.HitProbe("bucket.write_lacks_clock");
    write.DecideRemaining({StatusCode::kUnavailable, "the deadline is not in the leader's clock"});
    return true;
  }
  runtime.HitProbe("bucket.write_past_deadline");
  write.DecideRemaining({StatusCode::kUnavailable, "the deadline has passed at the leader"});
  return true;
}

std::optional<WriteQueue::MutationStatus> WriteQueue::AdmitMutation(std::uint64_t client_id,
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
  // A logged insert whose block no replica can read would block every later entry.
  if (is_replica_damaged_ && mutation.kind == wire::Mutation::INSERT && !TryLoadKey(mutation.key)) {
    context_.host.runtime.HitProbe("bucket.insert_needs_unread_block");
    return MutationStatus{StatusCode::kUnavailable,
                          "the leader's replica is damaged, and has not read the key's block"};
  }
  return std::nullopt;
}

bool WriteQueue::TryLoadKey(std::string_view key) {
  RecordStore& store = *context_.state.store;
  const Lookup lookup = store.FindCached(key);
  if (lookup.state != Lookup::State::kNotCached) return true;
  if (lookup.is_cache_full || pending_load_count_ == kMaxPendingLoads) return false;
  ++pending_load_count_;
  store.LoadKey(key, guard_.Wrap([this](const Status& /*status*/) { --pending_load_count_; }));
  return store.FindCached(key).state != Lookup::State::kNotCached;
}

void WriteQueue::BeginRequest(const RequestStamp& stamp) {
  if (open_entry_.empty()) {
    open_entry_.push_back(static_cast<char>(EntryKind::kWrites));
    context_.host.pacer.ScheduleProposal(
        /*is_concurrent=*/!proposed_.empty(), guard_.Wrap([this] { ProposeOpenEntry(); }));
  }
  request_offset_ = open_entry_.size();
  AppendStamp(open_entry_, stamp);
}

void WriteQueue::AppendToOpenEntry(MutationView mutation) {
  open_mutation_offsets_.push_back(open_entry_.size());
  mutation.is_key_absent = false;
  AppendMutation(open_entry_, mutation);
}

// One lookup here replaces one on each replica. Its result holds at the mutation's log position if
// no unapplied entry has the key. A bucket cannot leave and return in unapplied entries, because
// its return starts only after its departure was applied.
void WriteQueue::FlagAbsentKeys() {
  const GroupState& state = context_.state;
  std::vector<AbsenceQuery> queries;
  queries.reserve(open_mutation_offsets_.size());
  unapplied_keys_.StartEntry(proposed_.size());
  for (const std::size_t offset : open_mutation_offsets_) {
    format::ByteReader reader(std::string_view(open_entry_).substr(offset));
    MutationView mutation;
    ReadMutation(reader, mutation);
    queries.push_back({mutation.key});
    unapplied_keys_.Prefetch(queries.back().key_hash);
  }
  std::size_t insert_count = 0;
  for (std::size_t index = 0; index < queries.size(); ++index) {
    const bool may_change = unapplied_keys_.TestAndAdd(queries[index].key_hash) &&
                            !IsBugPlanted("insert_ignores_unapplied_writes");
    const bool is_insert = open_entry_[open_mutation_offsets_[index]] == wire::Mutation::INSERT;
    if (!is_insert || may_change || state.buckets.FindBucket(queries[index].key) == nullptr)
      continue;
    open_mutation_offsets_[insert_count] = open_mutation_offsets_[index];
    queries[insert_count++] = queries[index];
  }
  queries.erase(queries.begin() + static_cast<std::ptrdiff_t>(insert_count), queries.end());
  state.store->FindAbsentKeys(queries);
  for (std::size_t index = 0; index < queries.size(); ++index) {
    if (queries[index].is_absent) open_entry_[open_mutation_offsets_[index]] |= kKeyAbsentFlag;
  }
  open_mutation_offsets_.clear();
}

void WriteQueue::EndRequest(PendingWrite write, bool is_closed_loop) {
  open_entry_.push_back(static_cast<char>(kEndOfRequest));
  context_.host.pacer.CountRequest(open_entry_.size() - request_offset_, is_closed_loop);
  open_writes_.push_back(std::move(write));
  if (open_entry_.size() >= kTargetEntryBytes) ProposeOpenEntry();
}

void WriteQueue::ProposeOpenEntry() {
  if (open_entry_.empty()) return;
  FlagAbsentKeys();
  const std::size_t size_bytes = open_entry_.size();
  // The log retains the entry, so it gets a copy of the exact size and the buffer is reused.
  const Result<LogPosition> position =
      context_.replica.Propose(Slice(open_entry_), Urgency::kNormal);
  open_entry_.clear();
  if (size_bytes > 2 * kTargetEntryBytes) open_entry_.shrink_to_fit();
  std::vector<PendingWrite> writes = std::exchange(open_writes_, {});
  open_writes_.reserve(writes.size());
  if (position) {
    unapplied_keys_.FinishEntry();
    proposed_.push_back({*position, std::move(writes), context_.host.runtime.Now()});
    return;
  }
  for (PendingWrite& write : writes) {
    write.DecideRemaining({position.error().code(), position.error().message().c_str()});
    SendReply(write);
  }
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
    for (MutationView mutation; ReadMutation(reader, mutation); ++outcome, ++index) {
      index = write.FindUndecided(index);
      if (*outcome == MutationOutcome::kHeld) {
        AppendMutation(held_mutations, mutation);
      } else {
        write.Decide(index, GetMutationStatus(*outcome));
      }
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
  }));
}

void WriteQueue::ReviewHeldWrites() {
  hold_timer_.reset();
  held_bytes_ = 0;
  for (HeldWrite& held : std::exchange(held_, {})) ReviewHeldWrite(std::move(held));
}

void WriteQueue::ReviewHeldWrite(HeldWrite held) {
  if (RefuseIfExpired(held.write)) return SendReply(held.write);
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
    for (MutationView mutation; ReadMutation(held_reader, mutation);) AppendToOpenEntry(mutation);
    EndRequest(std::move(held.write), /*is_closed_loop=*/false);
  } else {
    HoldWrite(std::move(held));
  }
}

void WriteQueue::SendReply(PendingWrite& write) {
  BucketMetrics& metrics = context_.host.metrics;
  // A request that only fetches the clock is repeated at once, and is no sign of trouble.
  const bool is_counted = write.expiry_time != TimePoint::min();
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
