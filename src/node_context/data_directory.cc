#include "node_context/data_directory.h"

#include <absl/algorithm/container.h>
#include <absl/strings/numbers.h>

#include <array>

#include "base/error.h"
#include "base/planted_bug.h"

namespace rpstore {
namespace {

// All versions hold the node id in hexadecimal. The second also states that the directory has an
// inventory, and keeps out the releases that would not maintain it. The third only keeps them out,
// while a full disk delays the migration. The fourth is like the second, but also keeps out 0.5.0,
// which would lose the records of newer checkpoints. The later ones are like the fourth, but each
// keeps out the releases that do not know it.
constexpr std::uint32_t kVersionWithoutInventory = 1;
constexpr std::uint32_t kVersionWithInventory = 2;
constexpr std::uint32_t kVersionAwaitingInventory = 3;
constexpr std::uint32_t kReversibleVersion = 4;
// What kReversibleVersion and each later version stand for.
constexpr std::array<UpgradeState, 6> kUpgradeStates = {{
    {ClusterVersion::kRelease06, ClusterVersion::kRelease06},
    {ClusterVersion::kRelease07, ClusterVersion::kRelease06},
    {ClusterVersion::kRelease07, ClusterVersion::kRelease07},
    {ClusterVersion::kRelease08, ClusterVersion::kRelease06},
    {ClusterVersion::kRelease08, ClusterVersion::kRelease07},
    {ClusterVersion::kRelease08, ClusterVersion::kRelease08},
}};
constexpr std::uint32_t kLatestVersion = kReversibleVersion + kUpgradeStates.size() - 1;
constexpr std::array<std::string_view, 2> kStateFileNames = {"membership", "init_ballot"};
constexpr Duration kCheckPeriod = std::chrono::seconds(1);

// Returns kNotFound, naming the absent `missing_name`, if `directory` holds any data of a node.
Status CheckHasNoNodeData(FileSystem& file_system, const std::string& directory,
                          std::string_view missing_name) {
  const auto names = file_system.ListDirectory(directory);
  if (!names) return names.error();
  for (const std::string& name : *names) {
    if (name != "wal" && name != "groups" && !name.starts_with("thread-") &&
        !absl::c_linear_search(kStateFileNames, name)) {
      continue;
    }
    return MakeStatus(StatusCode::kNotFound,
                      "{0}/{2} is missing although {0}/{1} exists; put it back, or move the "
                      "directory away to start as a new node",
                      directory, name, missing_name);
  }
  return Status::Ok();
}

std::string EncodeIdentity(NodeId node) { return fmt::format("{:016x}", ToInteger(node)); }

Status FinishMigration(FileSystem& file_system, FileInventory& inventory,
                       const std::string& identity_path, NodeId node, const UpgradeState& state) {
  RP_RETURN_IF_ERROR(inventory.FinishRebuild());
  const auto index = absl::c_find(kUpgradeStates, state) - kUpgradeStates.begin();
  return WriteCheckedFile(file_system, identity_path, kReversibleVersion + index,
                          EncodeIdentity(node));
}

}  // namespace

Status DataDirectory::Open(bool confirms_rebuild) {
  FileSystem& file_system = runtime_.file_system();
  RP_RETURN_IF_ERROR(file_system.CreateDirectories(path_));
  auto lock = file_system.LockDirectory(path_).and_then([&](std::shared_ptr<File> directory_lock) {
    directory_lock_ = std::move(directory_lock);
    return file_system.LockFile(path_ + "/lock");
  });
  if (!lock) return lock.error().AddContext("cannot lock the data directory");
  file_lock_ = std::move(*lock);
  // Read-only, because an operator usually creates the file as root.
  const std::string confirmation_path = fmt::format("{}/{}", path_, kRebuildConfirmationName);
  is_rebuild_confirmed_ =
      confirms_rebuild || file_system.OpenFile(confirmation_path, OpenMode::kReadOnly).has_value();
  return LoadOrCreateIdentity();
}

Status DataDirectory::LoadOrCreateIdentity() {
  FileSystem& file_system = runtime_.file_system();
  Result<std::string> stored = ReadCheckedFile(file_system, identity_path_, kLatestVersion);
  std::uint32_t stored_version = kLatestVersion;
  for (std::uint32_t version = kLatestVersion - 1; version >= kVersionWithoutInventory; --version) {
    if (stored || stored.error().code() != StatusCode::kInvalidArgument) break;
    auto other = ReadCheckedFile(file_system, identity_path_, version);
    if (other || other.error().code() != StatusCode::kInvalidArgument) stored = other;
    stored_version = version;
  }
  if (!stored) {
    return stored.error().code() == StatusCode::kNotFound ? CreateIdentity() : stored.error();
  }
  std::uint64_t id = 0;
  if (!absl::SimpleHexAtoi(*stored, &id)) {
    return MakeStatus(StatusCode::kCorruption, "{} holds no node id", identity_path_);
  }
  node_id_ = NodeId{id};
  has_earlier_identity_ = stored_version < kReversibleVersion;
  if (!has_earlier_identity_) {
    upgrade_state_ = requested_state_ = kUpgradeStates.at(stored_version - kReversibleVersion);
  }
  const bool requires_inventory = !has_earlier_identity_ || stored_version == kVersionWithInventory;
  return requires_inventory ? LoadInventory() : StartInventoryRebuild();
}

// An empty directory gets a new id, so a node that lost its disk is never taken for its old self.
// It passes through the first version, so the migration completes an interrupted creation.
Status DataDirectory::CreateIdentity() {
  RP_RETURN_IF_ERROR(CheckHasNoNodeData(runtime_.file_system(), path_, "identity"));
  node_id_ = NodeId{runtime_.random()() | 1};
  is_new_ = true;
  RP_RETURN_IF_ERROR(WriteIdentity(kVersionWithoutInventory));
  inventory_ = std::make_shared<FileInventory>(runtime_.file_system(), path_);
  RP_RETURN_IF_ERROR(inventory_->Add(identity_path_));
  return WriteIdentity(kReversibleVersion);
}

Status DataDirectory::LoadInventory() {
  auto inventory = FileInventory::Open(runtime_.file_system(), path_);
  if (inventory) {
    inventory_ = std::move(*inventory);
    return inventory_->CheckStored();
  }
  if (inventory.error().code() != StatusCode::kCorruption) return inventory.error();
  // Some missing files, such as the newest of the WAL, leave no trace in the others.
  if (is_rebuild_confirmed_ || IsBugPlanted("trust_rebuilt_inventory")) {
    return StartInventoryRebuild();
  }
  return MakeStatus(StatusCode::kCorruption,
                    "{}/inventory is damaged, so a missing file could go unnoticed; put back any "
                    "file that was moved, then {}",
                    path_, DescribeRebuildConfirmation(path_));
}

// A node creates groups/ before its other data. RecoverGroups checks the files below it.
Status DataDirectory::StartInventoryRebuild() {
  inventory_ = FileInventory::StartRebuild(runtime_.file_system(), path_, is_rebuild_confirmed_);
  const auto groups = runtime_.file_system().ListDirectory(path_ + "/groups");
  if (groups) return Status::Ok();
  if (groups.error().code() != StatusCode::kNotFound) return groups.error();
  RP_RETURN_IF_ERROR(CheckHasNoNodeData(runtime_.file_system(), path_, "groups"));
  return runtime_.file_system().CreateDirectories(path_ + "/groups");
}

Status DataDirectory::WriteIdentity(std::uint32_t format_version) {
  return WriteCheckedFile(runtime_.file_system(), identity_path_, format_version,
                          EncodeIdentity(node_id_));
}

Status DataDirectory::StartMonitoring() {
  const auto names = runtime_.file_system().ListDirectory(path_);
  if (!names) return names.error();
  std::vector<std::string> paths = {identity_path_};
  for (const std::string& name : *names) {
    const std::string path = path_ + "/" + name;
    if (absl::c_linear_search(kStateFileNames, name)) paths.push_back(path);
    // A confirmation must not apply to later damage.
    if (name == kRebuildConfirmationName) RP_RETURN_IF_ERROR(runtime_.file_system().Remove(path));
  }
  check_timer_ = runtime_.ScheduleRepeating(kCheckPeriod, [this] { StartCheck(); });
  RP_RETURN_IF_ERROR(runtime_.file_system().SyncDirectory(path_));
  RP_RETURN_IF_ERROR(inventory_->AddRecovered(paths));
  const bool is_rebuilding = inventory_->IsRebuilding();
  if (!is_rebuilding && !has_earlier_identity_) return Status::Ok();
  if (is_rebuilding) runtime_.HitProbe("server.inventory_rebuilt");
  Status status = FinishMigration(runtime_.file_system(), *inventory_, identity_path_, node_id_,
                                  upgrade_state_);
  if (status.code() != StatusCode::kDiskFull) return status;
  is_migration_pending_ = true;
  // The versions below would undo an upgrade stage.
  if (upgrade_state_ != UpgradeState{}) return Status::Ok();
  status = OverwriteCheckedFile(runtime_.file_system(), identity_path_,
                                is_rebuilding ? kVersionAwaitingInventory : kReversibleVersion,
                                EncodeIdentity(node_id_));
  // A disk that refuses an overwrite stores no file in a newer format either.
  return status.code() == StatusCode::kDiskFull ? Status::Ok() : status;
}

Status DataDirectory::AddLoopDirectory(const std::string& path) {
  return inventory_->AddRecovered({path + "/identity"});
}

void DataDirectory::RaiseUpgradeStage(ClusterVersion version, UpgradeStage stage) {
  if (stage <= requested_state_.GetStage(version)) return;
  requested_state_.RaiseStage(version, stage);
  StartCheck();
}

// Checks never overlap, so neither do the writes of the identity.
void DataDirectory::StartCheck() {
  if (std::exchange(is_checking_, true)) return;
  RunOnWorker(
      runtime_, WorkClass::kBackground,
      [&file_system = runtime_.file_system(), inventory = inventory_, path = identity_path_,
       node = node_id_, state = requested_state_,
       needs_write = is_migration_pending_ || requested_state_ != upgrade_state_] {
        const Status status = inventory->CheckAllFiles();
        return status.ok() && needs_write
                   ? FinishMigration(file_system, *inventory, path, node, state)
                   : status;
      },
      guard_.Wrap(
          [this, state = requested_state_](const Status& status) { FinishCheck(status, state); }));
}

void DataDirectory::FinishCheck(const Status& status, const UpgradeState& state) {
  is_checking_ = false;
  is_migration_pending_ &= !status.ok();
  if (status.code() == StatusCode::kNotFound) return runtime_.StopProcess(status);
  if (state != upgrade_state_) upgrade_status_ = status;
  if (!status.ok()) return;
  if (std::exchange(upgrade_state_, state) != state) {
    runtime_.HitProbe(state.published < state.required ? "upgrade.preparation_saved"
                                                       : "upgrade.finalization_saved");
  }
  if (requested_state_ != state) StartCheck();
}

}  // namespace rpstore
