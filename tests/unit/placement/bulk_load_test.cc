// Runs DecideActions on a model of a bulk load that stores no records, so that it has the real
// sizes.
#include <gmock/gmock.h>

#include <cmath>
#include <deque>
#include <list>
#include <set>

#include "placement/decision.h"
#include "unit/placement/test_cluster.h"

namespace rpstore::placement {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

constexpr Seconds kStep{0.5};
constexpr double kSlowestNodeLoad = 160'000;  // What the slowest machine sustains.
constexpr double kHandoffBytesPerSecond = 20 << 20;
constexpr std::size_t kSampleSize = 1024;

// A record's key is its offset in the dataset.
std::string EncodeOffset(std::uint64_t offset) {
  std::string key;
  for (int shift = 56; shift >= 0; shift -= 8) key.push_back(static_cast<char>(offset >> shift));
  return key;
}

std::uint64_t DecodeOffset(std::string key) {
  key.resize(8);
  std::uint64_t offset = 0;
  for (const char byte : key) offset = offset << 8 | static_cast<unsigned char>(byte);
  return offset;
}

struct LoadOptions {
  std::uint64_t node_count = 0;
  std::uint64_t stream_count = 0;
  std::uint64_t bytes_per_node = 0;
  std::uint64_t record_bytes = 200;
  double max_stream_rate = 0;  // Records per second.
};

// Each stream writes an equal part of the dataset in key order, as fast as the busiest member of
// its group allows. The machines' speeds differ twofold, and gossip is as late as a real one.
class BulkLoadModel {
 public:
  explicit BulkLoadModel(const LoadOptions& options) : options_(options) {
    cluster_.FoundGroupsAtOnce();
    topology_ = cluster_.GetTopology();
    for (const auto& [id, node] : cluster_.nodes) {
      nodes_[id].capacity = kSlowestNodeLoad * std::exp2(DrawFraction());
    }
    for (const auto& [id, route] : cluster_.groups) {
      for (const Peer& member : route.members) nodes_[member.id].groups.push_back(id);
    }
    for (std::uint64_t index = 0; index < options.stream_count; ++index) {
      stream_offsets_.push_back(index * stream_records_);
      buckets_[stream_offsets_.back()] = {GroupId{1 + cluster_.random() % cluster_.groups.size()}};
      groups_[buckets_[stream_offsets_.back()].group].low_bounds.insert(stream_offsets_.back());
    }
    buckets_[options.stream_count * stream_records_] = {};
  }

  // Returns whether a record was written.
  bool RunStep() {
    now_ += std::chrono::duration_cast<Duration>(kStep);
    const bool has_written = WriteRecords();
    moves_.remove_if(
        [this](const Move& move) { return move.end_time <= now_ && CompleteMove(move); });
    for (auto& [id, node] : cluster_.nodes) {
      if (DrawFraction() < 2 * kStep / GetSampleLifetime(nodes_.size()))
        node.load = nodes_[id].load;
    }
    means_ = ComputeClusterMeans(cluster_.nodes, topology_);
    for (const auto& [id, node] : nodes_) RunBalancer(id);
    return has_written;
  }

  void RunFor(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) RunStep();
  }

  double GetMaxDataRatio() const {
    double maximum = 0;
    double sum = 0;
    for (const auto& [id, node] : nodes_) {
      maximum = std::max<double>(maximum, node.load.data_bytes);
      sum += node.load.data_bytes;
    }
    return maximum * nodes_.size() / sum;
  }
  double GetCopiedFraction() const {
    return 1.0 * copied_bytes_ / (options_.stream_count * stream_records_ * options_.record_bytes);
  }
  std::size_t move_count() const { return move_count_; }

 private:
  struct Bucket {
    GroupId group{};
    TimePoint arrival_time;
    TimePoint split_time;
  };
  struct Group {
    std::set<std::uint64_t> low_bounds;
    std::uint64_t size_bytes = 0;
    double stream_count = 0;
    double writes_per_second = 0;
    std::deque<std::pair<TimePoint, std::uint64_t>> samples;  // One for each block.
  };
  struct Node {
    double capacity = 0;
    double demand = 0;
    std::vector<GroupId> groups;
    NodeLoad load{.disk_available_bytes = 1};
    NodeHistory history;
  };
  struct Move {
    RangeMove move;
    RangeOffer offer;
    TimePoint end_time;
  };

  double DrawFraction() { return std::uniform_real_distribution()(cluster_.random); }
  auto FindBucket(std::uint64_t offset) { return std::prev(buckets_.upper_bound(offset)); }
  bool IsActive(std::size_t stream) const {
    return stream_offsets_[stream] < (stream + 1) * stream_records_;
  }

  std::uint64_t CountBytes(std::uint64_t low, std::uint64_t high) const {
    std::uint64_t count = 0;
    for (std::uint64_t stream = low / stream_records_;
         stream < stream_offsets_.size() && stream * stream_records_ < high; ++stream) {
      const std::uint64_t begin = std::max(low, stream * stream_records_);
      count += std::max(std::min(high, stream_offsets_[stream]), begin) - begin;
    }
    return count * options_.record_bytes;
  }

  void SplitBucket(std::uint64_t offset) {
    Bucket& left = FindBucket(offset)->second;
    if (left.group == GroupId{} || buckets_.contains(offset)) return;
    left.split_time = now_;
    buckets_[offset] = left;
    groups_[left.group].low_bounds.insert(offset);
  }

  bool WriteRecords() {
    for (auto& [id, group] : groups_) group.stream_count = 0;
    for (std::size_t stream = 0; stream < stream_offsets_.size(); ++stream) {
      if (IsActive(stream))
        ++groups_[FindBucket(stream_offsets_[stream])->second.group].stream_count;
    }
    for (auto& [id, node] : nodes_) {
      node.demand = 0;
      for (const GroupId group : node.groups) {
        node.demand += options_.max_stream_rate * groups_[group].stream_count *
                       (cluster_.groups[group].leader == id ? 1 : kLoadPerFollowerWrite);
      }
    }
    const double decay = std::exp(-kStep.count());
    for (auto& [id, group] : groups_) group.writes_per_second *= decay;
    bool has_written = false;
    for (std::size_t stream = 0; stream < stream_offsets_.size(); ++stream) {
      if (!IsActive(stream)) continue;
      has_written = true;
      double slowdown = 1;
      for (const Peer& member :
           cluster_.groups[FindBucket(stream_offsets_[stream])->second.group].members) {
        slowdown = std::max(slowdown, nodes_[member.id].demand / nodes_[member.id].capacity);
      }
      const double block_count =
          options_.max_stream_rate / slowdown * kStep.count() / block_records_;
      for (double count = DrawFraction(); count < block_count && IsActive(stream); ++count) {
        WriteBlock(stream_offsets_[stream]).writes_per_second +=
            (1 - decay) * block_records_ / kStep.count();
      }
    }
    for (auto& [id, node] : nodes_) MeasureNode(id, node);
    return has_written;
  }

  Group& WriteBlock(std::uint64_t& offset) {
    const auto [low, bucket] = *FindBucket(offset);
    if (CountBytes(low, offset) > settings_.bucket_capacity_bytes) SplitBucket((low + offset) / 2);
    Group& group = groups_[bucket.group];
    group.size_bytes += block_records_ * options_.record_bytes;
    group.samples.emplace_back(now_, offset);
    if (group.samples.size() > kSampleSize) group.samples.pop_front();
    offset += block_records_;
    return group;
  }

  void MeasureNode(NodeId id, Node& node) {
    NodeLoad load{.disk_available_bytes = 1};
    for (const GroupId group : node.groups) {
      const auto rate = static_cast<std::uint64_t>(groups_[group].writes_per_second);
      load.writes_per_second += rate;
      if (cluster_.groups[group].leader == id) load.leader_writes_per_second += rate;
      load.data_bytes += groups_[group].size_bytes;
    }
    load.busy_percent =
        static_cast<std::uint32_t>(std::min(100.0, 100 * ComputeNodeLoad(load) / node.capacity));
    load.congestion_seconds = load.busy_percent >= 90 ? 1 : 0;
    node.load = load;
  }

  GroupProfile BuildProfile(GroupId id) {
    GroupProfile profile{.estimate_bytes = [this](const KeyRange& range) {
      return CountBytes(DecodeOffset(range.low), DecodeOffset(range.high));
    }};
    for (const std::uint64_t low : groups_[id].low_bounds) {
      const std::uint64_t high = buckets_.upper_bound(low)->first;
      const std::size_t stream = low / stream_records_;
      const bool is_written = IsActive(stream) && FindBucket(stream_offsets_[stream])->first == low;
      profile.buckets.push_back({.descriptor = {{EncodeOffset(low), EncodeOffset(high)}},
                                 .size_bytes = CountBytes(low, high),
                                 .writes_per_second = is_written ? options_.max_stream_rate : 0,
                                 .time_since_arrival = now_ - buckets_[low].arrival_time,
                                 .time_since_split = now_ - buckets_[low].split_time});
    }
    auto& samples = groups_[id].samples;
    while (!samples.empty() && samples.front().first < now_ - 8s) samples.pop_front();
    std::vector<SampledKey> keys;
    keys.reserve(samples.size());
    for (const auto& [time, offset] : samples) {
      keys.push_back({EncodeOffset(offset),
                      block_records_ / Seconds(now_ - samples.front().first + kStep).count()});
    }
    profile.spots = FindHotSpots(profile.buckets, keys);
    for (HotSpot& spot : profile.spots) spot.is_spreadable = false;  // As for codec keys.
    return profile;
  }

  GroupLoad MeasureGroup(GroupId id) {
    return {.route = cluster_.groups[id],
            .rates = {groups_[id].writes_per_second},
            .size_bytes = groups_[id].size_bytes,
            .bytes_per_write = static_cast<double>(options_.record_bytes)};
  }

  // Calls `function` with a model in which the members of `groups` have current samples.
  template <typename Function>
  auto CallWithModel(const std::vector<GroupId>& groups, Function function) {
    std::map<NodeId, NodeLoad> gossiped_loads;
    for (const GroupId group : groups) {
      for (const Peer& member : cluster_.groups[group].members) {
        gossiped_loads.insert(
            {member.id, std::exchange(cluster_.nodes[member.id].load, nodes_[member.id].load)});
      }
    }
    auto result = function(LoadModel(cluster_.nodes, means_));
    for (const auto& [id, load] : gossiped_loads) cluster_.nodes[id].load = load;
    return result;
  }

  void RunBalancer(NodeId id) {
    std::vector<GroupId> led_groups;
    std::vector<GroupSnapshot> snapshots;
    for (const GroupId group : nodes_[id].groups) {
      if (cluster_.groups[group].leader != id) continue;
      led_groups.push_back(group);
      snapshots.push_back({.load = MeasureGroup(group),
                           .is_leader = true,
                           .build_profile = [this, group] { return BuildProfile(group); }});
      for (const Move& move : moves_) {
        if (move.offer.source.group == group)
          snapshots.back().moving_ranges.push_back(move.move.range);
      }
    }
    const Actions actions = CallWithModel(led_groups, [&](const LoadModel& model) {
      return DecideActions({now_, id, model, topology_, cluster_.groups, settings_, snapshots},
                           nodes_[id].history, cluster_.random);
    });
    for (const PlannedMove& planned : actions.moves) {
      const auto offer = std::ranges::find_if(planned.offers, [this](const RangeOffer& candidate) {
        return CallWithModel({candidate.target}, [&](const LoadModel& model) {
          return ShouldAcceptOffer(model, candidate, MeasureGroup(candidate.target));
        });
      });
      if (offer == planned.offers.end() || offer->reason == MoveReason::kDivide) continue;
      const Seconds duration(planned.move.size_bytes / kHandoffBytesPerSecond);
      moves_.push_back(
          {planned.move, *offer, now_ + std::chrono::duration_cast<Duration>(duration)});
    }
  }

  bool CompleteMove(const Move& move) {
    const std::uint64_t low = DecodeOffset(move.move.range.low);
    const std::uint64_t high = DecodeOffset(move.move.range.high);
    SplitBucket(low);
    SplitBucket(high);
    Group& source = groups_[move.offer.source.group];
    Group& target = groups_[move.offer.target];
    for (auto bucket = buckets_.lower_bound(low); bucket != buckets_.lower_bound(high); ++bucket) {
      target.low_bounds.insert(source.low_bounds.extract(bucket->first));
      bucket->second = {move.offer.target, now_, bucket->second.split_time};
    }
    const std::uint64_t size_bytes = CountBytes(low, high);
    source.size_bytes -= std::min(source.size_bytes, size_bytes);
    target.size_bytes += size_bytes;
    copied_bytes_ += size_bytes;
    ++move_count_;
    nodes_[move.offer.source.leader].history.groups[move.offer.source.group].RecordMove(move.move,
                                                                                        now_);
    return true;
  }

  const LoadOptions options_;
  const std::uint64_t block_records_ = (64 << 10) / options_.record_bytes;
  const std::uint64_t stream_records_ = options_.bytes_per_node * options_.node_count /
                                        kReplicasPerGroup / options_.stream_count /
                                        options_.record_bytes / block_records_ * block_records_;
  TestCluster cluster_{options_.node_count, 3};
  Topology topology_;
  ClusterMeans means_;
  const ClusterSettings settings_;
  TimePoint now_ = TimePoint() + 1h;
  std::map<NodeId, Node> nodes_;
  std::map<GroupId, Group> groups_;
  std::map<std::uint64_t, Bucket> buckets_;  // By low bound. The last one only marks the end.
  std::vector<std::uint64_t> stream_offsets_;
  std::list<Move> moves_;
  std::size_t move_count_ = 0;
  std::uint64_t copied_bytes_ = 0;
};

// Expects even nodes after the load, and no move soon after it. Returns the copied fraction.
double CheckBulkLoad(const LoadOptions& options) {
  BulkLoadModel model(options);
  while (model.RunStep()) {
  }
  EXPECT_LT(model.GetMaxDataRatio(), 1.3);
  model.RunFor(15s);
  const std::size_t move_count = model.move_count();
  model.RunFor(30s);
  EXPECT_EQ(model.move_count(), move_count);
  return model.GetCopiedFraction();
}

TEST(BulkLoadTest, FewStreamsOfLargeRecordsEndEven) {
  CheckBulkLoad({.node_count = 24,
                 .stream_count = 12,
                 .bytes_per_node = 6'000'000'000,
                 .record_bytes = 16 << 10,
                 .max_stream_rate = 6000});
}

TEST(BulkLoadTest, OneStreamRotatesAndCopiesLittle) {
  EXPECT_LT(CheckBulkLoad({.node_count = 12,
                           .stream_count = 1,
                           .bytes_per_node = 2'000'000'000,
                           .max_stream_rate = 1e6}),
            0.1);
}

TEST(BulkLoadTest, StreamsThatSaturateUnequalMachinesEndEvenAndCopyLittle) {
  EXPECT_LT(CheckBulkLoad({.node_count = 12,
                           .stream_count = 130,
                           .bytes_per_node = 4'000'000'000,
                           .max_stream_rate = 20'000}),
            0.1);
}

}  // namespace
}  // namespace rpstore::placement
