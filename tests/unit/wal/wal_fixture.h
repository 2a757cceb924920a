#pragma once

#include <gtest/gtest.h>

#include <map>
#include <string>
#include <vector>

#include "base/error.h"
#include "simulated_runtime/world.h"
#include "storage/wal/wal.h"

namespace rpstore {

inline constexpr GroupId kFirstGroup{1};
inline constexpr GroupId kSecondGroup{2};
inline constexpr std::uint64_t kTestFileBytes = 8192;

// A WAL with tiny files and its witness, on a simulated machine.
struct WalFixture {
  explicit WalFixture(std::uint64_t seed = 1) : world(seed) { Open(); }

  Status TryOpen() {
    Runtime& runtime = machine.StartProcess();
    witness = &machine.Own(Witness::Open(runtime.file_system(), "/run", NodeId{1}).value());
    const auto inventory = FileInventory::Open(runtime.file_system(), "/data");
    if (!inventory) return inventory.error();
    const WalOptions options{"/data/wal", kTestFileBytes, 2 * kTestFileBytes, 4 * kTestFileBytes,
                             *inventory};
    auto opened = Wal::Open(runtime, metrics, *witness, options, checkpoints, recovery);
    if (!opened) return opened.error();
    wal = &machine.Own(std::move(*opened));
    return Status::Ok();
  }

  void Open() { RP_CHECK(TryOpen().ok()); }

  void CrashAndOpen() {
    machine.Crash();
    Open();
  }

  void Append(GroupId group, const std::string& payload) {
    wal->Append(group, {Slice(payload)}, [this, group] { ++durable_counts[group]; });
  }

  void AppendAndSync(GroupId group, const std::string& payload) {
    Append(group, payload);
    world.RunFor(std::chrono::milliseconds(10));
  }

  void Checkpoint(GroupId group) {
    checkpoints[group] = wal->GetLastSequence();
    wal->Release(group, checkpoints[group]);
  }

  std::vector<std::string> GetRecovered(GroupId group) const {
    std::vector<std::string> payloads;
    for (const Slice& record : recovery.records.at(group)) payloads.emplace_back(record.view());
    return payloads;
  }

  Metrics metrics;
  SimulatedWorld world;
  SimulatedMachine& machine = world.AddMachine();
  std::map<GroupId, WalSequence> checkpoints = {{kFirstGroup, 0}, {kSecondGroup, 0}};
  std::map<GroupId, std::size_t> durable_counts;
  WalRecovery recovery;
  Witness* witness = nullptr;
  Wal* wal = nullptr;
};

}  // namespace rpstore
