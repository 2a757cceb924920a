// An open client keeps working while the nodes that it knows move, leave or are hard to reach.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "index/page_directory.h"
#include "protocol/frame.h"
#include "simulation/harness/route_load.h"
#include "simulation/harness/scenario_steps.h"
#include "support/known_bug.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

// Restarts both followers of a busy writer's group at new addresses, crashes the leader, and
// returns the status of the writer's next put. Returns nullopt if the balancer moved the leadership
// meanwhile, which sends the writer the whole route.
std::optional<Status> PutAfterFollowersMoved(std::uint64_t seed) {
  std::set<std::string> moved_addresses;
  SimCluster cluster({.seed = seed, .settings = {}, .configure_node = [&](NodeOptions& options) {
                        if (moved_addresses.contains(options.listen_address))
                          options.listen_address.insert(0, "moved-");
                      }});
  EXPECT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(1min);
  RouteLoad load(cluster, /*inserts_per_second=*/20, /*route_count=*/1);
  cluster.world().RunFor(3s);
  const Term term = cluster.FindLeader("R0/")->replica().GetRoute().term;
  const std::vector<std::size_t> nodes = cluster.FindReplicaNodes("R0/");
  for (const std::size_t follower : {nodes.at(1), nodes.at(2)}) {
    cluster.machine(follower).Crash();
    moved_addresses.insert(cluster.machine(follower).address());
    EXPECT_TRUE(cluster.StartNode(follower).ok());
    cluster.world().RunFor(10s);
  }
  load.Stop();
  EXPECT_EQ(load.failed_count(), 0);
  BucketGroup* leader = cluster.FindLeader("R0/");
  if (leader == nullptr || leader->replica().GetRoute().term != term) return std::nullopt;
  cluster.machine(nodes[0]).Crash();
  return load.client().Put("R0/key", "value");
}

TEST(ClientReachabilityTest, BusyWriterLearnsTheNewAddressesOfFollowers) {
  std::optional<Status> status;
  for (std::uint64_t seed = 1; seed <= 100 && !status; ++seed)
    status = PutAfterFollowersMoved(seed);
  ASSERT_TRUE(status);
  EXPECT_TRUE(status->ok()) << status->ToString();
}

TEST(ClientReachabilityTest, WriteToAnUnreachableSeedIsUnavailable) {
  SimCluster cluster({.settings = {}});
  cluster.machine(0).Crash();
  for (std::chrono::milliseconds timeout = 10ms; timeout < 10s; timeout *= 2) {
    SimClient& client =
        cluster.AddClient({.seeds = {cluster.machine(0).address()}, .timeout = timeout});
    const Status status = client.Put("key", "value");
    EXPECT_EQ(status.code(), StatusCode::kUnavailable) << status.ToString();
  }
}

TEST(ClientReachabilityTest, BroadcastClientOutlivesItsSeed) {
  SimCluster cluster({.node_count = 5, .settings = {{"addressing", "broadcast"}}});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(30s);
  SimClient& client = cluster.AddClient({.seeds = {cluster.machine(0).address()}});
  for (int count = 0; count < 100; ++count) ASSERT_TRUE(client.Put("key", "value").ok());
  cluster.machine(0).Crash();
  cluster.world().RunFor(5s);
  const Status status = client.Put("key", "value");
  EXPECT_TRUE(status.ok()) << status.ToString();
}

TEST(ClientReachabilityTest, ReadsSucceedAfterAllCachedReplicasWereReplaced) {
  SimCluster cluster({.node_count = 9, .settings = {{"replace-after", "2s"}}});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(30s);
  ASSERT_TRUE(cluster.AddClient().Put("key", "value").ok());
  std::vector<SimClient*> clients(100);
  for (SimClient*& client : clients) {
    client = &cluster.AddClient();
    ASSERT_EQ(client->Get("key"), "value");
  }
  // The replicas that the clients know go first, and then their first successors.
  for (int round = 0; round < 2; ++round) {
    for (const std::size_t index : cluster.FindReplicaNodes("key")) {
      cluster.DestroyNode(index);
      ASSERT_EQ(cluster.WaitUntilFullyReplicated().ToString(), "ok");
    }
  }
  int pending_count = 0;
  int failure_count = 0;
  for (SimClient* client : clients) {
    ++pending_count;
    client->StartGet("key", [&](const Result<std::string>& value) {
      --pending_count;
      failure_count += value ? 0 : 1;
    });
  }
  ASSERT_TRUE(cluster.world().RunUntil([&] { return pending_count == 0; }));
  EXPECT_EQ(failure_count, 0);
}

TEST(ClientReachabilityTest, RangeErasureThroughARelayFollowsItsBucket) {
  SimCluster cluster({.node_count = 9, .settings = {{"placement", "scatter"}}});
  SimulatedWorld& world = cluster.world();
  ASSERT_TRUE(cluster.Initialize().ok());
  world.RunFor(10s);
  std::deque<RouteLoad> loads;
  for (int count = 0; count < 40; ++count) {
    loads.emplace_back(cluster, /*inserts_per_second=*/250, /*route_count=*/1);
    world.RunFor(97us);  // Keeps the keys distinct.
  }
  world.RunFor(500ms);
  ASSERT_GT(world.GetProbeCount("client.write_relayed"), 0);

  // The delay lets the handoff fall between each erasure's look-up and its write.
  world.network().SetFrameFilter([](const auto&, const auto&, const Slice& frame) {
    const bool is_erasure = frame.view().find("R0/999") != std::string_view::npos;
    return FrameFault{.extra_delay = is_erasure ? 200ms : 0ms};
  });
  std::vector<Status> statuses;
  for (const RouteLoad& load : loads) {
    load.client().StartEraseRange({"R0/8", "R0/999"},
                                  [&](const Status& status) { statuses.push_back(status); });
  }
  world.RunFor(10ms);
  world.network().SetFrameFilter(nullptr);
  const GroupId source = cluster.FindLeader("R0/8")->replica().group();
  const auto& groups = cluster.node(0)->context().membership.groups();
  const GroupRoute target = std::ranges::find_if(groups, [&](const auto& entry) {
                              return entry.first != source;
                            })->second;
  ASSERT_TRUE(cluster.MoveBucket("R0/8", target).ok());
  world.RunFor(300ms);
  for (RouteLoad& load : loads) load.SetSuspended(true);
  ASSERT_TRUE(world.RunUntil([&] { return statuses.size() == loads.size(); }));
  const Status status = FindFirstError(statuses);
  EXPECT_TRUE(status.ok()) << status.ToString();
}

// Pauses one of three zones while 600 clients insert into a tail that moves many times a second.
// Returns the longest latency, which is the timeout if an insert spends it.
Duration MeasureInsertLatencyInAZoneOutage(std::uint64_t seed) {
  SimCluster cluster({.seed = seed,
                      .node_count = 60,
                      .zone_count = 3,
                      .settings = {{"placement", "scatter"}, {"bucket-capacity", "4KiB"}},
                      .configure_node = UseDefaultLimits});
  EXPECT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(20s);
  cluster.world().network().SetConditions({.max_latency = 20ms});
  std::deque<RouteLoad> loads;
  for (int count = 0; count < 600; ++count) {
    loads.emplace_back(cluster, /*inserts_per_second=*/2, /*route_count=*/1);
    cluster.world().RunFor(831us);  // Keeps the keys distinct.
  }
  cluster.world().RunFor(3s);
  for (std::size_t index = 0; index < cluster.node_count(); index += 3)
    cluster.machine(index).Pause();
  for (RouteLoad& load : loads) load.ResetMaxLatency();
  cluster.world().RunFor(4s);
  for (RouteLoad& load : loads) load.SetSuspended(true);
  Duration max_latency{};
  for (RouteLoad& load : loads) {
    load.Stop();
    max_latency = std::max(max_latency, load.max_latency());
  }
  return max_latency;
}

TEST(ClientReachabilityTest, SilentZoneDelaysInsertsOnlyBriefly) {
  constexpr Duration kMaxLatency = 1500ms;  // Three times the documented delay of a failover.
  Duration latency{};
  for (std::uint64_t seed = 100; seed <= 1600 && latency < kMaxLatency; seed += 100)
    latency = MeasureInsertLatencyInAZoneOutage(seed);
  ASSERT_LT(latency / 1ms, ClientOptions().timeout / 1ms * 3 / 4);
  EXPECT_INTERMITTENT_KNOWN_BUG("k17-silent-zone-fails-inserts", latency < kMaxLatency)
      << latency / 1ms;
}

TEST(ClientReachabilityTest, StopRequestEndsAScanThatWaitsForTheSeeds) {
  SimCluster cluster({.settings = {}});
  ASSERT_TRUE(cluster.Initialize().ok());
  for (std::size_t index = 0; index < cluster.node_count(); ++index)
    cluster.machine(index).CutPower();
  SimClient& client = cluster.AddClient({.timeout = 1min});
  std::stop_source stop_source;
  std::optional<Status> status;
  client.core().Scan({.stop_token = stop_source.get_token()},
                     [&](const Result<ScanResult>& result) { status = result.error(); });
  cluster.world().RunFor(1s);
  ASSERT_FALSE(status);
  stop_source.request_stop();
  cluster.world().RunFor(1ms);
  ASSERT_TRUE(status);
  EXPECT_TRUE(status->message().starts_with("the read was stopped")) << status->ToString();
  // The binding completes after the scan that waited for it has ended.
  ASSERT_TRUE(cluster.HealAll().ok());
  EXPECT_TRUE(client.Scan());
}

TEST(ClientReachabilityTest, IdleClientsReadAfterMostNodesWereRemovedAndPoweredOff) {
  constexpr std::size_t kRemainingNodeCount = 3;
  SimCluster cluster(
      {.node_count = 15, .settings = {{"placement", "scatter"}, {"bucket-capacity", "4KiB"}}});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(20s);
  ASSERT_TRUE(PutRecords(cluster.AddClient(), {.record_count = 500, .value_bytes = 300}).ok());
  cluster.world().RunFor(1min);
  std::vector<SimClient*> clients;
  for (int count = 0; count < 500; ++count) {
    clients.push_back(&cluster.AddClient({.seeds = {cluster.machine(0).address()}}));
    ASSERT_TRUE(clients.back()->Scan());
  }
  nlohmann::json arguments;
  for (std::size_t index = kRemainingNodeCount; index < cluster.node_count(); ++index)
    arguments["nodes"].push_back(cluster.machine(index).address());
  SimClient& admin = cluster.AddClient({.seeds = {cluster.machine(0).address()}});
  bool is_removed = false;
  for (int count = 0; count < 300 && !is_removed; ++count) {
    cluster.world().RunFor(1s);
    const Result<nlohmann::json> result = admin.Administer("node-remove", arguments);
    is_removed = result && result->value("done", false);
  }
  ASSERT_TRUE(is_removed);
  for (std::size_t index = kRemainingNodeCount; index < cluster.node_count(); ++index)
    cluster.DestroyNode(index);
  cluster.world().RunFor(10s);
  int failed_count = 0;
  for (std::size_t index = 0; index < clients.size(); ++index) {
    if (!clients[index]->Get(fmt::format("key{:06}", index))) ++failed_count;
  }
  ASSERT_TRUE(cluster.AddClient({.seeds = {cluster.machine(0).address()}}).Scan());
  EXPECT_EQ(failed_count, 0);
}

TEST(ClientReachabilityTest, NoIndexPageHasAllItsHoldersInOneZone) {
  SimCluster cluster({.node_count = 12, .zone_count = 2, .settings = {}});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(20s);
  Membership& membership = cluster.node(0)->context().membership;
  const PageDirectory pages(membership);
  for (int index = 0; index < 100; ++index) {
    std::set<std::string> zones;
    for (const NodeId holder : pages.ComputeHolders({std::to_string(index), GetEndKey()}, {}))
      zones.insert(membership.nodes().at(holder).zone);
    ASSERT_EQ(zones.size(), 2);
  }
}

TEST(ClientReachabilityTest, WriteLeavesAPausedFollowerAfterTheOtherMembersSwappedAddresses) {
  std::map<std::string, std::string> new_addresses;
  SimCluster cluster({.node_count = 5, .settings = {}, .configure_node = [&](NodeOptions& options) {
                        if (new_addresses.contains(options.listen_address))
                          options.listen_address = new_addresses.at(options.listen_address);
                      }});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(1min);
  SimClient& client = cluster.AddClient();
  ASSERT_TRUE(client.Put("key", "value").ok());
  const std::vector<std::size_t> nodes = cluster.FindReplicaNodes("key");
  for (const int index : {0, 1}) {
    cluster.machine(nodes[index]).Crash();
    new_addresses[cluster.machine(nodes[index]).address()] =
        cluster.machine(nodes[1 - index]).address();
  }
  ASSERT_TRUE(cluster.HealAll().ok());
  cluster.world().RunFor(30s);
  cluster.machine(nodes[2]).Pause();
  cluster.world().RunFor(3s);
  const TimePoint start_time = cluster.world().Now();
  EXPECT_EQ(client.Put("key", "value").ToString(), "ok");
  EXPECT_LT((cluster.world().Now() - start_time) / 1ms, 2000);
}

TEST(ClientReachabilityTest, RequestsSucceedAfterAllNodesHaveTakenEachOthersAddresses) {
  std::map<std::string, std::string> new_addresses;
  SimCluster cluster({.node_count = 18,
                      .settings = {{"placement", "scatter"}, {"bucket-capacity", "4KiB"}},
                      .configure_node = [&](NodeOptions& options) {
                        if (!new_addresses.empty())
                          options.listen_address = new_addresses.at(options.listen_address);
                      }});
  ASSERT_TRUE(cluster.Initialize().ok());
  ASSERT_TRUE(PutRecords(cluster.AddClient(), {.record_count = 200, .value_bytes = 300}).ok());
  cluster.world().RunFor(1min);
  std::vector<SimClient*> clients(100);
  for (SimClient*& client : clients) {
    client =
        &cluster.AddClient({.seeds = {cluster.machine(0).address(), cluster.machine(1).address(),
                                      cluster.machine(2).address()}});
    ASSERT_TRUE(client->Scan());
  }
  for (std::size_t index = 0; index < cluster.node_count(); ++index) {
    cluster.machine(index).Crash();
    new_addresses[cluster.machine(index).address()] =
        cluster.machine((index + 1) % cluster.node_count()).address();
  }
  ASSERT_TRUE(cluster.HealAll().ok());
  cluster.world().RunFor(30s);
  for (std::size_t index = 0; index < clients.size(); index += 2) {
    EXPECT_EQ(clients[index]->Put("key000100", "value").ToString(), "ok");
    EXPECT_TRUE(clients[index + 1]->Get("key000050"));
  }
}

// A node whose disk hangs answers everything but the reads of blocks that it has not cached.
TEST(ClientReachabilityTest, GetSucceedsIfTheOnlySeedAnswersNoRead) {
  SimCluster cluster({.settings = {}});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(30s);
  ASSERT_TRUE(cluster.AddClient().Put("key", "value").ok());
  const SimulatedMachine& seed = cluster.machine(0);
  cluster.world().network().SetFrameFilter([&seed](const SimulatedMachine& from, const auto&,
                                                   const Slice& frame) {
    return FrameFault{.drop =
                          &from == &seed && DecodeFrame(frame)->header.type == MessageType::kScan};
  });
  const Result<std::string> value = cluster.AddClient({.seeds = {seed.address()}}).Get("key");
  ASSERT_TRUE(value) << value.error().ToString();
  EXPECT_EQ(*value, "value");
}

TEST(ClientReachabilityTest, UnreachableLeaderDelaysOnlyTheFirstOfSparseWrites) {
  SimCluster cluster({.settings = {{"placement", "scatter"}}});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(1min);
  SimClient& client = cluster.AddClient();
  ASSERT_TRUE(client.Put("key", "value").ok());
  cluster.world().network().CutLink(client.machine(),
                                    cluster.machine(cluster.FindReplicaNodes("key").at(0)));
  ASSERT_TRUE(client.Put("key", "value").ok());
  Duration total_latency{};
  for (int count = 0; count < 5; ++count) {
    cluster.world().RunFor(5s);
    const TimePoint start_time = cluster.world().Now();
    ASSERT_TRUE(client.Put("key", "value").ok());
    total_latency += cluster.world().Now() - start_time;
  }
  EXPECT_LT(total_latency / 1ms, 500);

  // A probe finds the healed link.
  cluster.world().network().HealAllLinks();
  for (int count = 0; count < 2; ++count) {
    cluster.world().RunFor(5s);
    ASSERT_TRUE(client.Put("key", "value").ok());
  }
  const std::uint64_t forward_count = client.core().GetStats().forwards;
  ASSERT_TRUE(client.Put("key", "value").ok());
  EXPECT_EQ(client.core().GetStats().forwards, forward_count);
}

TEST(ClientReachabilityTest, LargeBatchPassesThroughAFollowerOfAnUnreachableLeader) {
  SimCluster cluster({.settings = {{"placement", "scatter"}, {"bucket-capacity", "256MiB"}},
                      .configure_node = UseDefaultLimits});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(1min);
  for (std::size_t index = 0; index < cluster.node_count(); ++index)
    cluster.machine(index).disk().SetLatency(10ms, 10ms);
  SimClient& client = cluster.AddClient();
  ASSERT_TRUE(client.Put("key", "value").ok());
  cluster.world().network().CutLink(client.machine(),
                                    cluster.machine(cluster.FindReplicaNodes("key").at(0)));
  EXPECT_EQ(PutRecords(client, {.record_count = 10'000, .value_bytes = 2000}).ToString(), "ok");
}

}  // namespace
}  // namespace rpstore
