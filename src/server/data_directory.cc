#include "server/data_directory.h"

#include <absl/algorithm/container.h>
#include <absl/strings/numbers.h>

#include <array>

#include "base/error.h"

namespace rpstore {
namespace {

// Both versions hold the node id in hexadecimal. The second also states that the directory has an
// inventory, and keeps out the releases that would not maintain it.
constexpr std::uint32_t kVersionWithoutInventory = 1;
constexpr std::uint32_t kVersionWithInventory = 2;
constexpr std::array<std::string_view, 2> kStateFileNames = {"membership", "init_ballot"};
constexpr Duration kCheckPeriod = std::chrono::seconds(1);

// An empty directory gets a new id, so a node that lost its disk is never taken for its old self.
Status CheckHasNoNodeData(FileSystem& file_system, const std::string& directory) {
  const auto names = file_system.ListDirectory(directory);
  if (!names) return names.error();
  for (const std::string& name : *names) {
    if (name != "wal" && name != "groups" && !absl::c_linear_search(kStateFileNames, name))
      continue;
    return MakeStatus(StatusCode::kNotFound,
                      "{0}/identity is missing although {0}/{1} exists; put it back, or move the "
                      "directory away to start as a new node",
                      directory, name);
  }
  return Status::Ok();
}

// Detects what can be detected without an inventory: a node creates groups/, then a WAL file, and
// then its first replica.
Status CheckLayout(FileSystem& file_system, const std::string& directory) {
  const auto groups = file_system.ListDirectory(directory + "/groups");
  const auto wal_files = file_system.ListDirectory(directory + "/wal");
  if (!groups) return wal_files ? groups.error() : Status::Ok();
  if (groups->empty()) return Status::Ok();
  if (!wal_files) return wal_files.error();
  if (absl::c_any_of(*wal_files, [](const std::string& name) { return name.ends_with(".wal"); })) {
    return Status::Ok();
  }
  return MakeStatus(StatusCode::kNotFound, "the files of {}/wal are missing", directory);
}

}  // namespace

Status DataDirectory::Open() {
  FileSystem& file_system = runtime_.file_system();
  RP_RETURN_IF_ERROR(file_system.CreateDirectories(path_));
  auto lock = file_system.LockFile(path_ + "/lock");
  if (!lock) return lock.error().AddContext("cannot lock the data directory");
  lock_ = std::move(*lock);
  auto inventory = FileInventory::Open(file_system, path_);
  if (!inventory) return inventory.error();
  inventory_ = std::move(*inventory);
  return LoadOrCreateIdentity();
}

// A new directory passes through the first version, so one migration completes both.
Status DataDirectory::LoadOrCreateIdentity() {
  FileSystem& file_system = runtime_.file_system();
  Result<std::string> stored = ReadCheckedFile(file_system, identity_path_, kVersionWithInventory);
  const bool requires_inventory = stored.has_value();
  if (!stored && stored.error().code() == StatusCode::kInvalidArgument) {
    auto previous = ReadCheckedFile(file_system, identity_path_, kVersionWithoutInventory);
    if (previous || previous.error().code() != StatusCode::kInvalidArgument) stored = previous;
  }
  if (stored) {
    std::uint64_t id = 0;
    if (!absl::SimpleHexAtoi(*stored, &id)) {
      return MakeStatus(StatusCode::kCorruption, "{} holds no node id", identity_path_);
    }
    node_id_ = NodeId{id};
    if (requires_inventory) return inventory_->CheckStored();
    RP_RETURN_IF_ERROR(CheckLayout(file_system, path_));
  } else {
    if (stored.error().code() != StatusCode::kNotFound) return stored.error();
    RP_RETURN_IF_ERROR(CheckHasNoNodeData(file_system, path_));
    node_id_ = NodeId{runtime_.random()() | 1};
    RP_RETURN_IF_ERROR(WriteIdentity(kVersionWithoutInventory));
  }
  // A process crash may have left the name of the identity file unsynced.
  RP_RETURN_IF_ERROR(file_system.SyncDirectory(path_));
  RP_RETURN_IF_ERROR(inventory_->Add(identity_path_));
  return WriteIdentity(kVersionWithInventory);
}

Status DataDirectory::WriteIdentity(std::uint32_t format_version) {
  return WriteCheckedFile(runtime_.file_system(), identity_path_, format_version,
                          fmt::format("{:016x}", ToInteger(node_id_)));
}

Status DataDirectory::StartMonitoring() {
  const auto names = runtime_.file_system().ListDirectory(path_);
  if (!names) return names.error();
  std::vector<std::string> paths = {identity_path_};
  for (const std::string& name : *names) {
    if (absl::c_linear_search(kStateFileNames, name)) paths.push_back(path_ + "/" + name);
  }
  check_timer_ = runtime_.ScheduleRepeating(kCheckPeriod, [this] { StartCheck(); });
  RP_RETURN_IF_ERROR(runtime_.file_system().SyncDirectory(path_));
  return inventory_->AddRecovered(paths);
}

void DataDirectory::StartCheck() {
  if (std::exchange(is_checking_, true)) return;
  RunOnWorker(
      runtime_, WorkClass::kBackground,
      [inventory = inventory_] { return inventory->CheckAllFiles(); },
      guard_.Wrap([this](const Status& status) {
        is_checking_ = false;
        if (status.code() == StatusCode::kNotFound) runtime_.StopProcess(status);
      }));
}

}  // namespace rpstore
