#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <functional>
#include <future>
#include <vector>

#include "rpstore/client.h"

namespace rpstore {

// Writes a stream of records in pipelined batches, and slows down when the cluster is overloaded.
// Blocks the calling thread. Not thread-safe.
class BulkWriter {
 public:
  // Receives a record that failed, with the `tag` passed to Add. An error that it returns is
  // returned by Add or Flush.
  using FailureHandler =
      std::function<Status(std::string_view key, std::uint64_t tag, const Status& error)>;

  // Puts of one key apply in the order of Add. An erasure takes effect at most once.
  BulkWriter(Client& client, Mutation::Kind kind, FailureHandler on_failure)
      : client_(client), kind_(kind), on_failure_(std::move(on_failure)) {}

  BulkWriter(const BulkWriter&) = delete;
  BulkWriter& operator=(const BulkWriter&) = delete;
  // Waits for the batches that were sent.
  ~BulkWriter();

  // `on_stored` receives the key of each record that stored_count() counts.
  void SetStoredHandler(std::function<void(std::string_view key)> on_stored) {
    on_stored_ = std::move(on_stored);
  }

  Status Add(std::string key, std::string value, std::uint64_t tag = 0);
  // Waits for the outcome of every record added so far.
  Status Flush();
  // Waits for the batches that were sent, without retries and without calling `on_failure`.
  void Abandon();

  // After Abandon, or an error of Add or Flush, these two cover every batch that was sent.
  std::uint64_t stored_count() const { return stored_count_; }
  bool may_have_stored() const { return may_have_stored_; }

 private:
  struct Batch {
    std::vector<Mutation> mutations;
    std::vector<std::uint64_t> tags;
    absl::flat_hash_set<std::size_t> key_hashes;  // Only for puts.
    std::size_t size_bytes = 0;
    std::future<std::vector<Status>> statuses;
  };

  bool MustOpenBatchWait() const;
  Status SendOpenBatch();
  Status AwaitOldestBatch();
  void CountOutcomes(const Batch& batch, const std::vector<Status>& statuses);
  void RetryRefusedMutations(const Batch& batch, std::vector<Status>& statuses);

  Client& client_;
  const Mutation::Kind kind_;
  const FailureHandler on_failure_;
  std::function<void(std::string_view key)> on_stored_;
  Batch open_batch_;
  std::deque<Batch> sent_batches_;
  absl::flat_hash_set<std::size_t> sent_key_hashes_;  // The union over `sent_batches_`.
  std::uint64_t stored_count_ = 0;
  bool may_have_stored_ = false;
};

// Returns the status of a command that `status` ended after it may have stored records. A refusal
// becomes kOutcomeUnknown, because it would claim that nothing is stored.
Status MakePartialWriteStatus(const Status& status);
// Returns ok for no conflicts, and otherwise kAlreadyExists with their number.
Status MakeConflictStatus(std::uint64_t conflict_count);

}  // namespace rpstore
