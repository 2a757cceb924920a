#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "simulated_runtime/world.h"
#include "storage/record_store.h"

namespace rpstore {

using RecordMap = std::map<std::string, std::string>;
using CommitTimeMap = std::map<std::string, CommitTime>;

// Returns a key that sorts by `number`.
std::string MakeNumberedKey(std::uint64_t number);
RecordMap ClipRecords(const RecordMap& records, const KeyRange& range);

// One record store on a simulated machine, with blocking forms of its asynchronous calls.
class StoreHarness {
 public:
  static constexpr const char* kDirectory = "/data/store";

  explicit StoreHarness(const StorageOptions& options = {}, std::uint64_t seed = 1);

  SimulatedWorld& world() { return world_; }
  SimulatedMachine& machine() { return machine_; }
  StorageEngine& engine() { return *process_->engine; }
  RecordStore& store() { return *process_->opened.store; }
  double GetCounter(const std::string& name);
  int corruption_count() const { return corruption_count_; }
  std::string& manifest() { return manifest_; }

  // Cuts the power, if it is still on, and opens the last committed checkpoint in a new process.
  Status Restart();
  // Makes `checkpoint` the one that Restart opens, and releases the previous one.
  void CommitCheckpoint(Checkpoint checkpoint);
  Status CreateAndCommitCheckpoint();

  // Puts incompressible values under the numbered keys begin, begin + step, ... below `end`.
  RecordMap PutRecords(std::uint64_t begin, std::uint64_t end, std::uint64_t step = 1,
                       std::size_t value_bytes = 100);
  Result<std::optional<std::string>> GetValue(const std::string& key);
  Result<ReadResult> ReadOnce(RangeSnapshot& snapshot, const KeyRange& range,
                              const ReadOptions& options);
  // Reads until `range` is covered, and checks the contract of every result. Adds the records'
  // commit times to `commit_times`, unless it is null.
  Result<RecordMap> ScanSnapshot(RangeSnapshot& snapshot, KeyRange range,
                                 const ReadOptions& options = {},
                                 CommitTimeMap* commit_times = nullptr);
  Result<RecordMap> ScanRange(const KeyRange& range = KeyRange::All());
  std::optional<std::string> FindMedian(const KeyRange& range);
  // Runs until compaction is done and only the files of a new checkpoint remain.
  void SettleCompaction();

 private:
  struct Process {
    Metrics metrics;
    std::unique_ptr<StorageEngine> engine;
    OpenedStore opened;
  };

  // Calls `start` with a callback, and returns the value that the callback receives.
  template <typename Value, typename Start>
  Value WaitForCallback(Start start) {
    std::optional<Value> result;
    start([&](Value value) { result.emplace(std::move(value)); });
    RP_CHECK(result.has_value() || world_.RunUntil([&] { return result.has_value(); }));
    return std::move(*result);
  }

  const StorageOptions options_;
  SimulatedWorld world_;
  SimulatedMachine& machine_;
  Process* process_ = nullptr;
  std::string manifest_;
  int corruption_count_ = 0;
};

}  // namespace rpstore
