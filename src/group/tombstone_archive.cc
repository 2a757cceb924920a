#include "group/tombstone_archive.h"

#include <spdlog/spdlog.h>

#include <tuple>
#include <utility>

#include "base/error.h"
#include "group/wire_position.h"

namespace rpstore::replication {
namespace {

constexpr std::uint32_t kArchiveFormatVersion = 1;
constexpr std::int64_t kRetryDelayTicks = ToTicks(std::chrono::seconds(1));

Status WriteArchiveFile(FileSystem& file_system, FileInventory& inventory, const std::string& path,
                        const std::map<GroupId, LogPosition>& removal_positions) {
  // A file that was moved away would replace the new version when it is put back.
  RP_RETURN_IF_ERROR(inventory.CheckFile(path));
  wire::TombstoneArchiveFile file;
  for (const auto& [group, position] : removal_positions) {
    wire::ArchivedTombstone& tombstone = *file.add_tombstones();
    tombstone.set_group(ToInteger(group));
    EncodePosition(position, *tombstone.mutable_removal_position());
  }
  RP_RETURN_IF_ERROR(
      WriteCheckedFile(file_system, path, kArchiveFormatVersion, file.SerializeAsString()));
  return inventory.Add(path);
}

}  // namespace

Status TombstoneArchive::Load() {
  const auto payload =
      ReadCheckedFile(context_.runtime.file_system(), GetPath(), kArchiveFormatVersion);
  if (!payload && payload.error().code() == StatusCode::kNotFound) return Status::Ok();
  if (!payload && payload.error().code() != StatusCode::kCorruption) return payload.error();
  wire::TombstoneArchiveFile file;
  if (payload && file.ParseFromString(*payload)) {
    for (const wire::ArchivedTombstone& tombstone : file.tombstones()) {
      removal_positions_[GroupId{tombstone.group()}] = DecodePosition(tombstone.removal_position());
    }
  } else {
    spdlog::error("{} is damaged, so the node forgets the replicas that it deleted long ago",
                  GetPath());
    context_.runtime.HitProbe("group.tombstones_damaged");
    context_.CountCorruption();
    // If this fails, the next start reports the file again.
    std::ignore = WriteArchiveFile(context_.runtime.file_system(), *context_.options.inventory,
                                   GetPath(), {});
  }
  return context_.options.inventory->AddRecovered({GetPath()});
}

std::optional<LogPosition> TombstoneArchive::FindRemovalPosition(GroupId group) const {
  const auto found = removal_positions_.find(group);
  return found == removal_positions_.end() ? std::nullopt : std::optional(found->second);
}

void TombstoneArchive::SaveRemovalPosition(GroupId group, LogPosition position) {
  if (context_.tick_count < next_write_tick_ || std::exchange(is_writing_, true)) return;
  std::map<GroupId, LogPosition> positions = removal_positions_;
  positions[group] = position;
  RunOnWorker(
      context_.runtime, WorkClass::kBackground,
      [&file_system = context_.runtime.file_system(), inventory = context_.options.inventory,
       path = GetPath(), positions = std::move(positions)] {
        return WriteArchiveFile(file_system, *inventory, path, positions);
      },
      guard_.Wrap([this, group, position](const Status& status) {
        is_writing_ = false;
        if (status.ok()) {
          removal_positions_[group] = position;
        } else {
          next_write_tick_ = context_.tick_count + kRetryDelayTicks;
        }
      }));
}

}  // namespace rpstore::replication
