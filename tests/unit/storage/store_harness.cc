#include "unit/storage/store_harness.h"

#include <algorithm>

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

namespace rpstore {

std::string MakeNumberedKey(std::uint64_t number) { return fmt::format("key{:08}", number); }

RecordMap ClipRecords(const RecordMap& records, const KeyRange& range) {
  return {records.lower_bound(range.low), records.lower_bound(range.high)};
}

StoreHarness::StoreHarness(const StorageOptions& options, std::uint64_t seed)
    : options_(options), world_(seed), machine_(world_.AddMachine()) {
  spdlog::set_level(spdlog::level::critical);
  machine_.disk().CreateDirectories(kDirectory);
  RP_CHECK(Restart().ok());
}

double StoreHarness::GetCounter(const std::string& name) {
  for (const auto& family : process_->metrics.registry().Collect()) {
    if (family.name == "rpstore_" + name) return family.metric.at(0).counter.value;
  }
  ADD_FAILURE() << "no counter is named " << name;
  return 0;
}

Status StoreHarness::Restart() {
  if (machine_.IsRunning()) machine_.CutPower();
  Runtime& runtime = machine_.StartProcess();
  process_ = &machine_.Own(std::make_unique<Process>());
  process_->engine = StorageEngine::Create(runtime, process_->metrics, options_);
  auto opened = WaitForCallback<Result<OpenedStore>>([&](auto done) {
    engine().OpenStore(
        kDirectory, manifest_, [this](const Status&) { ++corruption_count_; }, done);
  });
  if (!opened) return opened.error();
  process_->opened = std::move(*opened);
  return {};
}

void StoreHarness::CommitCheckpoint(Checkpoint checkpoint) {
  manifest_ = checkpoint.manifest;
  process_->opened.checkpoint = std::move(checkpoint);
}

Status StoreHarness::CreateAndCommitCheckpoint() {
  auto checkpoint =
      WaitForCallback<Result<Checkpoint>>([&](auto done) { store().CreateCheckpoint(done); });
  if (!checkpoint) return checkpoint.error();
  CommitCheckpoint(std::move(*checkpoint));
  return {};
}

RecordMap StoreHarness::PutRecords(std::uint64_t begin, std::uint64_t end, std::uint64_t step,
                                   std::size_t value_bytes) {
  RecordMap records;
  for (std::uint64_t number = begin; number < end; number += step) {
    std::string& value = records[MakeNumberedKey(number)];
    std::generate_n(std::back_inserter(value), value_bytes, std::ref(world_.random()));
    store().Put(MakeNumberedKey(number), value);
  }
  return records;
}

Result<std::optional<std::string>> StoreHarness::GetValue(const std::string& key) {
  using Value = std::optional<std::string>;
  return WaitForCallback<Result<Value>>([&](auto done) {
    store().LoadKey(key, [&, done](const Status& status) {
      if (!status.ok()) return done(MakeError(status));
      const Lookup lookup = store().FindCached(key);
      EXPECT_NE(lookup.state, Lookup::State::kNotCached);
      done(lookup.state == Lookup::State::kFound ? Value(lookup.value) : Value());
    });
  });
}

Result<ReadResult> StoreHarness::ReadOnce(RangeSnapshot& snapshot, const KeyRange& range,
                                          const ReadOptions& options) {
  return WaitForCallback<Result<ReadResult>>(
      [&](auto done) { snapshot.Read(range, options, done); });
}

Result<RecordMap> StoreHarness::ScanSnapshot(RangeSnapshot& snapshot, KeyRange range,
                                             const ReadOptions& options,
                                             CommitTimeMap* commit_times) {
  RecordMap records;
  while (!range.empty()) {
    const auto result = ReadOnce(snapshot, range, options);
    if (!result) return MakeError(result.error());
    const KeyRange& covered = result->covered;
    RP_CHECK(!covered.empty() && range.Covers(covered));
    RP_CHECK(options.reverse ? covered.high == range.high : covered.low == range.low);
    range = options.reverse ? KeyRange{range.low, covered.low} : KeyRange{covered.high, range.high};
    std::string_view previous_key = range.low;
    for (const std::string& key : result->cut_keys) {
      EXPECT_TRUE(std::exchange(previous_key, key) < key && key < range.high);
    }
    const auto decoded = DecodeRuns(result->runs, covered);
    if (!decoded) return MakeError(decoded.error());
    for (const Entry& entry : decoded->entries) {
      EXPECT_TRUE(records.emplace(entry.key, entry.value).second);
      if (commit_times != nullptr) (*commit_times)[std::string(entry.key)] = entry.commit_time;
    }
  }
  return records;
}

Result<RecordMap> StoreHarness::ScanRange(const KeyRange& range) {
  return ScanSnapshot(*store().PinRange(range), range);
}

std::optional<std::string> StoreHarness::FindMedian(const KeyRange& range) {
  return WaitForCallback<std::optional<std::string>>(
      [&](auto done) { store().FindMedian(range, done); });
}

void StoreHarness::SettleCompaction() {
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(CreateAndCommitCheckpoint().ToString(), "ok");
    world_.RunFor(std::chrono::seconds(15));
  }
}

}  // namespace rpstore
