#include "salvage/copy_export.h"

#include <set>

#include "base/error.h"
#include "bucket/state/commands.h"
#include "bucket/state/recovery_commands.h"
#include "bucket/state/retention_commands.h"
#include "bucket/state/state_codec.h"
#include "bucket/state/stored_regions.h"
#include "bucket/state/write_applier.h"
#include "runtime/event_loop.h"
#include "runtime/posix_file_system.h"
#include "salvage/readable_store.h"

namespace rpstore::salvage {
namespace {

constexpr std::uint64_t kCacheBytes = std::uint64_t{64} << 20;
constexpr std::uint64_t kReadBytes = std::uint64_t{4} << 20;

using KeySet = std::set<std::string, std::less<>>;

void EraseKeys(KeySet& keys, const KeyRegion& region) {
  auto key = keys.lower_bound(region.range.low);
  while (key != keys.end() && *key < region.range.high) {
    key = region.slots.Contains(*key) ? keys.erase(key) : std::next(key);
  }
}

// Runs a group's state machine without a replica. The calling thread acts as its event loop.
class OfflineReplica final : private bucket::WriteObserver {
 public:
  OfflineReplica(EventLoop& loop, GroupId group) : loop_(loop) { state_.group = group; }

  Status Open(const std::string& manifest, const std::string& state_path,
              const std::string& work_directory) {
    const Result<std::string> store_manifest = bucket::DecodeState(manifest, state_);
    if (!store_manifest) return store_manifest.error();
    Result<ReadableStore> store = PrepareReadableStore(*store_manifest, state_path, work_directory);
    if (!store) return store.error();
    unreadable_keys_ = std::move(store->unreadable_keys);
    keys_without_times_ = std::move(store->keys_without_times);
    erased_keys_ = std::move(store->erased_keys);
    shadowed_keys_ = std::move(store->shadowed_keys);
    damaged_blocks_ = std::move(store->damaged_blocks);
    checkpoint_retention_version_ = state_.retention.setting_version;
    auto opened = AwaitResult<Result<OpenedStore>>([&](auto done) {
      storage_->OpenStore(
          work_directory, store->manifest, [](const Status& /*cause*/) {}, std::move(done));
    });
    if (!opened) return opened.error();
    state_.store = std::move(opened->store);
    state_.store->SetExpiryCutoff(state_.retention.GetCutoff());
    max_cutoff_ = bucket::GetHighestCutoff(state_);
    return Status::Ok();
  }

  Status ApplyEntry(const raft::Entry& entry, bool is_committed) {
    uncommitted_position_ = is_committed ? std::nullopt : std::optional(entry.position);
    bucket::ApplyContext context{loop_, state_};
    if (entry.IsForcedRecovery()) bucket::ApplyForcedRecovery(context);
    if (entry.type != raft::EntryType::kCommand) return Status::Ok();
    if (bucket::IsWriteEntry(entry.payload)) return ApplyWrites(entry.payload);
    wire::BucketCommand command;
    const Result<Slice> payload = bucket::DecodeCommand(entry.payload, command);
    if (!payload) return payload.error();
    // A refused command changes nothing, on every replica.
    std::ignore = bucket::ApplyCommand(context, command, *payload);
    max_cutoff_ = std::max(max_cutoff_, bucket::GetHighestCutoff(state_));
    return Status::Ok();
  }

  Status WriteBackup(const replication::StoredReplica& stored, BackupWriter& writer) {
    SalvageOrigin origin{state_.group, stored.GetLastPosition(),
                         bucket::ListCompleteRegions(state_)};
    raft::TermHistory history = stored.raft_state.base.term_history;
    for (const raft::Entry& entry : stored.raft_state.entries) history.Append(entry.position);
    origin.checkpoint_index = stored.raft_state.base.position.index;
    origin.term_starts = history.starts();
    origin.uncommitted_writes = std::move(uncommitted_writes_);
    if (max_cutoff_ != Timestamp::min()) origin.cutoff = max_cutoff_;
    origin.commit_time = state_.commit_time;
    origin.retention_version = state_.retention.setting_version;
    origin.checkpoint_retention_version = checkpoint_retention_version_;
    // The cluster cannot read a block without its commit times either, although this copy can.
    CoverageSet damaged_keys = unreadable_keys_;
    for (const KeyRegion& region : keys_without_times_.ListCoveredRegions({KeyRange::All()})) {
      damaged_keys.Add(region.range, region.slots);
      for (const KeyRegion& readable : unreadable_keys_.ListGapRegions(region)) {
        erased_keys_.Add(readable.range, readable.slots);
      }
    }
    origin.erased_regions = erased_keys_.ListCoveredRegions({KeyRange::All()});
    for (const KeyRegion& region : origin.regions) {
      RP_RETURN_IF_ERROR(WriteRegion(region, writer));
      std::ranges::move(damaged_keys.ListCoveredRegions(region),
                        std::back_inserter(origin.unreadable_regions));
    }
    return writer.FinishSalvage(std::move(origin));
  }

  Status WriteUnverifiedInserts(BackupWriter& writer) {
    return WriteKeys(unverified_keys_, writer);
  }
  Status WriteShadowedRecords(BackupWriter& writer) { return WriteKeys(shadowed_keys_, writer); }

  Status WriteStagedRecords(BackupWriter& writer) {
    CoverageSet staged_keys;
    for (const auto& [id, handoff] : state_.incoming) {
      if (!handoff.IsPrepared()) staged_keys.Add(handoff.region.range, handoff.region.slots);
    }
    for (const KeyRegion& region : staged_keys.ListCoveredRegions({KeyRange::All()})) {
      RP_RETURN_IF_ERROR(WriteRegion(region, writer));
    }
    return Status::Ok();
  }

 private:
  void OnRecordsChanged(bucket::OwnedBucket& /*bucket*/,
                        const bucket::MutationView& mutation) override {
    const KeyRegion region = mutation.kind == wire::Mutation::ERASE_RANGE
                                 ? mutation.GetErasedRegion()
                                 : KeyRegion{KeyRange::ForKey(mutation.key)};
    RecordWrite(region);
    EraseKeys(unverified_keys_, region);
    EraseKeys(shadowed_keys_, region);
    if (!mutation.IsStoring()) return erased_keys_.Add(region.range, region.slots);
    if (mutation.kind != wire::Mutation::INSERT || mutation.is_key_absent) return;
    // The leader also omits that flag if it cannot rule out a concurrent write of the key.
    if (MayBeInDamagedBlock(damaged_blocks_, mutation.key) &&
        erased_keys_.ListCoveredRegions(KeyRegion::ForKey(mutation.key)).empty()) {
      unverified_keys_.emplace(mutation.key);
    }
  }
  void OnBlocksStored(const bucket::MutationView& /*mutation*/,
                      std::span<const ListedBlock> blocks) override {
    RecordWrite({GetListBounds(blocks)});
  }
  void RecordWrite(const KeyRegion& region) {
    if (uncommitted_position_) uncommitted_writes_.push_back({*uncommitted_position_, region});
  }
  void OnKeyLoaded(const Status& status) override {
    load_status_ = status;
    loop_.Stop();
  }

  // Calls `start` with a callback, and runs the loop until that has received its value.
  template <typename Value, typename Start>
  Value AwaitResult(Start start) {
    std::optional<Value> result;
    start([this, &result](Value value) {
      result = std::move(value);
      loop_.Stop();
    });
    while (!result) loop_.Run();
    return std::move(*result);
  }

  Status ApplyWrites(const Slice& entry) {
    while (!write_applier_.ApplyEntry(entry)) {
      while (!load_status_) loop_.Run();
      RP_RETURN_IF_ERROR(*std::exchange(load_status_, std::nullopt));
    }
    return Status::Ok();
  }

  Status WriteKeys(const KeySet& keys, BackupWriter& writer) {
    if (keys.empty()) return Status::Ok();
    for (const KeyRegion& region : bucket::ListCompleteRegions(state_)) {
      for (const KeyRegion& part : unreadable_keys_.ListCoveredRegions(region)) {
        RP_RETURN_IF_ERROR(WriteRegion(part, writer, &keys));
      }
    }
    return Status::Ok();
  }

  // Writes the records of `keys`, or those that are certain if that is null.
  Status WriteRegion(const KeyRegion& region, BackupWriter& writer, const KeySet* keys = nullptr) {
    const std::shared_ptr<RangeSnapshot> snapshot = bucket::PinRegion(state_, region);
    for (KeyRange unread = region.range; !unread.empty();) {
      const auto read = AwaitResult<Result<ReadResult>>(
          [&](auto done) { snapshot->Read(unread, {.max_bytes = kReadBytes}, std::move(done)); });
      if (!read) return read.error();
      const Result<DecodedEntries> decoded = DecodeRuns(read->runs, read->covered);
      if (!decoded) return decoded.error();
      for (const Entry& entry : decoded->entries) {
        const bool is_selected = keys != nullptr ? keys->contains(entry.key)
                                                 : !unverified_keys_.contains(entry.key) &&
                                                       !shadowed_keys_.contains(entry.key);
        if (!is_selected) continue;
        RP_RETURN_IF_ERROR(writer.AddRecord(entry.key, entry.value));
      }
      unread.low = read->covered.high;
    }
    return Status::Ok();
  }

  EventLoop& loop_;
  Metrics metrics_;
  const std::unique_ptr<StorageEngine> storage_ = StorageEngine::Create(
      loop_, metrics_, {.cache_bytes = kCacheBytes, .scrub_bytes_per_second = 0});
  bucket::GroupState state_;
  bucket::WriteApplier write_applier_{loop_, state_, *this};
  std::optional<Status> load_status_;
  CoverageSet unreadable_keys_;
  CoverageSet keys_without_times_;
  CoverageSet erased_keys_;
  // The inserts of unreadable keys, which the cluster has refused if it had the key.
  KeySet unverified_keys_;
  KeySet shadowed_keys_;
  std::vector<DamagedBlock> damaged_blocks_;
  std::optional<LogPosition> uncommitted_position_;  // Of the entry that is being applied.
  std::vector<LoggedWrite> uncommitted_writes_;
  Timestamp max_cutoff_;
  std::uint64_t checkpoint_retention_version_ = 0;
};

// Writes a plain backup, unless `add_records` adds none.
Status WriteSideBackup(const std::string& directory, const BackupSummary& header,
                       absl::FunctionRef<Status(BackupWriter&)> add_records,
                       std::uint64_t& record_count) {
  RP_RETURN_IF_ERROR(GetPosixFileSystem().CreateDirectories(directory));
  BackupWriter writer(directory, {.summary = header});
  RP_RETURN_IF_ERROR(add_records(writer));
  record_count = writer.summary().record_count;
  return record_count > 0 ? writer.Flush(GetEndKey()) : GetPosixFileSystem().Remove(directory);
}

Status ReplayCopy(const FoundCopy& copy, const std::string& work_directory,
                  OfflineReplica& replica) {
  RP_RETURN_IF_ERROR(replica.Open(copy.stored->manifest, copy.state_path, work_directory));
  for (const raft::Entry& entry : copy.stored->raft_state.entries) {
    RP_RETURN_IF_ERROR(
        replica.ApplyEntry(entry, entry.position.index <= copy.stored->raft_state.commit_index));
  }
  return Status::Ok();
}

}  // namespace

Result<BackupSummary> ExportCopy(const FoundCopy& copy, const BackupSummary& header,
                                 const std::string& directory, const std::string& work_directory,
                                 SalvagedCopy& result) {
  // Destroying the loop waits for the jobs that write to `work_directory`.
  const auto loop = EventLoop::Create({});
  if (!loop) return MakeError(loop.error());
  OfflineReplica replica(**loop, copy.group);
  BackupWriter writer(directory, {.summary = header});
  const auto write_backups = [&] {
    RP_RETURN_IF_ERROR(ReplayCopy(copy, work_directory, replica));
    RP_RETURN_IF_ERROR(replica.WriteBackup(*copy.stored, writer));
    RP_RETURN_IF_ERROR(WriteSideBackup(
        fmt::format("{}/{}", directory, kUnverifiedDirectoryName), header,
        [&](BackupWriter& side_writer) { return replica.WriteUnverifiedInserts(side_writer); },
        result.unverified_count));
    RP_RETURN_IF_ERROR(WriteSideBackup(
        fmt::format("{}/{}", directory, kOlderDirectoryName), header,
        [&](BackupWriter& side_writer) { return replica.WriteShadowedRecords(side_writer); },
        result.older_count));
    return WriteSideBackup(
        fmt::format("{}/{}", directory, kStagedDirectoryName), header,
        [&](BackupWriter& side_writer) { return replica.WriteStagedRecords(side_writer); },
        result.staged_count);
  };
  if (Status status = write_backups(); !status.ok()) return MakeError(std::move(status));
  return writer.summary();
}

}  // namespace rpstore::salvage
