#include "bucket/leader/clock_logger.h"

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace rpstore::bucket {
namespace {

using std::chrono::milliseconds;

// Bounds the entries that any number of windows cause, and adds to their latency.
constexpr Duration kMinProposalInterval = milliseconds(20);
constexpr Duration kSampleInterval = milliseconds(1000);
constexpr Duration kSampleTimeout = milliseconds(500);
constexpr Duration kMaxSampleAge = 5 * kSampleInterval;
constexpr CommitTime kMaxAgreeingOffsetMs = 1000;
constexpr Duration kFullDiskTimeout = milliseconds(300);  // The log itself may be full.
constexpr int kFullDiskBackoffDivisor = 8;
constexpr std::size_t kMaxCalls = 4096;

CommitTime ToCommitTime(std::uint64_t time_us) { return std::min(time_us / 1000, kMaxCommitTime); }

}  // namespace

ClockLogger::~ClockLogger() {
  const Status status = MakeNotLeaderStatus(context_.state.group);
  CompleteCalls(MakeError(status));
  for (auto& done : wall_time_calls_) context_.host.DeferCallback(std::move(done), status);
}

void ClockLogger::AdvanceClock(Callback<Result<CommitTime>> done) {
  if (context_.state.cluster_version < ClusterVersion::kRelease07 || calls_.size() >= kMaxCalls) {
    return context_.host.DeferCallback(
        std::move(done), MakeError(StatusCode::kUnavailable,
                                   "the group has not logged the upgrade, or has too many calls"));
  }
  if (!context_.IsAnyDiskFull()) {
    disk_full_time_.reset();
  } else if (!IsProposalDueOnFullDisk()) {
    return context_.host.DeferCallback(std::move(done),
                                       Result<CommitTime>(context_.state.commit_time));
  } else if (!full_disk_timer_) {
    full_disk_timer_ = context_.host.runtime.Schedule(
        kFullDiskTimeout, [this] { CompleteCalls(context_.state.commit_time); });
  }
  calls_.push_back(std::move(done));
  SampleMemberClocks();
  ProposeIfDue();
}

void ClockLogger::RaiseClockToWallTime(Callback<Status> done) {
  wall_time_calls_.push_back(std::move(done));
  SampleMemberClocks();
  ProposeWallTimeIfDue();
}

void ClockLogger::SampleMemberClocks() {
  HostContext& host = context_.host;
  if (host.runtime.Now() < next_sample_time_) return;
  next_sample_time_ = host.runtime.Now() + kSampleInterval;
  const std::vector<Peer> members = context_.replica.GetRoute().members;
  std::erase_if(samples_, [&](const auto& entry) {
    return std::ranges::find(members, entry.first, &Peer::id) == members.end();
  });
  for (const Peer& member : members) {
    if (member.id == host.membership.self().peer.id) continue;
    ++pending_sample_count_;
    auto record_sample = [this, id = member.id](const Result<Incoming>& reply) {
      --pending_sample_count_;
      if (wire::ClockReading reading; reply && reply->ParseBody(reading)) {
        samples_[id] = {ToCommitTime(reading.time_us()), context_.host.runtime.Now()};
      }
      ProposeWallTimeIfDue();
      ProposeIfDue();
    };
    host.transport.Call(member, MessageType::kReadClock, wire::ClockReading(), {}, kSampleTimeout,
                        guard_.Wrap(std::move(record_sample)));
  }
}

CommitTime ClockLogger::ComputeRecoveryTime(CommitTime surveyed_time) const {
  const GroupState& state = context_.state;
  // Compatibility with 0.6.0: it would ignore the time, and its replicas would diverge.
  if (surveyed_time == 0 && state.cluster_version < ClusterVersion::kRelease07 &&
      !context_.host.membership.version_gate().IsEnabled(ClusterVersion::kRelease07)) {
    return 0;
  }
  return std::max({surveyed_time, state.commit_time, ListWallTimes(Duration::max()).back()}) + 1;
}

std::vector<CommitTime> ClockLogger::ListWallTimes(Duration max_sample_age) const {
  std::vector<CommitTime> times = {ToCommitTime(context_.host.GetWallTimeUs())};
  for (const auto& [id, sample] : samples_) {
    const Duration age = context_.host.runtime.Now() - sample.arrival_time;
    if (age <= max_sample_age) times.push_back(sample.wall_time + age / milliseconds(1));
  }
  std::ranges::sort(times);
  return times;
}

// The rest of the log is for the erasures that free the disk. So an entry follows only a change,
// which windows would otherwise repeat, or an interval that grows with the disk's time as full.
bool ClockLogger::IsProposalDueOnFullDisk() {
  const TimePoint now = context_.host.runtime.Now();
  if (!disk_full_time_) disk_full_time_ = now;
  if (is_proposing_) return now - proposal_time_ < kFullDiskTimeout;
  return context_.state.commit_time == 0 || has_changes_ ||
         now - proposal_time_ >= (now - *disk_full_time_) / kFullDiskBackoffDivisor;
}

void ClockLogger::ProposeIfDue() {
  if (calls_.empty() || is_proposing_) return;
  Runtime& runtime = context_.host.runtime;
  if (runtime.Now() < next_proposal_time_) {
    timer_ = runtime.Schedule(next_proposal_time_ - runtime.Now(), [this] { ProposeIfDue(); });
    return;
  }
  const std::vector<CommitTime> times = ListWallTimes(kMaxSampleAge);
  if (times.size() == 1) {
    if (pending_sample_count_ > 0) return;
    return CompleteCalls(MakeError(StatusCode::kUnavailable, "no member has stated its clock"));
  }
  is_proposing_ = true;
  has_changes_ = false;
  proposal_time_ = runtime.Now();
  next_proposal_time_ = runtime.Now() + kMinProposalInterval;
  // Even while it is ahead of the wall clocks, each window must be able to pass the last one.
  const wire::BucketCommand command =
      MakeClockCommand(std::max(times[(times.size() - 1) / 2], context_.state.commit_time + 1));
  context_.proposer.Propose(command, guard_.Wrap([this](const Status& status) {
    is_proposing_ = false;
    status.ok() || full_disk_timer_ ? CompleteCalls(context_.state.commit_time)
                                    : CompleteCalls(MakeError(status));
  }));
  runtime.HitProbe("changes.clock_proposed");
}

void ClockLogger::ProposeWallTimeIfDue() {
  if (wall_time_calls_.empty()) return;
  const std::vector<CommitTime> times = ListWallTimes(kMaxSampleAge);
  // Two clocks that agree suffice, so a member that is down does not delay the writes.
  const bool is_agreed = times.size() > 1 && times.back() - times.front() <= kMaxAgreeingOffsetMs;
  if (!is_agreed && pending_sample_count_ > 0) return;
  // The later of two: a value that is too low hides writes, and one that is too high repeats them.
  if (const CommitTime time = times[times.size() / 2]; time > context_.state.commit_time) {
    Runtime& runtime = context_.host.runtime;
    if (!context_.replica.Propose(EncodeCommand(MakeClockCommand(time), {}), Urgency::kHigh)) {
      wall_time_retry_timer_ =
          runtime.Schedule(kMinProposalInterval, [this] { ProposeWallTimeIfDue(); });
      return;
    }
    runtime.HitProbe("changes.wall_time_proposed");
  }
  for (auto& done : std::exchange(wall_time_calls_, {})) done(Status::Ok());
}

wire::BucketCommand ClockLogger::MakeClockCommand(CommitTime time) const {
  wire::BucketCommand command;
  command.set_commit_time(time);
  command.set_history_age_ms(context_.GetHistoryAgeMs());
  return command;
}

void ClockLogger::CompleteCalls(const Result<CommitTime>& result) {
  full_disk_timer_.reset();
  for (auto& done : std::exchange(calls_, {})) context_.host.DeferCallback(std::move(done), result);
}

}  // namespace rpstore::bucket
