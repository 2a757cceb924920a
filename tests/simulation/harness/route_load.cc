#include "simulation/harness/route_load.h"

#include "rpstore/key_codec.h"

namespace rpstore {
namespace {

constexpr std::size_t kValueBytes = 60;

}  // namespace

RouteLoad::RouteLoad(SimCluster& cluster, int inserts_per_second, int route_count,
                     ClientOptions options)
    : client_(cluster.AddClient(std::move(options))),
      route_distribution_(route_count, 0.5, route_count + 0.5,
                          [](double rank) { return 1 / rank; }),
      timer_(client_.machine().runtime().ScheduleRepeating(
          Duration(std::chrono::seconds(1)) / inserts_per_second, [this] { StartInsert(); })) {}

void RouteLoad::Stop() {
  timer_.reset();
  RP_CHECK(client_.machine().world().RunUntil(
      [this] { return acknowledged_count_ + failed_count_ == started_count_; }));
}

void RouteLoad::StartInsert() {
  if (is_suspended_) return;
  Runtime& runtime = client_.machine().runtime();
  const Result<std::string> key =
      EncodeKey(fmt::format("R{}", first_route_index_ + route_distribution_(runtime.random())),
                std::chrono::floor<Timestamp::duration>(runtime.GetWallTime()),
                std::to_string(++started_count_));
  client_.StartWrite({{Mutation::Kind::kInsert, key.value(), std::string(kValueBytes, 'v')}},
                     guard_.Wrap([this, &runtime,
                                  start_time = runtime.Now()](const std::vector<Status>& statuses) {
                       max_latency_ = std::max(max_latency_, runtime.Now() - start_time);
                       ++(statuses.at(0).ok() ? acknowledged_count_ : failed_count_);
                       if (statuses.at(0).ok()) return;
                       last_error_ = statuses.at(0);
                       last_failed_start_time_ = std::max(last_failed_start_time_, start_time);
                     }));
}

}  // namespace rpstore
