// What the commands backup, restore and list-backups do with a backup chain.
#pragma once

#include <memory>
#include <string>

#include "transfer/chain/chain_backup.h"
#include "transfer/chain/point_restore.h"

namespace rpstore {

struct BackupTarget {
  std::unique_ptr<ObjectStore> store;
  bool has_chain = false;  // It is in S3 or Catalog::IsChain. Otherwise it may hold a plain backup.
};

// Opens a directory or an s3:// URL.
Result<BackupTarget> OpenBackupTarget(const std::string& target);

Status RunChainBackup(Client& client, ObjectStore& store, chain::RunOptions options);

struct PointRestoreArguments {
  chain::Selection selection;
  std::optional<Timestamp> as_of;
  chain::PointRestoreOptions options;
  bool verify_only = false;
};

// Restores a point and prints what changed.
Status RunPointRestore(Client& client, ObjectStore& store, const PointRestoreArguments& arguments);

}  // namespace rpstore
