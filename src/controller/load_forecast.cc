#include "controller/load_forecast.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "runtime/rate_meter.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

// The age of another member's sample. This node reads its own rates directly.
constexpr Duration kSampleDelay = 1s;
constexpr Duration kMoveLifetime = 5s;

// The groups of one node are a random sample of all groups, and unlike gossip they show a rise of
// the load at once.
double EstimateTotalWriteRate(const BucketHost& buckets, std::size_t group_count) {
  std::vector<double> rates;
  for (const BucketGroup* group : buckets.groups()) rates.push_back(group->GetWritesPerSecond());
  if (rates.empty()) return 0;
  std::sort(rates.begin(), rates.end());
  const double median =
      rates.size() < placement::kReplicasPerGroup ? 0 : rates[(rates.size() - 1) / 2];
  return std::max(median * group_count, rates.back());
}

}  // namespace

LoadForecast::MoveHandle LoadForecast::AddMove(placement::LoadChanges changes) {
  return moves_.insert(moves_.end(), {std::move(changes)});
}

void LoadForecast::CompleteMove(MoveHandle move, Duration delay) {
  move->completion_time = context_.runtime.Now() + delay;
}

placement::LoadModel LoadForecast::BuildModel() {
  placement::ClusterMeans means = context_.GetMeans();
  const TimePoint now = context_.runtime.Now();
  const double local_estimate = EstimateTotalWriteRate(context_.buckets, means.group_count);
  // If gossip keeps contradicting the local estimate, this node's groups are all unusually busy.
  if (local_estimate <= means.GetTotalWritesPerSecond() + means.group_count) agreement_time_ = now;
  if (now - agreement_time_ < placement::GetSampleLifetime(means.node_count)) {
    means.RaiseTotalWritesPerSecond(local_estimate);
  }
  placement::LoadModel model(context_.membership.nodes(), means);

  const NodeInfo& self = context_.membership.self();
  model.AddLoad(self.peer.id, placement::ComputeNodeLoad(context_.MeasureRates()) -
                                  placement::ComputeNodeLoad(self.load));
  std::erase_if(moves_,
                [now](const Move& move) { return move.completion_time < now - kMoveLifetime; });
  for (const Move& move : moves_) {
    for (const placement::LoadChange& change : move.changes) {
      const TimePoint sample_time = change.node == self.peer.id ? now : now - kSampleDelay;
      const Duration age = sample_time - std::min(sample_time, move.completion_time);
      model.AddLoad(change.node, change.load * std::exp(-age / RateMeter::kTimeConstant));
    }
  }
  return model;
}

}  // namespace rpstore
