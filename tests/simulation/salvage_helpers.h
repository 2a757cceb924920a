#pragma once

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <map>
#include <string>

#include "salvage/salvage.h"
#include "simulation/harness/sim_cluster.h"
#include "support/local_resources.h"
#include "transfer/salvage_merge.h"

namespace rpstore {

using RecordMap = std::map<std::string, std::string>;

// Runs the real `rpstore salvage` on the files of a simulated machine, as if it were stopped.
class SalvagedDisk {
 public:
  explicit SalvagedDisk(const SimulatedDisk& disk) {
    for (const auto& [path, inode] : disk.CopyImage()) {
      if (!inode) {
        std::filesystem::create_directories(directory_.path() + path);
      } else {
        std::ofstream(directory_.path() + path, std::ios::binary) << inode->Read(0, inode->size());
      }
    }
    const Status status = SalvageDirectory(
        {.data_directory = directory_.path() + "/data",
         .output_directory = directory_.path() + "/output",
         .report_copy = [this](const SalvagedCopy& copy) { copies_.push_back(copy); }});
    EXPECT_EQ(status.ToString(), "ok");
  }

  const std::vector<SalvagedCopy>& copies() const { return copies_; }

  // Returns the one copy that has a range and `name_part` in its name, such as "-live" or "-base-".
  const SalvagedCopy& GetCopy(std::string_view name_part) const {
    std::vector<const SalvagedCopy*> matches;
    for (const SalvagedCopy& copy : copies_) {
      const bool is_empty = copy.summary && copy.summary->salvage_origin->regions.empty();
      if (!is_empty && copy.name.find(name_part) != std::string::npos) matches.push_back(&copy);
    }
    EXPECT_EQ(matches.size(), 1) << name_part;
    return *matches.at(0);
  }

  VerifiedBackup GetBackup(std::string_view name_part) const {
    const std::string path = directory_.path() + "/output/" + GetCopy(name_part).name;
    return {path, VerifyBackup(path).value()};
  }

  RecordMap ReadRecords(std::string_view name_part) const {
    const VerifiedBackup backup = GetBackup(name_part);
    BackupReader reader(backup.directory, 0, backup.summary.part_count, KeyRange::All());
    RecordMap records;
    while (const Entry* entry = reader.ReadRecord().value()) {
      records.emplace(entry->key, entry->value);
    }
    return records;
  }

  // Returns the records of all copies.
  RecordMap ReadAllRecords() const {
    RecordMap records;
    for (const SalvagedCopy& copy : copies_) {
      if (!copy.summary.value().salvage_origin->regions.empty())
        records.merge(ReadRecords(copy.name));
    }
    return records;
  }

 private:
  TemporaryDirectory directory_;
  std::vector<SalvagedCopy> copies_;
};

// Does what `rpstore restore` does, which needs a real client.
inline void RestoreRecords(SimClient& client, const RecordMap& records) {
  for (const auto& [key, value] : records) {
    const Status status = client.Insert(key, value);
    EXPECT_TRUE(status.ok() || status.code() == StatusCode::kAlreadyExists) << status.ToString();
  }
}

// Likewise for `rpstore restore --base --overwrite`.
inline void MergeRecords(SimClient& client, const VerifiedBackup& salvaged,
                         const VerifiedBackup& base) {
  const auto apply_change = [&client](const SalvagedChange& change) {
    if (!change.has_base || change.may_have_expired || change.has_diverged_base)
      return Status::Ok();
    const Result<std::string> live = client.Get(change.key);
    if (!live && live.error().code() != StatusCode::kNotFound) return live.error();
    if ((live ? std::optional(*live) : std::nullopt) != change.base_value) return Status::Ok();
    return change.salvaged_value ? client.Put(change.key, *change.salvaged_value)
                                 : client.Erase(change.key);
  };
  EXPECT_EQ(ListSalvagedChanges(salvaged, base, KeyRange::All(), apply_change).ToString(), "ok");
}

}  // namespace rpstore
