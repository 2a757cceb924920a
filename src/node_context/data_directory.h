#pragma once

#include <memory>
#include <string>

#include "base/ids.h"
#include "base/upgrade.h"
#include "runtime/file_inventory.h"
#include "runtime/runtime.h"

namespace rpstore {

// The lock, the node id, the upgrade stage and the file inventory of a data directory. While the
// object exists, the process stops if a listed file disappears. Confined to one event loop.
class DataDirectory {
 public:
  DataDirectory(Runtime& runtime, std::string path) : runtime_(runtime), path_(std::move(path)) {}

  // Locks the directory, and initializes it if it is empty. If a file is missing or unreadable, it
  // fails and modifies no data. `confirms_rebuild` equals the file kRebuildConfirmationName.
  // Blocks.
  Status Open(bool confirms_rebuild);
  // Lists the top-level files that the node's layers created, and starts the periodic check.
  // Blocks.
  Status StartMonitoring();
  // Lists the identity of the initialized data directory `path`, which is inside this one. Blocks.
  Status AddLoopDirectory(const std::string& path);
  // Saves UpgradeState::RaiseStage in the background. Retries after errors.
  void RaiseUpgradeStage(ClusterVersion version, UpgradeStage stage);

  const UpgradeState& upgrade_state() const { return upgrade_state_; }  // The saved one.
  // The error of the last attempt to save a later stage, or ok.
  const Status& upgrade_status() const { return upgrade_status_; }
  // Whether a full disk has kept the inventory or the identity from being written since the start.
  bool is_migration_pending() const { return is_migration_pending_; }
  // Whether Open has created the node id.
  bool is_new() const { return is_new_; }
  NodeId node_id() const { return node_id_; }
  const std::shared_ptr<FileInventory>& inventory() const { return inventory_; }

 private:
  Status LoadOrCreateIdentity();
  Status CreateIdentity();
  Status LoadInventory();
  Status StartInventoryRebuild();
  Status WriteIdentity(std::uint32_t format_version);
  void StartCheck();
  void FinishCheck(const Status& status, const UpgradeState& state);

  Runtime& runtime_;
  const std::string path_;
  const std::string identity_path_ = path_ + "/identity";
  std::shared_ptr<File> directory_lock_;
  std::shared_ptr<File> file_lock_;  // Releases up to 0.5.0 take only this one.
  std::shared_ptr<FileInventory> inventory_;
  NodeId node_id_{};
  UpgradeState upgrade_state_;
  UpgradeState requested_state_;
  Status upgrade_status_;
  std::unique_ptr<Timer> check_timer_;
  bool has_earlier_identity_ = false;  // Its format version, as Open found it.
  bool is_rebuild_confirmed_ = false;
  bool is_new_ = false;
  bool is_checking_ = false;
  bool is_migration_pending_ = false;  // Each check retries it.
  CallbackGuard guard_;
};

}  // namespace rpstore
