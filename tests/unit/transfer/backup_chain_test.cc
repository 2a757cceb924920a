// Backup chains against a model of a cluster, and the parsing of S3's options and replies.

#include <gmock/gmock.h>

#include <map>
#include <random>

#include "base/shard_filter.h"
#include "support/known_bug.h"
#include "support/memory_object_store.h"
#include "transfer/chain/chain_backup.h"
#include "transfer/chain/point_restore.h"
#include "transfer/chain/run_reader.h"
#include "transfer/store/s3_options.h"
#include "transfer/store/s3_reply.h"

namespace rpstore::chain {
namespace {

using RecordMap = std::map<std::string, std::string>;
using testing::HasSubstr;

constexpr int kModelKeyCount = 120;

std::string MakeModelKey(int index) { return fmt::format("R{:02}/{}", index / 10, index % 10); }

// A cluster whose cursors are indexes of its earlier states.
class ChainModel {
 public:
  ChainModel(std::uint64_t seed, std::uint32_t shard_count)
      : random_(seed), shard_count_(shard_count) {}

  int Draw(int count) { return static_cast<int>(random_() % count); }

  KeyRange DrawRange() {
    const int low = Draw(kModelKeyCount);
    return {Draw(8) == 0 ? "" : MakeModelKey(low),
            Draw(8) == 0 ? GetEndKey() : MakeModelKey(low + 1 + Draw(30))};
  }

  void ChangeRecords() {
    for (int count = Draw(40); count > 0; --count) {
      const std::string key = MakeModelKey(Draw(kModelKeyCount));
      if (Draw(12) > 0) {
        live_[key] = fmt::format("v{}", random_());
        continue;
      }
      const KeyRange range = DrawRange();
      std::erase_if(live_, [&](const auto& record) { return range.Contains(record.first); });
      if (Draw(3) > 0) erasures_.push_back(range);  // Otherwise the records were lost.
    }
  }

  // `interrupt` runs in the middle of the window.
  Result<RunSummary> BackUp(
      std::uint32_t shard_index, bool is_incremental,
      const std::function<void()>& interrupt = [] {}) {
    const RunSource source{cluster_id,
                           [&](const ChangeOptions& options, const auto& consume) {
                             return ReadWindow(options, consume, interrupt);
                           },
                           [this] { return GetTime(); }};
    return AddRun(store, source,
                  {{shard_index, shard_count_}, is_incremental, 1 + random_() % 600});
  }

  Timestamp GetTime() { return Timestamp(std::chrono::seconds(++clock_seconds_)); }

  // Compares each run of `point` with the state that its window left.
  void CheckPoint(const Catalog& catalog, const Point& point) {
    ASSERT_EQ(point.runs.size(), shard_count_);
    const KeyRange range = Draw(2) == 0 ? KeyRange::All() : DrawRange();
    for (const auto& [index, name] : point.runs) {
      ASSERT_EQ(name.shard.index, index);
      const Lineage lineage = catalog.ReadLineage(name).value();
      const RecordMap& copy = states_.at(std::stoul(lineage.back().manifest.cursor())).copy;
      std::vector<std::pair<std::string, std::string>> records;
      LineageReader reader(store, lineage, range);
      while (const Entry* entry = reader.ReadRecord().value()) {
        records.emplace_back(entry->key, entry->value);
      }
      ASSERT_THAT(records, testing::ElementsAreArray(std::vector<decltype(records)::value_type>(
                               copy.lower_bound(range.low), copy.lower_bound(range.high))));
    }
  }

  MemoryObjectStore store;
  std::vector<Point> reported_points;
  std::uint64_t cluster_id = 7;

 private:
  struct State {
    RecordMap live;
    std::size_t erasure_count = 0;
    RecordMap copy;  // The shard's live records, and the lost ones that the chain had.
  };

  ChangeEnd ReadWindow(const ChangeOptions& options,
                       const std::function<bool(ChangeBatch)>& consume,
                       const std::function<void()>& interrupt) {
    const State before = options.cursor.empty() ? State{.erasure_count = erasures_.size()}
                                                : states_.at(std::stoul(options.cursor));
    State after{live_, erasures_.size(), before.copy};
    const std::vector<KeyRange> erased = JoinErasures(before.erasure_count);
    const auto is_erased = [&](const auto& record) {
      return std::ranges::any_of(
          erased, [&](const KeyRange& range) { return range.Contains(record.first); });
    };
    std::erase_if(after.copy, is_erased);
    ChangeBatch changes;
    for (const auto& record : after.live) {
      if (!IsKeyInShard(record.first, options.shard)) continue;
      after.copy[record.first] = record.second;
      const auto old = before.live.find(record.first);
      if (old == before.live.end() || old->second != record.second || is_erased(record)) {
        changes.records.push_back({record.first, record.second});
      }
    }
    interrupt();
    for (std::string low; low != GetEndKey();) {
      const KeyRange bounds{low, std::max(DrawRange().high, low + '\0')};
      if (!consume(ClipBatch(changes.records, erased, bounds))) return {};
      low = std::min(bounds.high, GetEndKey());
    }
    states_.push_back(after);
    return {.cursor = std::to_string(states_.size() - 1), .is_complete = true};
  }

  std::vector<KeyRange> JoinErasures(std::size_t first_index) const {
    std::vector<KeyRange> ranges(erasures_.begin() + static_cast<std::ptrdiff_t>(first_index),
                                 erasures_.end());
    std::ranges::sort(ranges, {}, &KeyRange::low);
    std::vector<KeyRange> joined;
    for (const KeyRange& range : ranges) {
      if (joined.empty() || joined.back().high <= range.low) joined.push_back(range);
      joined.back().high = std::max(joined.back().high, range.high);
    }
    return joined;
  }

  ChangeBatch ClipBatch(const std::vector<Record>& records, const std::vector<KeyRange>& erased,
                        const KeyRange& bounds) {
    ChangeBatch batch;
    std::ranges::copy_if(records, std::back_inserter(batch.records),
                         [&](const Record& record) { return bounds.Contains(record.key); });
    std::vector<RemovedInterval> removals;
    for (const KeyRange& range : erased) {
      const KeyRange part = range.Intersect(bounds);
      if (part.empty()) continue;
      batch.erased.push_back({part.low, part.high});
      removals.push_back({.range = part, .erased_slots = SlotMask::All()});
    }
    if (batch.erased.empty() && Draw(2) == 0) {
      batch.lost.push_back({bounds.low, bounds.high});
      removals.push_back({.range = bounds, .lost_slots = SlotMask::All()});
    }
    batch.removals = std::make_shared<const std::vector<RemovedInterval>>(std::move(removals));
    return batch;
  }

  std::mt19937_64 random_;
  const std::uint32_t shard_count_;
  RecordMap live_;
  std::vector<KeyRange> erasures_;
  std::vector<State> states_;
  std::int64_t clock_seconds_ = 0;
};

void RunRandomBackup(ChainModel& model, int shard_count) {
  model.ChangeRecords();
  const bool is_killed = model.Draw(4) == 0;
  if (is_killed) model.store.FailAfter(model.Draw(25));
  const auto summary = model.BackUp(model.Draw(shard_count), model.Draw(8) > 0, [&] {
    if (!is_killed && model.Draw(4) == 0) RunRandomBackup(model, shard_count);
  });
  model.store.FailAfter(MemoryObjectStore::kUnlimited);
  if (summary && summary->point.IsComplete()) model.reported_points.push_back(summary->point);
  ASSERT_TRUE(summary || is_killed) << summary.error().ToString();
}

TEST(BackupChainTest, EveryPointMatchesTheModelThroughKilledAndConcurrentRuns) {
  for (int seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    const int shard_count = 1 + seed % 3;
    ChainModel model(seed, shard_count);
    std::vector<Timestamp> times;
    for (int step = 0; step < 16; ++step) {
      RunRandomBackup(model, shard_count);
      times.push_back(model.GetTime());
    }
    // Two rounds give a point in which every run follows the last change.
    const Timestamp last_change_time = model.GetTime();
    for (int step = 0; step < 2 * shard_count; ++step)
      ASSERT_TRUE(model.BackUp(step % shard_count, true));
    const Catalog catalog = Catalog::List(model.store).value();
    ASSERT_GT(catalog.FindPoint({}).value().GetStartTime(), last_change_time);
    for (const Point& point : catalog.ListPoints()) {
      if (point.IsComplete()) model.CheckPoint(catalog, point);
    }
    for (const Point& reported : model.reported_points) {
      const Point point = catalog.FindPoint(reported.GetEndTime()).value();
      for (const auto& [index, name] : point.runs) {
        ASSERT_EQ(name.Format(), reported.runs.at(index).Format());
      }
    }
    for (const Timestamp time : times) {
      const Result<Point> point = catalog.FindPoint(time);
      if (!point) continue;
      ASSERT_LE(point->GetEndTime(), time);
      model.CheckPoint(catalog, *point);
    }
  }
}

TEST(BackupChainTest, DamageToAnyFileOfALineageIsFound) {
  ChainModel model(1, 2);
  for (int step = 0; step < 6; ++step) {
    model.ChangeRecords();
    ASSERT_TRUE(model.BackUp(step % 2, true));
  }
  const Catalog catalog = Catalog::List(model.store).value();
  const auto verify = [&] {
    return PointRestore::Verify(model.store, catalog, catalog.FindPoint({}).value(), {});
  };
  ASSERT_TRUE(verify());
  auto& files = model.store.files();
  files.erase(std::string(kChainGuardName));
  for (const auto& [path, bytes] : RecordMap(files)) {
    files[path][model.Draw(static_cast<int>(bytes.size()))] ^= 1;
    EXPECT_THAT(verify().error().message(), HasSubstr(path));
    files[path] = bytes.substr(1);
    EXPECT_THAT(verify().error().message(), HasSubstr(path));
    files.erase(path);
    EXPECT_THAT(verify().error().message(), HasSubstr(path));
    files[path] = bytes;
  }
}

TEST(BackupChainTest, ShardThatMissedAPointRejoinsConcurrentShards) {
  ChainModel model(1, 2);
  for (const int index : {0, 1, 1}) ASSERT_TRUE(model.BackUp(index, true));
  EXPECT_EQ(Catalog::List(model.store)->FindPoint({})->number, 1);
  ASSERT_TRUE(model.BackUp(0, true, [&] { ASSERT_TRUE(model.BackUp(1, true)); }));
  EXPECT_EQ(Catalog::List(model.store)->FindPoint({})->number, 3);
}

TEST(BackupChainTest, OtherClusterIsRefusedEvenDuringTheFirstRun) {
  ChainModel model(1, 1);
  ASSERT_TRUE(model.BackUp(0, true, [&] {
    model.cluster_id = 8;
    EXPECT_THAT(model.BackUp(0, true).error().message(), HasSubstr("cluster 0000000000000007"));
  }));
  EXPECT_EQ(Catalog::List(model.store)->names().size(), 1);
}

TEST(BackupChainTest, IncrementAfterADamagedManifestIsFull) {
  ChainModel model(1, 1);
  const std::string first_path = model.BackUp(0, true)->run.name.GetPath();
  EXPECT_NE(model.BackUp(0, true)->run.manifest.parent_name(), "");
  model.store.files().erase(first_path);
  EXPECT_EQ(model.BackUp(0, true)->run.manifest.parent_name(), "");
}

TEST(BackupChainTest, IncrementAfterADamagedPartIsFull) {
  ChainModel model(1, 1);
  const std::string part_path = model.BackUp(0, true)->run.GetFilePath(0);
  EXPECT_NE(model.BackUp(0, true)->run.manifest.parent_name(), "");
  model.store.files().at(part_path)[0] ^= 1;
  EXPECT_EQ(model.BackUp(0, true)->run.manifest.parent_name(), "");
}

TEST(BackupChainTest, SamplesOfALargeLineageCoverEveryChunk) {
  ChainModel model(1, 1);
  for (int count = 0; count < 10; ++count) model.ChangeRecords();
  const chain::Run first = model.BackUp(0, true)->run;
  const chain::Run empty = model.BackUp(0, true)->run;
  ASSERT_GT(first.manifest.chunks_size(), 1);
  for (const wire::BackupChunk& chunk : first.manifest.chunks()) {
    char& byte = model.store.files().at(first.GetFilePath(chunk.file_index()))[chunk.offset()];
    byte ^= 1;
    int failure_count = 0;
    for (Lineage lineage = {first}; lineage.size() <= kLineageSampleCount;
         lineage.push_back(empty)) {
      failure_count += VerifyLineageSample(model.store, lineage, /*sample_bytes=*/1).ok() ? 0 : 1;
    }
    EXPECT_EQ(failure_count, 1);
    EXPECT_KNOWN_BUG("increment-trusts-damaged-parts", failure_count == kLineageSampleCount);
    byte ^= 1;
  }
}

Result<S3Options> ParseWithVariables(std::string_view url, RecordMap variables) {
  variables.insert({{"AWS_ACCESS_KEY_ID", "id"}, {"AWS_SECRET_ACCESS_KEY", "secret"}});
  return ParseS3Options(url, [&](const char* name) { return variables[name]; });
}

TEST(S3OptionsTest, DerivesTheBucketUrl) {
  EXPECT_EQ(ParseWithVariables("s3://b//x/y/", {})->key_prefix, "x/y/");
  EXPECT_EQ(ParseWithVariables("s3://b", {})->bucket_url, "https://b.s3.us-east-1.amazonaws.com");
  EXPECT_EQ(ParseWithVariables("s3://a.b", {{"AWS_DEFAULT_REGION", "eu-west-1"}})->bucket_url,
            "https://s3.eu-west-1.amazonaws.com/a.b");
  EXPECT_EQ(ParseWithVariables("s3://b", {{"AWS_ENDPOINT_URL", "http://other"},
                                          {"AWS_ENDPOINT_URL_S3", "http://store:1/"}})
                ->bucket_url,
            "http://store:1/b");
}

TEST(S3OptionsTest, RefusesValuesThatWouldChangeARequest) {
  for (const char* url : {"s3://", "s3:///x", "s3://b/../x", "s3://b@host/x", "s3://b/x\n"}) {
    EXPECT_FALSE(ParseWithVariables(url, {})) << url;
  }
  for (const auto& variable : RecordMap{{"AWS_SECRET_ACCESS_KEY", ""},
                                        {"AWS_SESSION_TOKEN", "a\r\nb: c"},
                                        {"AWS_REGION", "host/"},
                                        {"AWS_ENDPOINT_URL", "file:///x"},
                                        {"AWS_MAX_ATTEMPTS", "0"}}) {
    EXPECT_THAT(ParseWithVariables("s3://b", {variable}).error().message(),
                HasSubstr(variable.first));
  }
}

TEST(S3ReplyTest, ParsesAListingAndRefusesACutOne) {
  const std::string xml =
      "<ListBucketResult xmlns='x'><IsTruncated>true</IsTruncated><Contents><Key>a&amp;b</Key>"
      "</Contents><NextContinuationToken>t</NextContinuationToken></ListBucketResult>";
  const S3Reply reply = ParseS3Reply(xml).value_or(S3Reply{});
  EXPECT_THAT(reply.keys, testing::ElementsAre("a&b"));
  EXPECT_TRUE(reply.is_truncated);
  EXPECT_EQ(reply.continuation_token, "t");
  EXPECT_FALSE(ParseS3Reply(xml.substr(0, xml.size() - 1)));
  EXPECT_FALSE(ParseS3Reply("<!DOCTYPE a>" + xml));
}

}  // namespace
}  // namespace rpstore::chain
