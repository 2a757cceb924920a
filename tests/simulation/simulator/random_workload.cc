#include "simulation/simulator/random_workload.h"

#include <algorithm>

namespace rpstore {
namespace {

using namespace std::chrono_literals;

// Operations arrive in bursts, so that they race with each other even at a low mean rate.
constexpr std::size_t kMeanBurstSize = 3;
// Checking a key takes time exponential in its number of concurrent writes.
constexpr int kMaxUnresolvedWritesPerKey = 5;
constexpr int kMaxUnresolvedEraseRanges = 3;
constexpr int kHotClientCount = 16;
constexpr Duration kMeanHotWriteGap = 12ms;

}  // namespace

RandomWorkload::RandomWorkload(SimCluster& cluster, std::uint64_t seed,
                               std::optional<Timestamp> retention_cutoff, SimulatorProfile profile)
    : cluster_(cluster),
      random_(seed),
      query_random_(~seed),
      keys_(random_, retention_cutoff),
      max_value_bytes_(random_.DrawOneOf({60, 300, 300, 1500})),
      overwrite_probability_(random_.DrawOneOf({0.1, 0.4, 0.8})) {
  for (std::size_t count = 2 + random_.DrawIndex(4); count > 0; --count) {
    const auto timeout = random_.DrawOneOf({300ms, 2000ms, 5000ms, 5000ms});
    clients_.push_back(&cluster.AddClient(
        {.timeout = profile == SimulatorProfile::kOneFailure ? ClientOptions{}.timeout : timeout,
         .max_image_entries = random_.DrawOneOf<std::size_t>({8, 65536, 65536}),
         .max_connections = random_.DrawOneOf<std::size_t>({4, 1024, 1024, 1024})}));
  }
  std::vector<double> weights;
  for (const auto& [weight, issuer] :
       std::initializer_list<std::pair<double, Issuer>>{{50, &RandomWorkload::IssueWrite},
                                                        {4, &RandomWorkload::IssueBatch},
                                                        {0.3, &RandomWorkload::IssueEraseRange},
                                                        {15, &RandomWorkload::IssueGet},
                                                        {10, &RandomWorkload::IssueScan},
                                                        {2, &RandomWorkload::IssueScanStream},
                                                        {0.5, &RandomWorkload::RestartClient}}) {
    weights.push_back(weight * random_.DrawOneOf({0.3, 1.0, 2.0}));
    issuers_.push_back(issuer);
  }
  weights.push_back(random_.DrawOneOf({0.0, 0.0, 0.5, 1.5}));
  issuers_.push_back(&RandomWorkload::IssueBlockLoad);
  issuer_distribution_ = {weights.begin(), weights.end()};
}

void RandomWorkload::Start(Duration duration, std::size_t operation_count) {
  end_time_ = cluster_.world().Now() + duration;
  mean_gap_ = duration * kMeanBurstSize / operation_count;
  ScheduleNextBurst();
}

void RandomWorkload::ScheduleNextBurst() {
  const Duration gap(random_.DrawIndex(2 * mean_gap_.count()));
  if (cluster_.world().Now() + gap >= end_time_) return;
  cluster_.world().ScheduleAction(gap, [this] {
    for (std::size_t count = random_.DrawIndex(2 * kMeanBurstSize + 1); count > 0; --count) {
      const Issuer issuer = issuers_[issuer_distribution_(random_.engine())];
      (this->*issuer)(DrawClient());
    }
    ScheduleNextBurst();
  });
}

void RandomWorkload::IssueOverload() {
  // The batches together are several times as large as the smaller memtables and WALs.
  const std::size_t usual_value_bytes = std::exchange(max_value_bytes_, 6000);
  for (int count = 0; count < 4; ++count) IssueBatch(DrawClient());
  max_value_bytes_ = usual_value_bytes;
  SimClient& client = DrawClient();
  for (int count = 0; count < 100; ++count) {
    cluster_.world().ScheduleAction(random_.DrawDuration(1us, 1ms), [this, &client] {
      random_.DrawBoolean(0.4) ? IssueWrite(client) : IssueGet(client);
    });
  }
}

void RandomWorkload::StartHotRoute(Duration duration) {
  for (std::size_t index = 0; index < cluster_.node_count(); ++index) {
    cluster_.machine(index).disk().SetLatency(2ms, 6ms);
  }
  for (int count = 0; count < kHotClientCount; ++count) {
    ScheduleHotWrite(cluster_.AddClient(), cluster_.world().Now() + duration);
  }
}

// The second write of a key, and the read after it, expose a first write that executes again.
void RandomWorkload::ScheduleHotWrite(SimClient& client, TimePoint end_time) {
  if (cluster_.world().Now() >= end_time) return;
  const Duration gap(random_.DrawIndex(2 * kMeanHotWriteGap.count()));
  cluster_.world().ScheduleAction(gap, [this, &client, end_time] {
    const std::string key = fmt::format("hot/{:06}", ++value_count_);
    client.StartWrite({{Mutation::Kind::kInsert, key, key}}, [this, &client, key](const auto&) {
      if (random_.DrawBoolean(0.8)) return;
      client.StartWrite({{Mutation::Kind::kErase, key, ""}}, [this, key](const auto&) {
        cluster_.world().ScheduleAction(random_.DrawDuration(1us, 1s), [this, key] {
          DrawClient().StartGet(key, [](const auto&) {});
        });
      });
    });
    ScheduleHotWrite(client, end_time);
  });
}

SimClient& RandomWorkload::DrawClient() { return *clients_[random_.DrawIndex(clients_.size())]; }

Mutation RandomWorkload::DrawMutation() {
  using Kind = Mutation::Kind;
  Mutation mutation;
  if (random_.DrawBoolean(overwrite_probability_)) {
    mutation = {random_.DrawOneOf({Kind::kInsert, Kind::kPut, Kind::kPut, Kind::kErase}),
                keys_.DrawUsedKey()};
  } else {
    mutation = {random_.DrawOneOf({Kind::kInsert, Kind::kInsert, Kind::kPut}), keys_.DrawNewKey()};
  }
  if (mutation.kind == Kind::kErase) return mutation;
  mutation.value = MakeValue(random_.DrawIndex(max_value_bytes_));
  return mutation;
}

history::ValueClass RandomWorkload::DrawValueClass() {
  return query_random_.DrawIndex(history::kMaxValueClass + 1);
}

// Unique values tell the checker which write a read observed.
std::string RandomWorkload::MakeValue(std::size_t size_bytes) {
  std::string value = fmt::format("v{}:", ++value_count_);
  while (value.size() < size_bytes) value += std::to_string(random_.engine()());
  return history::MakeClassifiedValue(DrawValueClass(), std::move(value));
}

ScanOptions RandomWorkload::DrawScanOptions() {
  ScanOptions options{.from = keys_.DrawBound(), .to = keys_.DrawBound()};
  if (options.from > *options.to && random_.DrawBoolean(0.95)) options.from.swap(*options.to);
  if (random_.DrawBoolean(0.1)) options.from.clear();
  if (random_.DrawBoolean(0.2)) options.to.reset();
  if (random_.DrawBoolean(0.4)) options.limit = random_.DrawOneOf({1, 2, 10, 100});
  options.reverse = random_.DrawBoolean(0.3);
  if (query_random_.DrawBoolean(0.4)) {
    // GCC and Clang evaluate arguments in opposite orders, and must run the same schedule.
    const bool is_projected = query_random_.DrawBoolean();
    history::SelectValueClass(DrawValueClass(), is_projected, options);
  }
  return options;
}

void RandomWorkload::StartWrite(SimClient& client, std::size_t mutation_count) {
  std::vector<Mutation> mutations(mutation_count);
  std::ranges::generate(mutations, [this] { return DrawMutation(); });
  StartMutations(client, std::move(mutations));
}

void RandomWorkload::StartMutations(SimClient& client, std::vector<Mutation> candidates) {
  std::vector<Mutation> mutations;
  for (Mutation& mutation : candidates) {
    int& unresolved_count = unresolved_write_counts_[mutation.key];
    if (unresolved_count == kMaxUnresolvedWritesPerKey) continue;
    ++unresolved_count;
    mutations.push_back(std::move(mutation));
  }
  client.StartWrite(mutations, [this, mutations](const std::vector<Status>& statuses) {
    for (std::size_t index = 0; index < mutations.size(); ++index) {
      if (statuses.at(index).code() != StatusCode::kOutcomeUnknown) {
        --unresolved_write_counts_[mutations[index].key];
      }
    }
    if (mutations.empty() || random_.DrawBoolean(0.7)) return;
    // A stale replica is most likely to show just after an acknowledgment.
    cluster_.world().ScheduleAction(1us, [this, key = mutations.front().key] {
      DrawClient().StartGet(key, [](const auto&) {});
    });
  });
}

void RandomWorkload::IssueWrite(SimClient& client) { StartWrite(client, 1); }

void RandomWorkload::IssueBatch(SimClient& client) {
  StartWrite(client, 2 + random_.DrawIndex(20));
}

void RandomWorkload::IssueBlockLoad(SimClient& client) {
  const Mutation::Kind kind =
      random_.DrawBoolean(0.7) ? Mutation::Kind::kInsert : Mutation::Kind::kPut;
  std::vector<Mutation> mutations;
  for (std::string& key : keys_.DrawAdjacentKeys(36 + random_.DrawIndex(50))) {
    mutations.push_back({kind, std::move(key), MakeValue(1000)});
  }
  StartMutations(client, std::move(mutations));
}

void RandomWorkload::IssueEraseRange(SimClient& client) {
  if (unresolved_erase_range_count_ == kMaxUnresolvedEraseRanges) return;
  ++unresolved_erase_range_count_;
  KeyRange range{keys_.DrawBound(), keys_.DrawBound()};
  if (range.empty()) range.low.swap(range.high);
  client.StartEraseRange(std::move(range), [this](const Status& status) {
    if (status.code() != StatusCode::kOutcomeUnknown) --unresolved_erase_range_count_;
  });
}

void RandomWorkload::IssueGet(SimClient& client) {
  client.StartGet(keys_.DrawUsedKey(), [](const auto&) {});
}

void RandomWorkload::IssueScan(SimClient& client) {
  client.StartScan(DrawScanOptions(), [](const auto&) {});
}

void RandomWorkload::IssueScanStream(SimClient& client) {
  const Duration batch_delay = random_.DrawDuration(100us, 200ms);
  client.StartScanStream(DrawScanOptions(), batch_delay, [](const auto&) {});
}

void RandomWorkload::RestartClient(SimClient& client) {
  client.Restart();
  if (random_.DrawBoolean(0.2)) client.machine().JumpWallClock(random_.DrawOneOf({-2h, 2h}));
}

}  // namespace rpstore
