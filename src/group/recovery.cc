// | Found on disk                        | Result                                               |
// |--------------------------------------|------------------------------------------------------|
// | A checkpoint and consecutive records | A replica, verified if its witness bit is set        |
// | A checkpoint and a damaged WAL       | An unverified replica with a shorter log             |
// | A checkpoint older than the witness  | An unverified replica                                |
// | A checkpoint with a wrong checksum   | No replica; the files stay until a snapshot arrives  |
// | No checkpoint, and none is listed    | An interrupted first snapshot; the files are removed |
// | A file that cannot be read           | The start fails, and nothing is discarded            |
//
// A replica that has lost entries in these ways records that, see HardState::may_have_lost_entries.
//
// FileInventory::Open has already failed the start if a listed file is missing. While the inventory
// is being rebuilt, anything that a missing file could explain fails the start too.
#include "group/recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/error.h"
#include "base/planted_bug.h"
#include "raft/codec.h"
#include "storage/wal/wal_reader.h"

namespace rpstore::replication {
namespace {

GroupDirectory MakeGroupDirectory(HostContext& context, GroupId group) {
  return {context.runtime, context.options.inventory, context.options.data_directory, group};
}

std::string GetWalDirectory(const HostContext& context) {
  return context.options.data_directory + "/wal";
}

bool MayLackUnlistedFiles(const HostContext& context) {
  return context.options.inventory->IsRebuilding() && !IsBugPlanted("trust_rebuilt_inventory");
}

Status MakeMissingCheckpointStatus(const GroupDirectory& directory) {
  return MakeStatus(StatusCode::kNotFound,
                    "{0} is missing; put it back or, if it is lost or was never written, create "
                    "the empty file {0}, and start the node again",
                    directory.GetCheckpointPath());
}

Status MakeUnprovenLossStatus(const HostContext& context, const std::string& file_description) {
  return MakeStatus(StatusCode::kNotFound,
                    "{} may be missing; put it back or, if no file was moved or left out of a "
                    "copy, {}",
                    file_description, DescribeRebuildConfirmation(context.options.data_directory));
}

Status RemoveInterruptedSnapshot(HostContext& context, const GroupDirectory& directory) {
  if (!MayLackUnlistedFiles(context)) return directory.RemoveUnusedStatesNow("");
  // The files stay until the next start, because CheckWalReferences may still fail this one. It
  // does if a witness of this boot lists the group.
  if (!context.witness->ListVerifiedGroups().empty() ||
      context.options.inventory->is_rebuild_confirmed()) {
    return Status::Ok();
  }
  const Result<bool> has_state = directory.HasStateDirectory();
  if (!has_state) return has_state.error();
  if (!*has_state) return Status::Ok();
  // If only starts have advanced the sequence, the node has never voted or stored an entry.
  const auto wal = ReadWal(context.runtime.file_system(), GetWalDirectory(context), {});
  const bool is_new_node =
      wal && wal->newest_batch && wal->newest_batch->batch.last_sequence % kRestartSequenceGap == 0;
  return is_new_node ? Status::Ok()
                     : MakeUnprovenLossStatus(context, directory.GetCheckpointPath());
}

// Returns kNotFound if a file may be missing although an intact directory would look the same,
// unless the operator has confirmed that no file is moved away.
Status CheckUnprovenLosses(HostContext& context, const RecoveredGroups& groups,
                           const std::string& wal_directory, const WalContents& contents) {
  if (!contents.newest_batch || context.options.inventory->is_rebuild_confirmed()) {
    return Status::Ok();
  }
  // A deleted replica leaves a tombstone, unless earlier releases purged that too.
  for (const GroupId group : contents.logged_groups) {
    if (groups.contains(group)) continue;
    return MakeUnprovenLossStatus(context, MakeGroupDirectory(context, group).GetCheckpointPath());
  }
  // Without its newest file, a log can equal that of a node that stopped earlier.
  if (context.witness->GetSequence() == 0 && !groups.empty()) {
    return MakeUnprovenLossStatus(context, "the newest file of " + wal_directory);
  }
  return Status::Ok();
}

// Returns kNotFound if the WAL or the witness refers to a checkpoint or a record that is absent.
// Modifies nothing.
Status CheckWalReferences(HostContext& context, const RecoveredGroups& groups,
                          const std::string& wal_directory,
                          const std::map<GroupId, WalSequence>& sequences) {
  const auto contents = ReadWal(context.runtime.file_system(), wal_directory, sequences);
  if (!contents) {
    const bool is_new_node = groups.empty() && contents.error().code() == StatusCode::kNotFound;
    return is_new_node ? Status::Ok() : contents.error();
  }
  std::vector<GroupId> referenced_groups = context.witness->ListVerifiedGroups();
  bool lacks_records = !groups.empty();
  if (contents->newest_batch) {
    const WalBatch& batch = contents->newest_batch->batch;
    lacks_records = batch.last_sequence < context.witness->GetSequence();
    for (const WalLink& tail : batch.group_tails) referenced_groups.push_back(tail.group);
  }
  for (const GroupId group : referenced_groups) {
    if (groups.contains(group)) continue;
    return MakeMissingCheckpointStatus(MakeGroupDirectory(context, group));
  }
  for (const auto& [group, chain] : contents->chains) lacks_records |= chain.damaged;
  const bool is_loss_confirmed = std::ranges::any_of(
      contents->files, [](const WalFile& file) { return file.id == 0 && file.size_bytes == 0; });
  if (is_loss_confirmed) return Status::Ok();
  if (!lacks_records) return CheckUnprovenLosses(context, groups, wal_directory, *contents);
  return MakeStatus(StatusCode::kNotFound,
                    "a file of {0} is missing or damaged; put it back or, if it is lost, create "
                    "the empty file {0}/0000000000000000.wal, and start the node again",
                    wal_directory);
}

// Compatibility with 0.6.0: converts the copies that it retained. One that cannot be converted
// stays where it is, and `rpstore salvage` reads it there.
void ConvertRetainedCheckpoints(HostContext& context, GroupId group,
                                const GroupDirectory& directory) {
  FileSystem& file_system = context.runtime.file_system();
  const std::string group_path = GetGroupPath(context.options.data_directory, group);
  for (const std::string& path :
       ListRetainedCheckpoints(file_system, group_path).value_or(std::vector<std::string>())) {
    Result<StoredReplica> stored = ReadStoredReplica(file_system, path, OpenMode::kReadOnly);
    if (!stored) continue;
    const Status status = context.retained_copies.AddCopyNow(
        {.copy = {.group = group,
                  .position = stored->GetLastPosition(),
                  .ranges = {KeyRange::All()}},
         .stored = *stored,
         .state_path = directory.GetStatePath(stored->state_directory)});
    // The removal must be durable before that of the state directory.
    if (status.ok() && file_system.Remove(path).ok()) {
      std::ignore = file_system.SyncDirectory(group_path);
    }
  }
}

Status ReadCheckpoints(HostContext& context, RecoveredGroups& groups) {
  const auto ids =
      GroupDirectory::ListGroups(context.runtime.file_system(), context.options.data_directory);
  if (!ids) return ids.error();
  std::vector<std::string> checkpoint_paths;
  for (const GroupId group : *ids) {
    const GroupDirectory directory = MakeGroupDirectory(context, group);
    Result<StoredReplica> stored = directory.ReadCheckpoint();
    if (stored) {
      ConvertRetainedCheckpoints(context, group, directory);
      RP_RETURN_IF_ERROR(directory.RemoveUnusedStatesNow(stored->state_directory));
      groups[group] = std::move(*stored);
    } else if (stored.error().code() == StatusCode::kNotFound) {
      RP_RETURN_IF_ERROR(RemoveInterruptedSnapshot(context, directory));
      continue;
    } else if (stored.error().code() == StatusCode::kCorruption ||
               IsBugPlanted("discard_unreadable_checkpoint")) {
      spdlog::error("group {:016x} will be rebuilt from a peer: {}", ToInteger(group),
                    stored.error().ToString());
      context.runtime.HitProbe("group.checkpoint_damaged");
      context.CountCorruption();
      groups[group] = std::nullopt;
    } else {
      return stored.error();
    }
    checkpoint_paths.push_back(directory.GetCheckpointPath());
  }
  return context.options.inventory->AddRecovered(checkpoint_paths);
}

Status OpenWal(HostContext& context, const RecoveredGroups& groups, WalRecovery& recovery) {
  std::map<GroupId, WalSequence> sequences;
  for (const auto& [group, stored] : groups) {
    if (stored && !stored->IsTombstone()) sequences[group] = stored->wal_sequence;
  }
  const GroupLimits& limits = context.options.limits;
  WalOptions options{.directory = GetWalDirectory(context),
                     .initial_file_bytes = limits.initial_wal_file_bytes,
                     .pressure_bytes = limits.max_wal_bytes,
                     .inventory = context.options.inventory,
                     .loss_record = raft::EncodeLogWrite({.marks_possible_loss = true}).front()};
  options.max_file_bytes = std::max(options.initial_file_bytes,
                                    std::min(options.max_file_bytes, limits.max_wal_bytes / 8));
  if (MayLackUnlistedFiles(context)) {
    RP_RETURN_IF_ERROR(CheckWalReferences(context, groups, options.directory, sequences));
  }
  auto wal = Wal::Open(context.runtime, context.metrics.registry, *context.witness, options,
                       sequences, recovery);
  if (!wal) return wal.error();
  context.wal = std::move(*wal);
  return Status::Ok();
}

Status RecoverInto(HostContext& context, RecoveredGroups& groups) {
  auto witness = Witness::Open(context.runtime.file_system(), context.options.runtime_directory,
                               context.self());
  if (!witness) return witness.error();
  context.witness = std::move(*witness);
  RP_RETURN_IF_ERROR(ReadCheckpoints(context, groups));
  WalRecovery recovery;
  RP_RETURN_IF_ERROR(OpenWal(context, groups, recovery));
  context.recovered_wal_sequence = recovery.newest_sequence;
  if (recovery.damaged) context.CountCorruption();
  for (auto& [group, stored] : groups) {
    if (!stored || stored->IsTombstone()) continue;
    const bool is_old_copy = stored->wal_sequence < context.witness->GetCheckpointSequence(group);
    if (is_old_copy) {
      spdlog::error(
          "the checkpoint of group {:016x} is an old copy; its peers will repair the replica",
          ToInteger(group));
      context.runtime.HitProbe("group.old_checkpoint_detected");
    }
    const Status status = ReplayRecords(recovery.records[group], stored->raft_state);
    if (!status.ok()) {
      spdlog::error("group {:016x} lost the end of its log: {}", ToInteger(group),
                    status.ToString());
      context.runtime.HitProbe("group.log_damaged");
      context.CountCorruption();
    }
    if (status.ok() && !is_old_copy) continue;
    context.witness->SetVerified(group, false);
    stored->raft_state.hard_state.may_have_lost_entries = true;
    // The unusable records must not hide later ones from the next recovery.
    stored->wal_sequence = context.wal->GetLastSequence();
    Status written = MakeGroupDirectory(context, group).WriteCheckpointNow(*stored);
    stored->is_unwritten = written.code() == StatusCode::kDiskFull;
    if (!written.ok() && !stored->is_unwritten) return written;
  }
  return Status::Ok();
}

}  // namespace

Status ReplayRecords(const std::vector<Slice>& records, raft::DurableState& state) {
  for (const Slice& record : records) {
    Result<raft::LogWrite> write = raft::DecodeLogWrite(record.view());
    if (!write) return write.error();
    RP_RETURN_IF_ERROR(state.Replay(std::move(*write)));
  }
  return Status::Ok();
}

Result<RecoveredGroups> RecoverGroups(HostContext& context) {
  RecoveredGroups groups;
  if (Status status = RecoverInto(context, groups); !status.ok()) return MakeError(status);
  return groups;
}

}  // namespace rpstore::replication
