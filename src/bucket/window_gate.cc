#include "bucket/window_gate.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "base/planted_bug.h"
#include "base/upgrade.h"
#include "bucket/state/change_history.h"
#include "bucket/state/removal_list.h"
#include "bucket/state/untracked_changes.h"

namespace rpstore::bucket {
namespace {

using std::chrono::milliseconds;

constexpr Duration kRetryInterval = milliseconds(50);
constexpr Duration kCallTimeout = milliseconds(500);
constexpr Duration kMaxClockWait = milliseconds(1000);  // Outlasts an election.
constexpr std::size_t kMaxRemovalBytesPerInterval = std::size_t{256} << 10;

std::vector<Removal> ListWindowRemovals(const GroupState& state, const KeyRange& range,
                                        CommitTime min_time, CommitTime min_removal_time) {
  // Only a lost log can have issued a cursor above the current clock.
  if (state.commit_time < min_time) return {{.range = range, .is_lost = true}};
  std::vector<Removal> removals =
      ListRemovals(state, range, min_removal_time, kMaxRemovalBytesPerInterval);
  AddUntrackedRange(state, range, min_time, removals);
  return SubtractLaterErasures(removals);
}

}  // namespace

WindowGate::~WindowGate() {
  for (PendingRead& read : reads_) {
    host_.DeferCallback(std::move(read.done),
                        MakeError(StatusCode::kUnavailable, "the replica was closed"));
  }
}

void WindowGate::PinWindow(std::vector<KeyRange> intervals, const BarrierOptions& options,
                           const wire::WindowRequest& window, ReadGate::Done done) {
  const ClusterVersion version =
      std::max(state_.cluster_version, host_.membership.version_gate().version());
  if (Status status = CheckUpgradeFinalized(version, ClusterVersion::kRelease07, "reading changes");
      !status.ok()) {
    return host_.DeferCallback(std::move(done), MakeError(std::move(status)));
  }
  const TimePoint now = host_.runtime.Now();
  const CommitTime min_time = window.min_commit_time();
  const CommitTime min_removal_time =
      window.min_removal_time() == 0 ? min_time : std::min(min_time, window.min_removal_time());
  PendingRead read{std::move(intervals), options, min_time, min_removal_time, now, std::move(done)};
  if (committed_time_ != 0 && ToMicroseconds(now - answer_time_) < window.elapsed_us()) {
    return StartBarrier(std::move(read));
  }
  reads_.push_back(std::move(read));
  if (!retry_timer_) {
    retry_timer_ = host_.runtime.Schedule(kRetryInterval, [this] { RetryOrAbandon(); });
  }
  RequestClock();
}

void WindowGate::RequestClock() {
  if (std::exchange(is_requesting_, true)) return;
  auto on_answer = guard_.Wrap([this](const Result<CommitTime>& time) {
    is_requesting_ = false;
    if (!time) return;
    committed_time_ = *time;
    answer_time_ = host_.runtime.Now();
    retry_timer_.reset();
    for (PendingRead& read : std::exchange(reads_, {})) StartBarrier(std::move(read));
  });
  replica_.IsLeader() ? advance_clock_(std::move(on_answer)) : CallLeader(std::move(on_answer));
}

void WindowGate::CallLeader(Callback<Result<CommitTime>> done) {
  const GroupRoute route = replica_.GetRoute();
  const auto leader = std::ranges::find(route.members, route.leader, &Peer::id);
  if (leader == route.members.end()) return done(MakeError(MakeNotLeaderStatus(route.group)));
  wire::AdvanceClockRequest request;
  request.set_group(ToInteger(route.group));
  host_.transport.Call(*leader, MessageType::kAdvanceClock, request, {}, kCallTimeout,
                       [done = std::move(done)](const Result<Incoming>& incoming) mutable {
                         if (!incoming) return done(MakeError(incoming.error()));
                         wire::AdvanceClockReply reply;
                         if (incoming->ParseBody(reply)) return done(reply.commit_time());
                         done(MakeError(StatusCode::kCorruption, "malformed clock reply"));
                       });
  host_.runtime.HitProbe("changes.clock_requested_by_follower");
}

void WindowGate::RetryOrAbandon() {
  retry_timer_.reset();
  for (PendingRead& read : std::exchange(reads_, {})) {
    if (host_.runtime.Now() - read.arrival_time <
        std::min(kMaxClockWait, read.options.timeout / 2)) {
      reads_.push_back(std::move(read));
      continue;
    }
    host_.runtime.HitProbe("changes.clock_request_abandoned");
    read.has_leader_time = false;
    StartBarrier(std::move(read));
  }
  if (reads_.empty()) return;
  retry_timer_ = host_.runtime.Schedule(kRetryInterval, [this] { RetryOrAbandon(); });
  RequestClock();
}

// A follower learns of a commit only with the next message. It may still name `committed_time_`:
// every entry with an earlier time was committed before a new barrier, which thus waits for it.
void WindowGate::StartBarrier(PendingRead read) {
  BarrierOptions& options = read.options;
  options.timeout -= std::min(host_.runtime.Now() - read.arrival_time, options.timeout / 2);
  if (committed_time_ > state_.commit_time) {
    options.claim.reset();
    options.read_position.reset();
  }
  // The read gate calls this in the step in which it pins, or with an error.
  auto add_history = [&state = state_, min_time = read.min_commit_time,
                      min_removal_time = read.min_removal_time, committed_time = committed_time_,
                      has_leader_time = read.has_leader_time,
                      is_disk_full = host_.disk_space.pressure() == DiskPressure::kFull,
                      done = std::move(read.done)](
                         Result<std::vector<PinnedInterval>> pinned) mutable {
    if (!pinned) return done(std::move(pinned));
    const CommitTime time = std::max(state.commit_time, committed_time);
    // The buckets get the gap that may contain `min_time` with the entry that passes it.
    const bool is_current = has_leader_time && time == state.commit_time && time != 0;
    if ((state.commit_time < min_time && !is_current) ||
        (time == 0 && !has_leader_time && !is_disk_full)) {
      return done(MakeError(StatusCode::kUnavailable, "the group has not logged its clock yet"));
    }
    for (PinnedInterval& interval : *pinned) {
      interval.commit_time =
          std::max(time, kUnloggedClockTime) + (IsBugPlanted("window_skips_current_time") ? 1 : 0);
      interval.removals = ListWindowRemovals(state, interval.range, min_time, min_removal_time);
      interval.past_cutoff_us = state.past_cutoff_us;
    }
    done(std::move(pinned));
  };
  read_gate_.PinIntervals(std::move(read.intervals), options, std::move(add_history),
                          /*counts_as_load=*/false);
}

}  // namespace rpstore::bucket
