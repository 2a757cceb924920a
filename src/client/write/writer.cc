#include "client/write/writer.h"

#include "base/error.h"
#include "client/rpc/hedged_call.h"

namespace rpstore::client {
namespace {

constexpr std::size_t kMaxPendingBytes = std::size_t{64} << 20;
// Small calls may take this much even if larger ones have reached that limit.
constexpr std::size_t kSmallCallReserveBytes = kMaxPendingBytes / 4;
// The approximate memory of a pending call, and of each mutation besides its key and value.
constexpr std::size_t kBatchOverheadBytes = 512;
constexpr std::size_t kMutationOverheadBytes = 128;
// The event loop sorts at most this many mutations, and routes at most this many at a time.
constexpr std::size_t kMaxInlineSortedMutations = 8192;
constexpr std::size_t kMaxRoutedMutations = 32768;
// A request resolves only the owners near its first key, so keys that the image lacks are divided
// among this many.
constexpr std::size_t kMissFanOut = 8;
// A request this soon after a completion is taken to be caused by it.
constexpr Duration kMaxClosedLoopGap = std::chrono::microseconds(500);
// A thread that reads its replies later limits its callers itself, so shorter replication rounds
// would only cost the servers syncs.
constexpr Duration kMaxClosedLoopReadDelay = std::chrono::milliseconds(1);

constexpr Duration kMaxHandshakeWait = std::chrono::seconds(1);
// A miss that has failed for longer than an election takes is in an unavailable range.
constexpr Duration kMaxMissRetryTime = std::chrono::milliseconds(750);
// A search for parts to evict visits every queue, so it pauses after it has found too few.
constexpr Duration kEvictionInterval = std::chrono::milliseconds(10);

enum class PartClass : std::uint8_t { kSmallCall, kSmallPart, kLargePart };

PartClass ClassifyPart(const WritePart& part) {
  if (part.batch->is_small) return PartClass::kSmallCall;
  return part.CountWireBytes() > kMaxUncreditedPayloadBytes ? PartClass::kLargePart
                                                            : PartClass::kSmallPart;
}

bool IsSmallCall(const std::vector<Mutation>& mutations) {
  std::size_t wire_bytes = 0;
  return std::ranges::all_of(mutations, [&](const Mutation& mutation) {
    wire_bytes += mutation.key.size() + mutation.value.size() + WriteBatch::kMaxFramingBytes;
    return wire_bytes <= kMaxUncreditedPayloadBytes;
  });
}

// Each has its own queues, so that the writes of an unavailable range leave those of new writes.
enum class MissClass : std::uint8_t { kNew, kBulk, kRetried, kUnavailable };

MissClass ClassifyMiss(const WriteHistory& history, TimePoint now) {
  const RetryState& failures = history.miss_failures;
  if (failures.failure_count > 0 && now - failures.first_failure_time >= kMaxMissRetryTime)
    return MissClass::kUnavailable;
  if (history.is_bulk_miss) return MissClass::kBulk;
  return failures.failure_count > 0 ? MissClass::kRetried : MissClass::kNew;
}

// The keys of one route probably have one owner, so they share a queue.
std::size_t ChooseMissQueue(std::string_view key, MissClass miss_class) {
  return std::size_t{kSlotCount} * ToInteger(miss_class) + GetKeySlot(key.substr(0, key.find('/')));
}

}  // namespace

void Writer::Write(std::vector<Mutation> mutations, TimePoint deadline, BootTime caller_deadline,
                   Callback<std::vector<Status>> done) {
  EvictBlockedParts(kMaxPendingBytes);
  if (pending_bytes_ >= kMaxPendingBytes &&
      (small_pending_bytes_ >= kSmallCallReserveBytes || !IsSmallCall(mutations))) {
    const Status refusal =
        MakeStatus(StatusCode::kOverloaded, "the client has over {} bytes of pending writes",
                   kMaxPendingBytes);
    return context_.DeferCompletion(std::move(done), std::vector(mutations.size(), refusal));
  }
  const auto batch = AddBatch({std::move(mutations), std::move(done), deadline, caller_deadline});
  context_.binding.AwaitBinding(deadline, [this, batch](const Status& status) {
    if (status.ok()) return StartBatch(batch);
    batch->statuses.assign(batch->mutations.size(), status);
    ContinueBatch(batch, {});
  });
}

void Writer::EraseRegion(const KeyRange& range, RangeErasure& erasure, TimePoint deadline,
                         BootTime caller_deadline, Callback<Status> done) {
  auto complete = [done = std::move(done)](const std::vector<Status>& statuses) mutable {
    done(statuses.front());
  };
  const auto batch = AddBatch({{{kEraseRangeKind, range.low, range.high}},
                               std::move(complete),
                               deadline,
                               caller_deadline,
                               &erasure});
  ContinueBatch(batch, batch->Prepare(), erasure.history);
}

void Writer::EvictBlockedWrites() { EvictBlockedParts(pending_bytes_ - pending_bytes_ / 8); }

void Writer::EvictBlockedParts(std::size_t max_bytes) {
  if (pending_bytes_ < max_bytes) return;
  const TimePoint now = context_.runtime.Now();
  if (now < next_eviction_time_) return;
  for (auto& [id, queue] : queues_) {
    while (queue.writer->TryEvictPart(now)) {
      if (pending_bytes_ < max_bytes) return;
    }
  }
  std::vector<HeldPartId> stalled_ids;
  for (const auto& [id, part] : held_parts_) {
    if (!part.history.unanswered && IsCallStalled(context_, part)) stalled_ids.push_back(id);
  }
  for (; !stalled_ids.empty() && pending_bytes_ >= max_bytes; stalled_ids.pop_back())
    EvictPart(std::move(held_parts_.extract(stalled_ids.back()).mapped()));
  if (pending_bytes_ >= max_bytes) next_eviction_time_ = now + kEvictionInterval;
}

void Writer::EvictPart(WritePart part) {
  context_.runtime.HitProbe("client.blocked_write_evicted");
  part.history.last_error = {
      StatusCode::kOverloaded,
      "not sent: the range accepts no writes, and the client is at its limit of pending writes"};
  FailPart(part);
}

void Writer::FinishMutation(const WritePart& part, std::uint32_t index, Status status,
                            MutationIndexes& released) {
  WriteBatch& batch = *part.batch;
  // The floor of an insert's owner refuses all of its attempts.
  if (status.code() == StatusCode::kOutcomeUnknown &&
      (batch.needs_deadline || !part.history.is_below_floor)) {
    batch.earliest_return_time =
        std::max(batch.earliest_return_time, part.history.attempt_expiry_time);
  }
  SubtractPendingBytes(batch);
  batch.FinishMutation(index, std::move(status), released);
  AddPendingBytes(batch);
}

void Writer::AddPendingBytes(const WriteBatch& batch) {
  pending_bytes_ += batch.memory_bytes;
  if (batch.is_small) small_pending_bytes_ += batch.memory_bytes;
}

void Writer::SubtractPendingBytes(const WriteBatch& batch) {
  pending_bytes_ -= batch.memory_bytes;
  if (batch.is_small) small_pending_bytes_ -= batch.memory_bytes;
}

std::shared_ptr<WriteBatch> Writer::AddBatch(WriteBatch contents) {
  auto batch = std::make_shared<WriteBatch>(std::move(contents));
  batch->memory_bytes = kBatchOverheadBytes;
  for (const Mutation& mutation : batch->mutations) {
    batch->memory_bytes += mutation.key.size() + mutation.value.size() + kMutationOverheadBytes;
  }
  batch->is_small = IsSmallCall(batch->mutations);
  AddPendingBytes(*batch);
  return batch;
}

void Writer::StartBatch(const std::shared_ptr<WriteBatch>& batch) {
  if (batch->mutations.size() <= kMaxInlineSortedMutations)
    return ContinueBatch(batch, batch->Prepare());
  context_.runtime.HitProbe("client.batch_sorted_on_worker");
  RunOnWorker(
      context_.runtime, WorkClass::kForeground, [batch] { return batch->Prepare(); },
      context_.guard.Wrap(
          [this, batch](MutationIndexes indexes) { ContinueBatch(batch, std::move(indexes)); }));
}

void Writer::ContinueBatch(const std::shared_ptr<WriteBatch>& batch, MutationIndexes released,
                           const WriteHistory& history) {
  if (!released.empty()) return RoutePart({batch, std::move(released), history});
  if (batch->unfinished_count > 0) return;
  if (batch->earliest_return_time != TimePoint() &&
      context_.runtime.Now() < batch->earliest_return_time) {
    context_.runtime.HitProbe("client.unknown_outcome_awaits_deadline");
    finished_batches_.emplace(batch->earliest_return_time, batch);
    return ScheduleTimer(batch->earliest_return_time);
  }
  SubtractPendingBytes(*batch);
  if (!batch->done) return;
  context_.DeferCompletion(std::exchange(batch->done, nullptr), std::move(batch->statuses));
}

void Writer::AcknowledgeBatch(WriteBatch& batch) {
  if (!batch.done) return;
  context_.runtime.HitProbe("client.late_acknowledgment");
  context_.DeferCompletion(std::exchange(batch.done, nullptr),
                           std::vector<Status>(batch.mutations.size()));
}

void Writer::FailPart(const WritePart& part) {
  const Status status = DetermineTimeoutOutcome(part.history, context_.runtime);
  MutationIndexes released;
  for (const std::uint32_t index : part.indexes) FinishMutation(part, index, status, released);
  ContinueBatch(part.batch, std::move(released));
}

void Writer::ApplyStatuses(WritePart part, ReplyStatuses& statuses,
                           const OwnerHint& refusing_owner) {
  WriteBatch& batch = *part.batch;
  WriteHistory& history = part.history;
  MutationIndexes released;
  std::size_t retried_count = 0;
  for (const std::uint32_t index : part.indexes) {
    const Mutation& mutation = batch.mutations[index];
    Status status = statuses.TakeNextStatus();
    if (IsFinalWriteCode(status.code(), mutation.kind) ||
        (history.is_below_floor && status.code() == StatusCode::kUnavailable)) {
      history.misdirections = {};  // After progress, the rest only needs another owner.
      FinishMutation(part, index, DetermineOutcome(std::move(status), history, context_.runtime),
                     released);
      continue;
    }
    if (status.code() == StatusCode::kMisdirected) {
      context_.view.InvalidateOwner(KeyRegion::ForKey(mutation.key), refusing_owner);
    }
    if (status.code() == StatusCode::kOutcomeUnknown) history.RecordUnansweredAttempt();
    history.last_error = std::move(status);
    part.indexes[retried_count++] = index;
  }
  part.indexes.resize(retried_count);
  if (batch.unfinished_count == 0 || !released.empty()) {
    const TimePoint now = context_.runtime.Now();
    if (now - context_.runtime.network().GetArrivalTime() <= kMaxClosedLoopReadDelay)
      shared_.closed_loop_until = now + kMaxClosedLoopGap;
  }
  if (!history.unanswered) history.lease = nullptr;
  if (batch.erasure != nullptr) batch.erasure->history = history;
  ContinueBatch(part.batch, std::move(released));
  if (part.indexes.empty()) return;

  const Duration delay = ComputePartBackoff(part);
  if (delay == Duration{}) return RoutePart(std::move(part));
  HoldPart(std::move(part), context_.runtime.Now() + delay);
}

// After any other failure, the group's queue backs off.
Duration Writer::ComputePartBackoff(WritePart& part) {
  WriteHistory& history = part.history;
  const StatusCode code = history.last_error.code();
  const bool is_misdirected = code == StatusCode::kMisdirected;
  if (!is_misdirected &&
      (code == StatusCode::kOverloaded || part.FindFirstOwner(context_.view).group != GroupId{})) {
    return {};
  }
  RetryState& retry = is_misdirected ? history.misdirections : history.miss_failures;
  return ComputeBackoff(context_.runtime, context_.retry_budget, code, retry).delay;
}

void Writer::RoutePart(WritePart part) {
  if (part.indexes.size() == 1) return RouteUniformPart(std::move(part));
  if (part.indexes.size() > kMaxRoutedMutations) {
    WritePart rest{
        part.batch, {part.indexes.begin() + kMaxRoutedMutations, part.indexes.end()}, part.history};
    part.indexes.resize(kMaxRoutedMutations);
    context_.runtime.Post(context_.guard.Wrap(
        [this, rest = std::move(rest)]() mutable { RoutePart(std::move(rest)); }));
  }
  for (WritePart& uniform : part.SplitByOwner(context_.view)) RouteUniformPart(std::move(uniform));
}

void Writer::RouteUniformPart(WritePart part) {
  if (const OwnerHint owner = part.FindFirstOwner(context_.view); owner.group != GroupId{}) {
    if (owner.has_siblings)
      shared_.callers.relays.InheritSiblingRelay(owner.group, part.GetFirstKey());
    const QueueId id(owner.group, ToInteger(ClassifyPart(part)));
    return EnqueuePart(id, std::move(part));
  }
  if (TryHoldForHandshake(part)) return;
  if (!std::exchange(part.history.has_missed_image, true) && TryHoldForLookup(part)) return;
  const std::size_t max_bytes = std::min(kMaxPayloadBytes, part.CountWireBytes() / kMissFanOut);
  while (!part.indexes.empty()) {
    WritePart prefix = part.TakePrefix(max_bytes);
    if (prefix.CountWireBytes() > kMaxUncreditedPayloadBytes) {
      if (TryHoldForLookup(prefix)) continue;
      prefix.history.is_bulk_miss = true;
    }
    const MissClass miss_class = ClassifyMiss(prefix.history, context_.runtime.Now());
    const QueueId id(GroupId{}, ChooseMissQueue(prefix.GetFirstKey(), miss_class));
    EnqueuePart(id, std::move(prefix));
  }
}

bool Writer::TryHoldForHandshake(WritePart& part) {
  if (has_pinged_seed_ || context_.has_received_reply ||
      !context_.binding.confirmed_seeds().empty() ||
      context_.runtime.Now() >= part.batch->deadline) {
    return false;
  }
  const Peer& seed = context_.view.contacts().front();
  part.history.last_error = {StatusCode::kUnavailable, "no reply from " + seed.address};
  parts_awaiting_handshake_.push_back(HoldPart(std::move(part), TimePoint::max()));
  if (parts_awaiting_handshake_.size() > 1) return true;
  // If the ping fails, the writes find out why.
  context_.transport->Call(
      seed, MessageType::kPing, wire::RequestHeader(), {},
      std::min(kMaxHandshakeWait, context_.timeout / 4),
      [this](const Result<Incoming>& /*answer*/) {
        has_pinged_seed_ = true;
        for (const HeldPartId& id : std::exchange(parts_awaiting_handshake_, {})) {
          auto held = held_parts_.extract(id);
          if (!held) continue;
          held.mapped().history.last_error = Status::Ok();
          RoutePart(std::move(held.mapped()));
        }
      });
  return true;
}

bool Writer::TryHoldForLookup(WritePart& part) {
  const std::string& key = part.GetFirstKey();
  const bool is_large = part.CountWireBytes() > kMaxUncreditedPayloadBytes;
  if (part.history.has_failed_lookup || context_.view.is_transient()) return false;
  if (!is_large && !context_.resolver.RecordMiss(key)) return false;
  // The sections of the other keys are fetched in parallel.
  const std::size_t stride = 1 + part.indexes.size() / kMissFanOut;
  for (std::size_t position = stride; position < part.indexes.size(); position += stride) {
    context_.resolver.RecordMiss(part.batch->mutations[part.indexes[position]].key);
  }
  const HeldPartId id = HoldPart(std::move(part), TimePoint::max());
  const auto release = [this, id] { ReleaseLookedUpPart(id); };
  if (is_large) {
    context_.resolver.ResolveOwner(key, release);
  } else {
    context_.resolver.AwaitLookup(key, release);
  }
  return true;
}

Writer::HeldPartId Writer::HoldPart(WritePart part, TimePoint end_time) {
  const HeldPartId id(std::min(end_time, part.batch->deadline), ++held_part_count_);
  held_parts_.emplace(id, std::move(part));
  ScheduleTimer(id.first);
  return id;
}

void Writer::ReleaseLookedUpPart(HeldPartId id) {
  auto held = held_parts_.extract(id);
  if (!held) return;
  WritePart& part = held.mapped();
  part.history.has_failed_lookup = part.FindFirstOwner(context_.view).group == GroupId{};
  RoutePart(std::move(part));
}

void Writer::EnqueuePart(QueueId id, WritePart part) {
  std::optional<GroupWriter>& writer = queues_[id].writer;
  if (!writer) {
    const bool isolates_parts =
        id.first == GroupId{} && id.second / kSlotCount != ToInteger(MissClass::kUnavailable);
    writer.emplace(context_, shared_, static_cast<WriteDispatcher&>(*this), id.first,
                   isolates_parts, [this, id] {
                     context_.runtime.Defer(context_.guard.Wrap([this, id] { AdvanceQueue(id); }));
                   });
  }
  writer->EnqueuePart(std::move(part));
}

void Writer::AdvanceQueue(QueueId id) {
  const auto entry = queues_.find(id);
  if (entry == queues_.end()) return;
  auto& [writer, due_time] = entry->second;
  due_time = writer->Advance(context_.runtime.Now());
  ScheduleTimer(due_time);
  if (due_time == TimePoint::max() && writer->IsIdle()) queues_.erase(entry);
}

void Writer::ScheduleTimer(TimePoint time) {
  if (time >= timer_time_) return;
  const TimePoint now = context_.runtime.Now();
  timer_time_ = std::max(time, now);
  timer_ = context_.runtime.Schedule(timer_time_ - now, [this] { HandleTimer(); });
}

void Writer::HandleTimer() {
  const TimePoint now = context_.runtime.Now();
  shared_.callers.RecordOwnDelay(now, now - timer_time_);
  while (!held_parts_.empty() && held_parts_.begin()->first.first <= now) {
    WritePart part = std::move(held_parts_.extract(held_parts_.begin()).mapped());
    if (now < part.batch->deadline) {
      RoutePart(std::move(part));
    } else {
      FailPart(part);
    }
  }
  while (!finished_batches_.empty() && finished_batches_.begin()->first <= now) {
    ContinueBatch(finished_batches_.extract(finished_batches_.begin()).mapped(), {});
  }
  std::vector<QueueId> due_ids;
  for (const auto& [id, queue] : queues_) {
    if (queue.due_time <= now) due_ids.push_back(id);
  }
  for (const QueueId& id : due_ids) AdvanceQueue(id);

  timer_time_ = TimePoint::max();
  TimePoint next_time = held_parts_.empty() ? TimePoint::max() : held_parts_.begin()->first.first;
  for (const auto& [id, queue] : queues_) next_time = std::min(next_time, queue.due_time);
  if (!finished_batches_.empty()) next_time = std::min(next_time, finished_batches_.begin()->first);
  ScheduleTimer(next_time);
}

}  // namespace rpstore::client
