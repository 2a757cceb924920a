#include "lease/lease_holder.h"

#include <gmock/gmock.h>

#include <random>

#include "lease/lease_grantor.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::SizeIs;

constexpr BootTime kStartTime{1h};

// Returns the hosts 1 to `count`.
std::set<HostId> MakeHosts(std::uint64_t count) {
  std::set<HostId> hosts;
  while (hosts.size() < count) hosts.insert(HostId{hosts.size() + 1});
  return hosts;
}

// Starts the requests that are due, and returns their hosts. Those in `granting` answer at once.
std::vector<HostId> RunRequests(LeaseHolder& holder, BootTime now,
                                const std::set<HostId>& granting) {
  const std::set<HostId> hosts = holder.ListHosts();
  std::vector<HostId> asked = holder.StartRequests(now, std::vector(hosts.begin(), hosts.end()));
  for (const HostId host : asked) {
    if (granting.contains(host)) holder.RecordGrant(host, now);
  }
  return asked;
}

// Returns an enforced holder that all of `hosts` have granted a lease at kStartTime.
LeaseHolder MakeRenewedHolder(const std::set<HostId>& hosts) {
  LeaseHolder holder(hosts, /*is_enforced=*/true);
  holder.StartRound(kStartTime, hosts);
  RunRequests(holder, kStartTime, hosts);
  return holder;
}

TEST(LeaseHolderTest, NeedsAMajorityOrFourteenOtherHosts) {
  const std::map<std::uint64_t, std::size_t> grant_counts = {
      {1, 0}, {3, 0}, {4, 2}, {5, 2}, {6, 3}, {7, 3}, {27, 13}, {28, 14}, {600, 14}};
  for (const auto& [host_count, expected] : grant_counts) {
    EXPECT_EQ(LeaseHolder(MakeHosts(host_count - 1), true).GetRequiredGrantCount(), expected)
        << host_count;
  }
}

TEST(LeaseHolderTest, TimeForTheFirstRenewalDoesNotDependOnGrants) {
  LeaseHolder holder(MakeHosts(2), /*is_enforced=*/true);
  holder.StartRound(kStartTime, MakeHosts(3));
  ASSERT_TRUE(holder.IsRequired() && holder.IsHeld(kStartTime));
  EXPECT_FALSE(holder.DependsOnGrants());
  RunRequests(holder, kStartTime, MakeHosts(3));
  EXPECT_TRUE(holder.DependsOnGrants());
}

TEST(LeaseHolderTest, LeaseCountsFromTheOldestRequestThatItNeeds) {
  LeaseHolder holder(MakeHosts(4), /*is_enforced=*/true);
  holder.RecordGrant(HostId{1}, kStartTime);
  holder.RecordGrant(HostId{1}, kStartTime + 1s);
  holder.RecordGrant(HostId{99}, kStartTime + 1s);
  EXPECT_FALSE(holder.IsHeld(kStartTime + 1s));
  holder.RecordGrant(HostId{2}, kStartTime + 9s);
  EXPECT_TRUE(holder.IsHeld(kStartTime + 31s - 1ns));
  EXPECT_FALSE(holder.IsHeld(kStartTime + 31s));
}

TEST(LeaseHolderTest, EnforcementLeavesTimeForTheFirstRenewalOnlyOnce) {
  LeaseHolder holder(MakeHosts(4), /*is_enforced=*/false);
  EXPECT_TRUE(holder.IsHeld(kStartTime));
  EXPECT_FALSE(holder.NeedsRequests(kStartTime));
  holder.StartEnforcing(kStartTime);
  holder.StartEnforcing(kStartTime + 20s);
  EXPECT_TRUE(holder.IsHeld(kStartTime + 29s));
  EXPECT_FALSE(holder.IsHeld(kStartTime + 30s));
}

TEST(LeaseHolderTest, FourthHostLeavesOneRoundForTheFirstRenewal) {
  LeaseHolder holder(MakeHosts(2), /*is_enforced=*/false);
  holder.StartEnforcing(kStartTime);
  holder.StartRound(kStartTime, MakeHosts(2));
  ASSERT_TRUE(holder.IsRoundDue(kStartTime + 1s));
  holder.StartRound(kStartTime + 1s, MakeHosts(3));
  EXPECT_TRUE(holder.IsHeld(kStartTime + 5s));
  EXPECT_FALSE(holder.IsHeld(kStartTime + 6s));
}

TEST(LeaseHolderTest, ChangesItsHostsOnlyWithGrantsOfTheSameRound) {
  for (const std::set<HostId>& next_hosts : {MakeHosts(1), MakeHosts(9)}) {
    LeaseHolder holder = MakeRenewedHolder(MakeHosts(4));
    holder.StartRound(kStartTime + 5s, next_hosts);
    for (const HostId host : MakeHosts(9)) holder.RecordGrant(host, kStartTime + 4s);
    holder.RecordGrant(HostId{1}, kStartTime + 5s);
    holder.RecordGrant(HostId{9}, kStartTime + 5s);
    EXPECT_EQ(holder.ListHosts(), MakeHosts(4));
    holder.RecordGrant(HostId{2}, kStartTime + 5s);
    EXPECT_EQ(holder.ListHosts(), next_hosts);
  }
}

TEST(LeaseHolderTest, RemovedHostDoesNotReturnWithTheRound) {
  LeaseHolder holder = MakeRenewedHolder(MakeHosts(5));
  holder.StartRound(kStartTime + 5s, MakeHosts(5));
  holder.RemoveHosts([](HostId host) { return host == HostId{5}; });
  RunRequests(holder, kStartTime + 5s, MakeHosts(4));
  EXPECT_EQ(holder.ListHosts(), MakeHosts(4));
}

TEST(LeaseHolderTest, ReplacesASilentHostByItsSuccessors) {
  std::set<HostId> granting = MakeHosts(599);
  LeaseHolder holder = MakeRenewedHolder(granting);
  granting.erase(HostId{3});
  holder.StartRound(kStartTime + 5s, MakeHosts(599));
  EXPECT_THAT(RunRequests(holder, kStartTime + 5s, granting), SizeIs(14));
  EXPECT_FALSE(holder.NeedsRequests(kStartTime + 6s));
  EXPECT_THAT(RunRequests(holder, kStartTime + 7s, granting), ElementsAre(HostId{15}, HostId{16}));
  holder.StartRound(kStartTime + 10s, MakeHosts(599));
  EXPECT_THAT(RunRequests(holder, kStartTime + 10s, granting),
              testing::AllOf(SizeIs(14), testing::Not(testing::Contains(HostId{3}))));
  EXPECT_TRUE(holder.IsHeld(kStartTime + 39s));
}

// Gossip gives no hint here, so the holder finds the running hosts by its timeouts alone.
TEST(LeaseHolderTest, KeepsItsLeaseWhenTwoOfThreeZonesGoSilent) {
  for (std::uint64_t seed = 1; seed <= 50; ++seed) {
    std::mt19937_64 random(seed);
    std::set<HostId> granting = MakeHosts(599);
    LeaseHolder holder = MakeRenewedHolder(granting);
    std::erase_if(granting, [&](HostId /*host*/) { return random() % 3 != 0; });
    std::set<HostId> asked;
    for (BootTime now = kStartTime + 1s; now < kStartTime + 60s; now += 1s) {
      ASSERT_TRUE(holder.IsHeld(now)) << seed;
      if (holder.IsRoundDue(now)) holder.StartRound(now, MakeHosts(599));
      for (const HostId host : RunRequests(holder, now, granting)) asked.insert(host);
    }
    ASSERT_LT(asked.size(), 100) << seed;
  }
}

// A dead holder with a slow clock, and grantors that restart and learn of the removal at random
// times. Requests and replies are lost or late, and new hosts join only the dead ones.
class DeadHolderRun {
 public:
  explicit DeadHolderRun(std::uint64_t seed) : random_(seed) {
    for (const HostId host : MakeHosts(host_count_ - 1)) {
      if (ToInteger(host) >= dead_count_) grantors_.try_emplace(host);
    }
  }

  void RunStep() {
    now_ += 100ms;
    holder_time_ += 92ms;
    for (auto& [host, grantor] : grantors_) {
      if (random_() % 100'000 == 0) grantor.grants = LeaseGrantor(now_);
      grantor.knows_removal |= now_ >= removal_time_ && random_() % 10 == 0;
      grantor.grants.DropExpiredGrants(now_);
    }
    if (holder_.IsRoundDue(holder_time_)) {
      const bool is_cut_off = std::ranges::all_of(
          grantors_, [](const auto& entry) { return entry.second.knows_removal; });
      holder_.StartRound(holder_time_, MakeHosts(is_cut_off ? random_() % 200 : host_count_ - 1));
    }
    for (const HostId host : RunRequests(holder_, holder_time_, {})) {
      if (random_() % 5 != 0) messages_.emplace(DrawArrivalTime(), Message{host, holder_time_});
    }
    while (!messages_.empty() && messages_.begin()->first <= now_) {
      DeliverMessage(messages_.extract(messages_.begin()).mapped());
    }
  }

  bool IsHeld() const { return holder_.IsHeld(holder_time_); }

  bool MayRecoveredRangeServe() const {
    return std::ranges::all_of(grantors_, [this](const auto& entry) {
      return entry.second.knows_removal &&
             entry.second.grants.GetRemainingTime(now_, [](NodeId /*node*/) { return true; }) == 0s;
    });
  }

 private:
  struct Grantor {
    LeaseGrantor grants{TimePoint::min()};
    bool knows_removal = false;
  };
  struct Message {
    HostId host;
    BootTime request_time;
    bool is_reply = false;
  };

  TimePoint DrawArrivalTime() { return now_ + (random_() % 8 == 0 ? random_() % 20 : 0) * 1s; }

  void DeliverMessage(Message message) {
    if (message.is_reply) return holder_.RecordGrant(message.host, message.request_time);
    if (const auto grantor = grantors_.find(message.host); grantor != grantors_.end()) {
      if (grantor->second.knows_removal) return;
      grantor->second.grants.RecordGrant(NodeId{1}, now_);
    }
    message.is_reply = true;
    messages_.emplace(DrawArrivalTime(), message);
  }

  std::mt19937_64 random_;
  const std::uint64_t host_count_ = 4 + random_() % 40;
  // The most that the lease tolerates, including the holder.
  const std::uint64_t dead_count_ = std::min<std::uint64_t>(14, host_count_ / 2);
  TimePoint now_{1h};
  BootTime holder_time_ = kStartTime;
  const TimePoint removal_time_ = now_ + 40s + random_() % 100 * 100ms;
  LeaseHolder holder_{MakeHosts(host_count_ - 1), /*is_enforced=*/true};
  std::map<HostId, Grantor> grantors_;
  std::multimap<TimePoint, Message> messages_;
};

TEST(LeasePropertyTest, DeadMinorityHoldsNoLeaseOnceEveryGrantHasExpired) {
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    DeadHolderRun run(seed);
    bool was_held = false;
    bool is_recovered = false;
    for (int step = 0; step < 1500; ++step) {
      run.RunStep();
      was_held |= run.IsHeld();
      is_recovered |= run.MayRecoveredRangeServe();
      ASSERT_FALSE(is_recovered && run.IsHeld()) << "seed " << seed << ", step " << step;
    }
    ASSERT_TRUE(was_held && is_recovered) << seed;
  }
}

}  // namespace
}  // namespace rpstore
