#include "salvage/copy_export.h"

#include "base/error.h"
#include "bucket/state/commands.h"
#include "bucket/state/recovery_commands.h"
#include "bucket/state/state_codec.h"
#include "bucket/state/stored_regions.h"
#include "bucket/state/write_applier.h"
#include "runtime/event_loop.h"
#include "salvage/readable_store.h"

namespace rpstore::salvage {
namespace {

constexpr std::uint64_t kCacheBytes = std::uint64_t{64} << 20;
constexpr std::uint64_t kReadBytes = std::uint64_t{4} << 20;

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
    auto opened = AwaitResult<Result<OpenedStore>>([&](auto done) {
      storage_->OpenStore(
          work_directory, store->manifest, [](const Status& /*cause*/) {}, std::move(done));
    });
    if (!opened) return opened.error();
    state_.store = std::move(opened->store);
    state_.store->SetExpiryCutoff(state_.retention.GetCutoff());
    max_cutoff_ = state_.retention.GetCutoff();
    return Status::Ok();
  }

  Status ApplyEntry(const raft::Entry& entry) {
    bucket::ApplyContext context{loop_, state_};
    if (entry.IsForcedRecovery()) bucket::ApplyForcedRecovery(context);
    if (entry.type != raft::EntryType::kCommand) return Status::Ok();
    if (bucket::IsWriteEntry(entry.payload)) return ApplyWrites(entry.payload);
    wire::BucketCommand command;
    const Result<Slice> payload = bucket::DecodeCommand(entry.payload, command);
    if (!payload) return payload.error();
    // A refused command changes nothing, on every replica.
    std::ignore = bucket::ApplyCommand(context, command, *payload);
    max_cutoff_ = std::max(max_cutoff_, state_.retention.GetCutoff());
    return Status::Ok();
  }

  Status WriteBackup(LogPosition position, BackupWriter& writer) {
    SalvageOrigin origin{state_.group, position, bucket::ListCompleteRegions(state_)};
    if (max_cutoff_ != Timestamp::min()) origin.cutoff = max_cutoff_;
    for (const KeyRegion& region : origin.regions) {
      RP_RETURN_IF_ERROR(WriteRegion(region, writer));
      std::ranges::move(unreadable_keys_.ListCoveredRegions(region),
                        std::back_inserter(origin.unreadable_regions));
    }
    return writer.FinishSalvage(std::move(origin));
  }

 private:
  void OnRecordsChanged(bucket::OwnedBucket& /*bucket*/,
                        const bucket::MutationView& /*mutation*/) override {}
  void OnBlocksStored(const bucket::MutationView& /*mutation*/,
                      std::span<const ListedBlock> /*blocks*/) override {}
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

  Status WriteRegion(const KeyRegion& region, BackupWriter& writer) {
    const std::shared_ptr<RangeSnapshot> snapshot = bucket::PinRegion(state_, region);
    for (KeyRange unread = region.range; !unread.empty();) {
      const auto read = AwaitResult<Result<ReadResult>>(
          [&](auto done) { snapshot->Read(unread, {.max_bytes = kReadBytes}, std::move(done)); });
      if (!read) return read.error();
      const Result<DecodedEntries> decoded = DecodeRuns(read->runs, read->covered);
      if (!decoded) return decoded.error();
      for (const Entry& entry : decoded->entries) {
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
  Timestamp max_cutoff_;
};

}  // namespace

Status ExportCopy(const FoundCopy& copy, const std::string& work_directory, BackupWriter& writer) {
  // Destroying the loop waits for the jobs that write to `work_directory`.
  const auto loop = EventLoop::Create({});
  if (!loop) return loop.error();
  OfflineReplica replica(**loop, copy.group);
  RP_RETURN_IF_ERROR(replica.Open(copy.stored->manifest, copy.state_path, work_directory));
  for (const raft::Entry& entry : copy.stored->raft_state.entries) {
    RP_RETURN_IF_ERROR(replica.ApplyEntry(entry));
  }
  return replica.WriteBackup(copy.stored->GetLastPosition(), writer);
}

}  // namespace rpstore::salvage
