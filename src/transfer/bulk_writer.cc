#include "transfer/bulk_writer.h"

#include <absl/algorithm/container.h>

#include <span>
#include <thread>

#include "base/error.h"
#include "client/generated_writes.h"

namespace rpstore {
namespace {

constexpr std::size_t kBatchBytes = std::size_t{512} << 10;
constexpr std::size_t kBatchRecords = 2048;
constexpr std::size_t kMaxSentBatches = 16;
// An unanswered erasure cannot be repeated, so all sent batches must cross even a slow link within
// one timeout. These take about 1.3 s at 1 Mbit/s.
constexpr std::size_t kErasureBatchBytes = (std::size_t{128} << 10) / kMaxSentBatches;
constexpr std::chrono::milliseconds kFirstRetryDelay{50};
constexpr std::chrono::milliseconds kMaxRetryDelay{2000};

// Returns for how long a batch that stores nothing more is retried, if a record failed with `code`.
std::chrono::seconds GetStallTimeout(StatusCode code) {
  // Only the first of these proves that the owner is alive. An overload can also cause the others.
  if (code == StatusCode::kOverloaded) return std::chrono::minutes(10);
  if (code == StatusCode::kOutcomeUnknown) return std::chrono::minutes(1);
  if (code == StatusCode::kUnavailable) return std::chrono::seconds(30);
  return std::chrono::seconds(0);
}

bool MayBeStored(const Status& status) {
  return status.ok() || status.code() == StatusCode::kOutcomeUnknown;
}

// Whether an earlier attempt stored an expired record does not matter, since no read returns it.
void ResolveExpiredOutcomes(std::vector<Status>& statuses) {
  for (Status& status : statuses) {
    if (!status.IsKeyExpired()) continue;
    status = {StatusCode::kInvalidArgument, status.message(), status.cause()};
  }
}

// With `addressing broadcast` the image stays empty.
bool HasOwnerAnswered(const ClientStats& stats) {
  return stats.image_entries + stats.iams + stats.broadcasts > 0;
}

}  // namespace

BulkWriter::~BulkWriter() {
  for (const Batch& sent : sent_batches_) sent.statuses.wait();
}

Status BulkWriter::Add(std::string key, std::string value, std::uint64_t tag) {
  if (kind_ == Mutation::Kind::kPut) open_batch_.key_hashes.insert(absl::HashOf(key));
  open_batch_.size_bytes += key.size() + value.size();
  open_batch_.mutations.push_back({kind_, std::move(key), std::move(value)});
  open_batch_.tags.push_back(tag);
  const std::size_t max_bytes = kind_ == Mutation::Kind::kErase ? kErasureBatchBytes : kBatchBytes;
  const bool is_full =
      open_batch_.size_bytes >= max_bytes || open_batch_.mutations.size() == kBatchRecords;
  return is_full ? SendOpenBatch() : Status::Ok();
}

Status BulkWriter::Flush() {
  if (!open_batch_.mutations.empty()) RP_RETURN_IF_ERROR(SendOpenBatch());
  while (!sent_batches_.empty()) RP_RETURN_IF_ERROR(AwaitOldestBatch());
  return Status::Ok();
}

void BulkWriter::Abandon() {
  for (Batch& sent : std::exchange(sent_batches_, {})) CountOutcomes(sent, sent.statuses.get());
  sent_key_hashes_.clear();
}

// Concurrent batches may apply in any order, which matters only for puts of one key.
bool BulkWriter::MustOpenBatchWait() const {
  return sent_batches_.size() >= kMaxSentBatches ||
         absl::c_any_of(open_batch_.key_hashes,
                        [this](std::size_t hash) { return sent_key_hashes_.contains(hash); });
}

Status BulkWriter::SendOpenBatch() {
  while (MustOpenBatchWait()) RP_RETURN_IF_ERROR(AwaitOldestBatch());
  sent_key_hashes_.insert(open_batch_.key_hashes.begin(), open_batch_.key_hashes.end());
  const auto promise = std::make_shared<std::promise<std::vector<Status>>>();
  open_batch_.statuses = promise->get_future();
  // A sent batch is not changed or destroyed before its statuses have arrived.
  const std::span<const Mutation> mutations =
      sent_batches_.emplace_back(std::exchange(open_batch_, {})).mutations;
  GeneratedWrites::WriteAsync(
      client_, [mutations] { return std::vector(mutations.begin(), mutations.end()); },
      [promise](std::vector<Status> statuses) { promise->set_value(std::move(statuses)); });
  return Status::Ok();
}

Status BulkWriter::AwaitOldestBatch() {
  Batch batch = std::move(sent_batches_.front());
  sent_batches_.pop_front();
  for (const std::size_t hash : batch.key_hashes) sent_key_hashes_.erase(hash);
  std::vector<Status> statuses = batch.statuses.get();
  RetryRefusedMutations(batch, statuses);
  CountOutcomes(batch, statuses);
  Status error;
  for (std::size_t index = 0; index < statuses.size() && error.ok(); ++index) {
    if (statuses[index].ok()) continue;
    error = on_failure_(batch.mutations[index].key, batch.tags[index], statuses[index]);
  }
  if (!error.ok()) Abandon();
  return error;
}

void BulkWriter::CountOutcomes(const Batch& batch, const std::vector<Status>& statuses) {
  for (std::size_t index = 0; index < statuses.size(); ++index) {
    if (MayBeStored(statuses[index])) may_have_stored_ = true;
    if (!statuses[index].ok()) continue;
    ++stored_count_;
    if (on_stored_) on_stored_(batch.mutations[index].key);
  }
}

// No new batch is sent meanwhile, so an overload reduces this writer's traffic.
void BulkWriter::RetryRefusedMutations(const Batch& batch, std::vector<Status>& statuses) {
  std::size_t sent_count = statuses.size();
  auto progress_time = std::chrono::steady_clock::now();
  for (auto delay = kFirstRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    ResolveExpiredOutcomes(statuses);
    std::vector<std::size_t> indexes;
    std::vector<Mutation> mutations;
    std::chrono::seconds stall_timeout{};
    for (std::size_t index = 0; index < statuses.size(); ++index) {
      const StatusCode code = statuses[index].code();
      // A retry is a new mutation, which would erase a record that was stored after the first one.
      if (code == StatusCode::kOutcomeUnknown && kind_ == Mutation::Kind::kErase) return;
      stall_timeout = std::max(stall_timeout, GetStallTimeout(code));
      if (code == StatusCode::kOverloaded || code == StatusCode::kUnavailable ||
          code == StatusCode::kOutcomeUnknown ||
          // The later puts are repeated too, so that the last value of each key still wins.
          (kind_ == Mutation::Kind::kPut && !indexes.empty())) {
        indexes.push_back(index);
        mutations.push_back(batch.mutations[index]);
      }
    }
    const auto now = std::chrono::steady_clock::now();
    if (indexes.size() < sent_count) progress_time = now;
    if (now - progress_time >= stall_timeout) return;
    // If no owner has ever answered this client, the seeds are wrong or the cluster is down.
    if (stall_timeout == GetStallTimeout(StatusCode::kUnavailable) &&
        !HasOwnerAnswered(client_.GetStats())) {
      return;
    }
    sent_count = indexes.size();
    // Compatibility with 0.6.0: its leaders ignore deadlines, so only the client's low-water mark
    // keeps a delayed put from following a later one of its key. A pending batch would hold it
    // back.
    if (kind_ == Mutation::Kind::kPut) {
      for (const Batch& sent : sent_batches_) sent.statuses.wait();
    }
    std::this_thread::sleep_for(delay);
    std::vector<Status> retried = client_.Write(std::move(mutations));
    for (std::size_t position = 0; position < indexes.size(); ++position) {
      Status& status = statuses[indexes[position]];
      Status& outcome = retried[position];
      const bool is_refusal = outcome.code() > StatusCode::kAlreadyExists;
      status = MayBeStored(status) && is_refusal
                   ? Status(StatusCode::kOutcomeUnknown, outcome.message(), outcome.cause())
                   : std::move(outcome);
    }
  }
}

Status MakePartialWriteStatus(const Status& status) {
  if (status.code() <= StatusCode::kInvalidArgument || MayBeStored(status)) return status;
  return {StatusCode::kOutcomeUnknown, "some records may be stored; " + status.ToString()};
}

Status MakeConflictStatus(std::uint64_t conflict_count) {
  if (conflict_count == 0) return Status::Ok();
  return MakeStatus(StatusCode::kAlreadyExists,
                    "{} of the keys kept a different value; --overwrite replaces them",
                    conflict_count);
}

}  // namespace rpstore
