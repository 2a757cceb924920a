// Checks, online, that the replicas of each group hold the same data at one log position, and that
// the buckets tile the key space.

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <deque>
#include <set>
#include <utility>

#include "admin/commands.h"
#include "cluster_report/bucket_listing.h"
#include "cluster_report/cluster_collector.h"
#include "protocol/frame.h"
#include "routing/coverage_set.h"

namespace rpstore::admin {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(200);
constexpr Duration kMaxRoundDelay = std::chrono::minutes(10);
// A handoff or an election causes anomalies that disappear. Only one that is seen this many times
// in a row is reported.
constexpr int kMaxAttempts = 15;

class Verification : public std::enable_shared_from_this<Verification> {
 public:
  explicit Verification(InvocationPointer invocation)
      : invocation_(std::move(invocation)), context_(invocation_->context) {}

  void Start() {
    ScheduleCollection({}, [this] {
      for (const auto& [id, group] : cluster_->groups) next_round_groups_[id] = {};
      StartHashRound();
    });
  }

 private:
  struct GroupProgress {
    bool hash_requested = false;
    int failed_attempts = 0;
    int polls_without_hash = 0;
  };

  void ScheduleCollection(Duration delay, Task next_step) {
    auto on_report = [self = shared_from_this(),
                      next_step = std::move(next_step)](ClusterReportPointer cluster) mutable {
      self->cluster_ = std::move(cluster);
      next_step();
    };
    invocation_->ScheduleStep(delay, [this, on_report = std::move(on_report)]() mutable {
      if (!ReplyIfExpired())
        CollectClusterReport(context_, std::move(on_report), {.request = hash_request_});
    });
  }

  bool ReplyIfExpired() {
    if (!invocation_->IsAbandoned()) return false;
    problems_.push_back(fmt::format("the timeout expired before the end, with {} groups unchecked",
                                    unchecked_groups_.size()));
    Reply();
    return true;
  }

  // Each round has its own id, so that hashes of different log positions are never compared.
  void StartHashRound() {
    hash_request_.set_hash_id(context_.runtime.random()() | 1);
    unchecked_groups_ = std::exchange(next_round_groups_, {});
    CheckHashes();
  }

  void CheckHashes() {
    for (auto entry = unchecked_groups_.begin(); entry != unchecked_groups_.end();) {
      const auto group = cluster_->groups.find(entry->first);  // Absent if it retired meanwhile.
      const bool checked =
          group == cluster_->groups.end() || CheckGroup(group->second, entry->second);
      entry = checked ? unchecked_groups_.erase(entry) : std::next(entry);
    }
    if (!unchecked_groups_.empty())
      return ScheduleCollection(kPollInterval, [this] { CheckHashes(); });
    if (next_round_groups_.empty()) return CheckTiling();
    // A replica keeps only its latest hashes, so concurrent runs must back off for any to finish.
    max_round_delay_ = std::min(2 * max_round_delay_, kMaxRoundDelay);
    const Duration delay(context_.runtime.random()() % max_round_delay_.count());
    ScheduleCollection(std::min(delay, invocation_->deadline - context_.runtime.Now()),
                       [this] { StartHashRound(); });
  }

  // Returns whether this round is finished with `group`.
  bool CheckGroup(const GroupReport& group, GroupProgress& progress) {
    const auto has_reported = [&](const Peer& peer) {
      return group.FindReplica(peer.id) != nullptr;
    };
    if (!group.IsAvailable() || !absl::c_all_of(group.route.members, has_reported)) {
      if (++progress.failed_attempts < kMaxAttempts) return false;
      problems_.push_back(fmt::format("group {} cannot be checked: it waits for {}",
                                      FormatHexId(group.route.group), group.DescribeWait()));
      return true;
    }
    progress.failed_attempts = 0;
    if (!std::exchange(progress.hash_requested, true)) {
      RequestHash(group);
      return false;
    }
    std::vector<std::string> descriptions;
    bool agree = true;
    for (const Peer& member : group.route.members) {
      const wire::ReplicaReport& replica = *group.FindReplica(member.id);
      if (replica.hash_not_started() && ++progress.polls_without_hash == kMaxAttempts) {
        // The replica restarted, or received a snapshot, after the entry.
        context_.runtime.HitProbe("admin.hash_repeated");
        next_round_groups_[group.route.group] = {};
        return true;
      }
      if (!replica.has_hash() && !replica.has_hash_error()) return false;
      agree &= replica.has_hash() && replica.hash() == group.GetBestReplica().hash();
      descriptions.push_back(member.address + " has " +
                             (replica.has_hash() ? fmt::format("hash {:016x}", replica.hash())
                                                 : DecodeStatus(replica.hash_error()).ToString()));
    }
    if (!agree) {
      problems_.push_back(fmt::format("the replicas of group {} differ: {}",
                                      FormatHexId(group.route.group),
                                      fmt::join(descriptions, "; ")));
    }
    return true;
  }

  void RequestHash(const GroupReport& group) {
    wire::NodeReportRequest request = hash_request_;
    request.add_groups(ToInteger(group.route.group));
    request.set_start_hash(true);
    CollectReports(context_, {{NodeId{group.GetBestReplica().node()}, request}},
                   [self = shared_from_this(), id = group.route.group](const auto& reports) {
                     const auto progress = self->unchecked_groups_.find(id);
                     if (progress == self->unchecked_groups_.end()) return;
                     progress->second.hash_requested = !reports.empty();
                   });
  }

  // Each pass lists `unchecked_ranges_`, and the next pass lists the anomalies that it found.
  void CheckTiling() {
    if (unchecked_ranges_.empty()) return FinishPass();
    if (ReplyIfExpired()) return;
    ListBucketPage(context_, SelectListingSources(cluster_->SelectAllGroups()),
                   unchecked_ranges_.front(), kMaxBucketsPerPage, kReportTimeout,
                   [self = shared_from_this()](const BucketPage& page) {
                     self->CheckPage(page);
                     self->invocation_->ScheduleStep({}, [self] { self->CheckTiling(); });
                   });
  }

  void CheckPage(const BucketPage& page) {
    for (const BucketStats& bucket : page.buckets) {
      if (pass_count_ == 0 && bucket.descriptor.range.low >= page.range.low) ++bucket_count_;
    }
    for (const KeyRegion& gap : page.FindGaps()) anomalies_.emplace_back(gap, "no reachable owner");
    for (const KeyRegion& part : page.FindOverlaps()) anomalies_.emplace_back(part, "two owners");
    unchecked_ranges_.front().low = page.range.high;
    if (unchecked_ranges_.front().empty()) unchecked_ranges_.pop_front();
  }

  void FinishPass() {
    const bool is_last_pass = anomalies_.empty() || ++pass_count_ == kMaxAttempts;
    // A gap and an overlap may concern different slots of the same keys.
    CoverageSet suspected;
    for (const auto& [region, description] : std::exchange(anomalies_, {})) {
      suspected.Add(region.range);
      if (is_last_pass) problems_.push_back(region.ToString() + " has " + description);
    }
    if (is_last_pass) return Reply();
    absl::c_move(suspected.ListCovered(KeyRange::All()), std::back_inserter(unchecked_ranges_));
    ScheduleCollection(kPollInterval, [this] { CheckTiling(); });
  }

  void Reply() {
    constexpr std::size_t kMaxListedProblems = 1000;
    problems_.resize(std::min(problems_.size(), kMaxListedProblems));
    invocation_->reply(FormatJson({{"ok", problems_.empty()},
                                   {"groups", cluster_->groups.size()},
                                   {"buckets", bucket_count_},
                                   {"problems", problems_}}));
  }

  const InvocationPointer invocation_;
  const NodeContext& context_;
  wire::NodeReportRequest hash_request_;
  ClusterReportPointer cluster_ = std::make_shared<ClusterReport>();
  std::map<GroupId, GroupProgress> unchecked_groups_;
  std::map<GroupId, GroupProgress> next_round_groups_;
  std::deque<KeyRange> unchecked_ranges_ = {KeyRange::All()};
  std::vector<std::pair<KeyRegion, const char*>> anomalies_;
  Duration max_round_delay_ = std::chrono::seconds(1);
  int pass_count_ = 0;
  std::size_t bucket_count_ = 0;
  std::vector<std::string> problems_;
};

}  // namespace

void RunVerify(const InvocationPointer& invocation) {
  std::make_shared<Verification>(invocation)->Start();
}

}  // namespace rpstore::admin
