#include "storage/wal/wal.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <utility>

#include <absl/algorithm/container.h>

#include "base/error.h"
#include "base/planted_bug.h"
#include "storage/wal/wal_file_pool.h"
#include "storage/wal/wal_reader.h"

namespace rpstore {
namespace {

constexpr std::chrono::milliseconds kDiskFullRetryDelay{100};
// A follower that is further behind than this does not count as caught up.
constexpr std::chrono::milliseconds kSlowSyncTime{400};
constexpr std::chrono::seconds kSyncProbeDelay{3};

// Returns kDiskFull only if the write may be repeated. After a failed sync nothing is known about
// the file's pages, whatever the cause.
Status WriteBatch(const WalFile& file, std::uint64_t offset, const WalBatch& batch) {
  RP_RETURN_IF_ERROR(file.handle->Write(offset, batch.Encode(file.id, offset)));
  if (IsBugPlanted("ack_before_fsync")) return Status::Ok();
  const Status status = file.handle->Sync();
  return status.ok() ? status : Status(StatusCode::kIoError, status.message());
}

// A write to a deleted file succeeds, but no restart would find it.
Status AppendBatch(FileSystem& file_system, const WalFile& file, const WalBatch& batch) {
  RP_RETURN_IF_ERROR(WriteBatch(file, file.write_offset, batch));
  const Status status = CheckFileExists(file_system, file.path);
  return status.code() == StatusCode::kNotFound ? status : Status::Ok();
}

// An operator declares a file lost by creating an empty one: the listed file, or that with id 0 if
// there is no list. An interrupted creation leaves an empty file too, but an unlisted one.
bool IsDeclaredLost(FileInventory& inventory, const WalFile& file) {
  return file.size_bytes == 0 && (file.id == 0 || inventory.IsListed(file.path));
}

// Returns the groups for which there is evidence that `contents` lack synced records.
std::vector<GroupId> ListGroupsWithLoss(const WalContents& contents, const Witness& witness,
                                        FileInventory& inventory) {
  const auto& newest = contents.newest_batch;
  const bool affects_all_groups =
      !newest || witness.IsDiskOutdated(newest->batch.incarnation, newest->batch.last_sequence) ||
      absl::c_any_of(contents.files,
                     [&](const WalFile& file) { return IsDeclaredLost(inventory, file); });
  std::vector<GroupId> groups;
  for (const auto& [group, chain] : contents.chains) {
    if (affects_all_groups || chain.damaged) groups.push_back(group);
  }
  return groups;
}

// Keeps the next start from taking the same empty files for another loss. A failure only has that
// effect.
void FillEmptyFiles(const std::vector<WalFile>& files) {
  for (const WalFile& file : files) {
    if (file.size_bytes > 0 || file.handle->GetSize().value_or(1) > 0) continue;
    if (file.handle->Write(0, std::string(kWalSectorBytes, '\0')).ok()) {
      std::ignore = file.handle->Sync();
    }
  }
}

// Clears the verified bits that `contents` do not justify.
void CheckWitness(Runtime& runtime, const WalContents& contents, Witness& witness) {
  const auto& newest = contents.newest_batch;
  if (!newest || !witness.IsDiskCurrent(newest->batch.incarnation, newest->batch.last_sequence)) {
    witness.ClearVerifiedBits();
  }
  for (const GroupId group : witness.ListVerifiedGroups()) {
    if (!contents.chains.contains(group)) witness.SetVerified(group, false);
  }
  for (const auto& [group, chain] : contents.chains) {
    if (!chain.damaged) continue;
    spdlog::error("WAL records of group {:016x} are damaged; its peers will repair the replica",
                  ToInteger(group));
    runtime.HitProbe("wal.damage_detected");
    witness.SetVerified(group, false);
  }
}

// The newest recovered batch. After a crash or a failed sync it may be only in the page cache, even
// in clean pages, so it is written again before any other.
struct BatchRewrite {
  WalFile file;
  std::uint64_t offset = 0;
  WalBatch batch;

  Status Execute() const { return WriteBatch(file, offset, batch); }
};

// Ensures that there is a file to write to.
Status PrepareForWriting(Runtime& runtime, const WalOptions& options, WalContents& contents) {
  std::vector<std::string> paths;
  paths.reserve(contents.files.size());
  for (const WalFile& file : contents.files) paths.push_back(file.path);
  RP_RETURN_IF_ERROR(options.inventory->AddRecovered(paths));
  if (!contents.files.empty()) return Status::Ok();
  Result<WalFile> file = CreateWalFile(runtime.file_system(), *options.inventory, options.directory,
                                       runtime.random()(), options.initial_file_bytes);
  if (!file) return file.error();
  contents.files.push_back(std::move(*file));
  return Status::Ok();
}

class GroupCommitWal final : public Wal {
 public:
  GroupCommitWal(Runtime& runtime, Metrics& metrics, Witness& witness, const WalOptions& options,
                 WalContents contents)
      : runtime_(runtime),
        witness_(witness),
        written_bytes_(metrics.GetCounter("wal_written_bytes_total", "Bytes written to the WAL.")),
        sync_latency_(metrics.GetLatencyHistogram("wal_sync_seconds",
                                                  "Time to write and sync one WAL batch.")),
        incarnation_(Incarnation{runtime.random()()}),
        files_(runtime, options, std::move(contents.files)),
        last_sequence_(files_.current().last_sequence),
        synced_sequence_(last_sequence_) {
    if (auto& newest = contents.newest_batch) {
      rewrite_ = std::make_shared<BatchRewrite>(
          BatchRewrite{files_.current(), newest->offset, std::move(newest->batch)});
    }
    for (const auto& [group, chain] : contents.chains) {
      last_sequence_ = std::max(last_sequence_, chain.checkpoint_sequence);
      if (!chain.sequences.empty())
        groups_[group] = {chain.sequences.front(), chain.sequences.back()};
    }
    last_sequence_ += kRestartSequenceGap;
    ReleaseFiles();
  }

  // Makes the recovered log durable, and writes a batch with the new incarnation and
  // `loss_record` for each of `groups_with_loss`. On a full disk a later batch does what remains.
  Status StartIncarnation(const std::vector<GroupId>& groups_with_loss, const Slice& loss_record) {
    for (const GroupId group : groups_with_loss) QueueRecord(group, {loss_record}, [] {});
    witness_.PrepareIncarnation(rewrite_ ? rewrite_->batch.incarnation : Incarnation{},
                                incarnation_);
    if (Status status = rewrite_ ? rewrite_->Execute() : Status::Ok(); !status.ok()) {
      if (status.code() != StatusCode::kDiskFull) return status;
      // An overwrite needs space on a copy-on-write file system. Unless the batch is known to be
      // synced, it may still be lost, and verifying a replica again takes a later batch.
      runtime_.HitProbe("wal.rewrite_postponed");
      if (witness_.GetSequence() != rewrite_->batch.last_sequence) witness_.ClearVerifiedBits();
      return Status::Ok();
    }
    rewrite_.reset();
    const WalBatch batch = TakeBatch();
    const TimePoint start_time = runtime_.Now();
    const Status status = WriteBatch(files_.current(), files_.current().write_offset, batch);
    if (status.ok()) {
      RecordDurableBatch(batch);
      CompleteRecords(batch);
      mean_sync_time_ = runtime_.Now() - start_time;
      ScheduleSyncProbe();
    } else {
      queued_records_ = batch.records;
    }
    return status.code() == StatusCode::kDiskFull ? Status::Ok() : status;
  }

  void Append(GroupId group, std::vector<Slice> parts, Task on_durable) override {
    QueueRecord(group, std::move(parts), std::move(on_durable));
    if (!std::exchange(writing_, true)) runtime_.Defer(guard_.Wrap([this] { StartWrite(); }));
  }

  WalSequence GetLastSequence() const override { return last_sequence_; }
  WalSequence GetSyncedSequence() const override { return synced_sequence_; }

  void Release(GroupId group, WalSequence sequence) override {
    const auto found = groups_.find(group);
    if (found == groups_.end()) return;
    if (sequence >= found->second.last) {
      groups_.erase(found);
    } else {
      found->second.first = std::max(found->second.first, sequence + 1);
    }
    ReleaseFiles();
  }

  std::vector<GroupId> GetGroupsUnderPressure() const override {
    const WalSequence pressure_sequence = files_.GetPressureSequence();
    std::vector<GroupId> groups;
    for (const auto& [group, unreleased] : groups_) {
      if (unreleased.first <= pressure_sequence) groups.push_back(group);
    }
    absl::c_stable_sort(groups, [&](GroupId left, GroupId right) {
      return groups_.at(left).first < groups_.at(right).first;
    });
    return groups;
  }

  bool IsDiskFull() const override { return retry_timer_ != nullptr || files_.IsOutOfSpace(); }
  bool HasSlowSyncs() const override { return mean_sync_time_ >= kSlowSyncTime; }
  void SetShrinking(bool is_shrinking) override {
    files_.SetShrinking(is_shrinking);
    if (is_shrinking) ReleaseFiles();
  }
  void StartPurge() override { files_.StartPurge(); }
  Result<bool> PollPurge() override {
    // Only a batch moves the log to another file. Its own sequence makes it the newest one.
    if (files_.current().is_purged && !std::exchange(writing_, true)) {
      if (queued_records_.empty()) ++last_sequence_;
      StartWrite();
    }
    ReleaseFiles();
    return files_.IsPurgeFinished();
  }
  std::uint64_t GetPendingBytes() const override { return pending_bytes_; }

 private:
  // Bounds of one group's unreleased records. `last` is exact.
  struct Unreleased {
    WalSequence first;
    WalSequence last;
  };

  void QueueRecord(GroupId group, std::vector<Slice> parts, Task on_durable) {
    ++last_sequence_;
    Unreleased& unreleased =
        groups_.try_emplace(group, Unreleased{last_sequence_, 0}).first->second;
    queued_records_.push_back(
        {{group, std::exchange(unreleased.last, last_sequence_)}, std::move(parts)});
    callbacks_.push_back(std::move(on_durable));
    const std::uint64_t payload_bytes = queued_records_.back().GetPayloadBytes();
    pending_bytes_ += payload_bytes;
  }

  // Takes all queued records, and makes the file that they go to the current one.
  WalBatch TakeBatch() {
    WalBatch batch{incarnation_, last_sequence_, {}, std::exchange(queued_records_, {})};
    batch.group_tails.reserve(groups_.size());
    for (const auto& [group, unreleased] : groups_)
      batch.group_tails.push_back({group, unreleased.last});
    files_.ReserveSpace(batch.GetStoredBytes());
    return batch;
  }

  void StartWrite() {
    auto batch = std::make_shared<WalBatch>(TakeBatch());
    RunOnWorker(
        runtime_, WorkClass::kLog,
        [&file_system = runtime_.file_system(), file = files_.current(), batch,
         rewrite = rewrite_] {
          if (rewrite) RP_RETURN_IF_ERROR(rewrite->Execute());
          return AppendBatch(file_system, file, *batch);
        },
        guard_.Wrap([this, batch, start = runtime_.Now()](const Status& status) {
          if (status.code() == StatusCode::kDiskFull) return RetryWrite(*batch);
          if (!status.ok()) return runtime_.StopProcess(status.AddContext("cannot write the WAL"));
          const Duration sync_time = runtime_.Now() - start;
          sync_latency_.Observe(std::chrono::duration<double>(sync_time).count());
          mean_sync_time_ = (mean_sync_time_ + sync_time) / 2;
          ScheduleSyncProbe();
          FinishWrite(*batch);
        }));
  }

  void ScheduleSyncProbe() {
    if (!HasSlowSyncs()) return probe_timer_.reset();
    probe_timer_ = runtime_.Schedule(kSyncProbeDelay, [this] {
      if (!std::exchange(writing_, true)) StartWrite();
    });
  }

  void RetryWrite(const WalBatch& batch) {
    runtime_.HitProbe("wal.disk_full");
    queued_records_.insert(queued_records_.begin(), batch.records.begin(), batch.records.end());
    files_.PrepareSpareFile();
    retry_timer_ = runtime_.Schedule(kDiskFullRetryDelay, [this] { StartWrite(); });
  }

  void FinishWrite(const WalBatch& batch) {
    rewrite_.reset();
    RecordDurableBatch(batch);
    retry_timer_.reset();
    writing_ = !queued_records_.empty();
    if (writing_) StartWrite();
    files_.PrepareSpareFile();
    CompleteRecords(batch);
  }

  void CompleteRecords(const WalBatch& batch) {
    for (const WalRecord& record : batch.records) {
      pending_bytes_ -= record.GetPayloadBytes();
      Task on_durable = std::move(callbacks_.front());
      callbacks_.pop_front();
      on_durable();
    }
  }

  void RecordDurableBatch(const WalBatch& batch) {
    files_.current().RecordBatch(batch, files_.current().write_offset);
    written_bytes_.Increment(static_cast<double>(batch.GetStoredBytes()));
    synced_sequence_ = batch.last_sequence;
    witness_.SetSequence(batch.last_sequence);
    witness_.SetIncarnation(incarnation_);
  }

  void ReleaseFiles() {
    WalSequence first_needed = last_sequence_ + 1;
    for (const auto& [group, unreleased] : groups_)
      first_needed = std::min(first_needed, unreleased.first);
    files_.ReleaseFilesBefore(first_needed);
  }

  Runtime& runtime_;
  Witness& witness_;
  prometheus::Counter& written_bytes_;
  prometheus::Histogram& sync_latency_;
  const Incarnation incarnation_;
  WalFilePool files_;
  WalSequence last_sequence_;
  WalSequence synced_sequence_;
  std::shared_ptr<const BatchRewrite> rewrite_;  // Null once it is done.
  std::map<GroupId, Unreleased> groups_;
  std::vector<WalRecord> queued_records_;
  // One for each record of the batch being written, then one for each of queued_records_.
  std::deque<Task> callbacks_;
  std::uint64_t pending_bytes_ = 0;
  // A write is scheduled, running, or waiting for retry_timer_.
  bool writing_ = false;
  std::unique_ptr<Timer> retry_timer_;
  Duration mean_sync_time_{};  // An exponential moving average.
  std::unique_ptr<Timer> probe_timer_;
  CallbackGuard guard_;
};

}  // namespace

Result<std::unique_ptr<Wal>> Wal::Open(Runtime& runtime, Metrics& metrics, Witness& witness,
                                       const WalOptions& options,
                                       const std::map<GroupId, WalSequence>& checkpoints,
                                       WalRecovery& recovery) {
  FileSystem& file_system = runtime.file_system();
  Status status = file_system.CreateDirectories(options.directory);
  // The previous process may have crashed between creating a file, or the directory, and syncing
  // its name.
  if (status.ok()) status = file_system.SyncDirectory(GetParentDirectory(options.directory));
  if (status.ok()) status = file_system.SyncDirectory(options.directory);
  if (!status.ok()) return MakeError(status);
  Result<WalContents> contents = ReadWal(file_system, options.directory, checkpoints);
  if (!contents) return MakeError(contents.error());
  const std::vector<GroupId> groups_with_loss =
      options.loss_record.empty() ? std::vector<GroupId>()
                                  : ListGroupsWithLoss(*contents, witness, *options.inventory);
  CheckWitness(runtime, *contents, witness);
  if (status = PrepareForWriting(runtime, options, *contents); !status.ok())
    return MakeError(status);

  recovery = {.newest_sequence = contents->files.back().last_sequence};
  for (auto& [group, chain] : contents->chains) {
    recovery.damaged |= chain.damaged;
    recovery.records[group] = std::move(chain.records);
  }
  for (const GroupId group : groups_with_loss) {
    runtime.HitProbe("wal.loss_recorded");
    recovery.records[group].push_back(options.loss_record);
  }
  const std::vector<WalFile> files = contents->files;
  auto wal =
      std::make_unique<GroupCommitWal>(runtime, metrics, witness, options, std::move(*contents));
  status = wal->StartIncarnation(groups_with_loss, options.loss_record);
  if (!status.ok()) return MakeError(status);
  if (wal->GetPendingBytes() == 0 && !options.inventory->IsRebuilding()) FillEmptyFiles(files);
  return wal;
}

}  // namespace rpstore
