#include "simulation/simulator/change_follower.h"

#include <algorithm>

namespace rpstore {
namespace {

using namespace std::chrono_literals;

// Each round adds all records of the range to the history.
constexpr int kMaxRounds = 60;

std::int64_t ToNanoseconds(TimePoint time) { return Duration(time.time_since_epoch()).count(); }

}  // namespace

ChangeFollower::ChangeFollower(SimCluster& cluster, KeyGenerator& keys, std::uint64_t seed)
    : cluster_(cluster),
      keys_(keys),
      random_(seed),
      client_(cluster.AddClient(
          {.max_image_entries = random_.DrawOneOf<std::size_t>({8, 65536, 65536})})),
      max_pause_(random_.DrawOneOf<Duration>({50ms, 1s, 1s, 10s})),
      interruption_probability_(random_.DrawOneOf({0.0, 0.1, 0.4})) {}

void ChangeFollower::Start(Duration duration) {
  end_time_ = cluster_.world().Now() + duration;
  cluster_.world().ScheduleAction(random_.DrawDuration(10ms, duration), [this] {
    CreateMirrors();
    StartRound();
  });
}

void ChangeFollower::CreateMirrors() {
  if (random_.DrawBoolean(0.3)) {
    range_ = {.from = keys_.DrawBound(), .to = keys_.DrawBound()};
    if (range_.from > *range_.to) range_.from.swap(*range_.to);
  }
  const std::uint32_t count = random_.DrawOneOf({1, 1, 1, 3});
  for (std::uint32_t index = 0; index < count; ++index) {
    mirrors_.emplace_back(
        client_, ChangeOptions{.from = range_.from, .to = range_.to, .shard = {index, count}});
  }
}

void ChangeFollower::StartRound() {
  round_start_time_ = cluster_.world().Now();
  if (random_.DrawBoolean(0.1)) client_.Restart();
  ContinueRound(0);
}

void ChangeFollower::ContinueRound(std::size_t mirror_index) {
  if (cluster_.world().Now() >= end_time_) return;
  if (mirror_index == mirrors_.size()) {
    RecordRound();
    return cluster_.world().ScheduleAction(random_.DrawDuration(1ms, max_pause_),
                                           [this] { StartRound(); });
  }
  is_window_pending_ = true;
  mirrors_[mirror_index].StartWindow(
      [this] { return DrawReaction(); }, random_.DrawDuration(10us, 50ms),
      [this, mirror_index](const Status& status) {
        is_window_pending_ = false;
        client_.machine().runtime().HitProbe(status.ok() ? "follower.window_completed"
                                                         : "follower.window_interrupted");
        cluster_.world().ScheduleAction(
            status.ok() ? Duration::zero() : random_.DrawDuration(1ms, 500ms),
            [this, next_index = mirror_index + (status.ok() ? 1 : 0)] {
              ContinueRound(next_index);
            });
      });
}

void ChangeFollower::RecordRound() {
  history::Operation scan = history::Operation::BeginScan(client_.machine().index(),
                                                          ToNanoseconds(round_start_time_), range_);
  ScanResult result;
  for (const ChangeMirror& mirror : mirrors_) {
    for (const auto& [key, value] : mirror.records()) result.records.push_back({key, value});
  }
  std::ranges::sort(result.records, {}, &Record::key);
  scan.Complete(ToNanoseconds(cluster_.world().Now()), result);
  if (scans_.size() < kMaxRounds) return scans_.push_back(std::move(scan));
  scans_[random_.DrawIndex(kMaxRounds)] = std::move(scan);
}

ChangeMirror::Reaction ChangeFollower::DrawReaction() {
  using Reaction = ChangeMirror::Reaction;
  if (!random_.DrawBoolean(interruption_probability_)) return Reaction::kContinue;
  return random_.DrawOneOf({Reaction::kStop, Reaction::kCrashBeforeSavingCursor});
}

Status ChangeFollower::CheckFinalState(const ExpiryTracker& expiry) {
  RP_CHECK(cluster_.world().RunUntil([this] { return !is_window_pending_; }, 10min));
  // Most of the first client's seeds may be lost.
  SimClient& client = cluster_.AddClient({.timeout = 30s});
  for (ChangeMirror& mirror : mirrors_) {
    mirror.set_client(client);
    // The first window may only complete an interrupted one.
    for (int count = 0; count < 2; ++count) {
      RP_RETURN_IF_ERROR(mirror.ApplyWindow().AddContext("final window"));
    }
    RP_RETURN_IF_ERROR(
        mirror.CompareWithScan([&](std::string_view key) { return expiry.MayHaveExpired(key); }));
  }
  return Status::Ok();
}

}  // namespace rpstore
