#include "controller/damaged_range_mover.h"

#include <algorithm>
#include <utility>

namespace rpstore {
namespace {

// A snapshot or the parity repairs most damage within this time.
constexpr Duration kMinSearchInterval = std::chrono::seconds(20);
// A search reads every file.
constexpr int kIntervalPerSearchDuration = 20;
constexpr Duration kRequestInterval = std::chrono::seconds(5);
constexpr int kMaxRequestedRanges = 256;
constexpr std::size_t kMaxBucketsPerRange = 64;

}  // namespace

DamagedRangeMover::DamagedRangeMover(ControllerContext& context, RangeMover& mover)
    : context_(context), mover_(mover) {
  context_.SetHandler<wire::DamagedRangesRequest>(
      MessageType::kMoveDamagedRanges, [this](const auto& request, const Incoming& incoming) {
        if (!is_moving_) MoveRanges(GroupId{request.group()}, SelectRanges(request));
        context_.ReplyWithStatus(incoming.reply_token, Status::Ok());
      });
}

void DamagedRangeMover::RunRound() {
  const TimePoint now = context_.runtime.Now();
  std::map<GroupId, DamagedReplica> previous = std::exchange(replicas_, {});
  for (const Replica* replica : context_.groups.ListReplicas()) {
    if (!replica->GetStatus().damaged) continue;
    auto entry =
        previous.try_emplace(replica->group(), DamagedReplica{now + kMinSearchInterval}).first;
    DamagedReplica& damaged = replicas_[replica->group()] = std::move(entry->second);
    BucketGroup* group = context_.buckets.FindGroup(replica->group());
    if (group == nullptr) continue;
    if (now >= damaged.next_search_time && damaged.running_search.expired())
      StartSearch(*group, damaged);
    if (damaged.unreadable_keys && !replica->IsLeader() && now >= damaged.next_request_time) {
      damaged.next_request_time = now + kRequestInterval;
      SendRequest(replica->GetRoute(), *damaged.unreadable_keys);
    }
  }
}

void DamagedRangeMover::StartSearch(BucketGroup& group, DamagedReplica& damaged) {
  const auto search = std::make_shared<char>();
  damaged.running_search = search;
  damaged.next_search_time = context_.runtime.Now() + kMinSearchInterval;
  group.FindDamagedRanges(
      context_.Guard([this, search, id = group.replica().group(),
                      start_time = context_.runtime.Now()](const std::vector<KeyRange>& ranges) {
        const auto entry = replicas_.find(id);
        if (entry == replicas_.end()) return;
        const TimePoint now = context_.runtime.Now();
        entry->second.next_search_time =
            now + std::max(kMinSearchInterval, kIntervalPerSearchDuration * (now - start_time));
        CoverageSet& keys = entry->second.unreadable_keys.emplace();
        for (const KeyRange& range : ranges) keys.Add(range);
      }));
}

void DamagedRangeMover::SendRequest(const GroupRoute& route, const CoverageSet& unreadable_keys) {
  const auto leader = context_.membership.nodes().find(route.leader);
  if (leader == context_.membership.nodes().end() || unreadable_keys.empty()) return;
  wire::DamagedRangesRequest request;
  request.set_group(ToInteger(route.group));
  for (const KeyRange& range : unreadable_keys.ListCovered(KeyRange::All())) {
    if (request.ranges_size() == kMaxRequestedRanges) break;
    wire::DamagedRangesRequest::Range& message = *request.add_ranges();
    message.set_low(range.low);
    message.set_high(range.high);
  }
  context_.CallForStatus(leader->second.peer, MessageType::kMoveDamagedRanges, request,
                         [](const Status& /*status*/) {});
}

std::vector<KeyRange> DamagedRangeMover::SelectRanges(
    const wire::DamagedRangesRequest& request) const {
  const BucketGroup* group = context_.FindLedGroup(GroupId{request.group()});
  // An intact leader repairs the follower with a snapshot.
  const auto own = replicas_.find(GroupId{request.group()});
  if (group == nullptr || own == replicas_.end() || !own->second.unreadable_keys) return {};
  std::vector<KeyRange> ranges;
  for (const wire::DamagedRangesRequest::Range& message : request.ranges()) {
    const KeyRange requested{message.low(), message.high()};
    if (requested.empty()) continue;
    for (const KeyRange& readable : own->second.unreadable_keys->ListGaps(requested)) {
      for (const BucketDescriptor& bucket :
           group->ListBuckets(readable, kMaxBucketsPerRange, /*reverse=*/false)) {
        ranges.push_back(readable.Intersect(bucket.range));
      }
    }
  }
  return ranges;
}

void DamagedRangeMover::MoveRanges(GroupId source, std::vector<KeyRange> ranges) {
  BucketGroup* group = context_.FindLedGroup(source);
  is_moving_ = false;
  if (ranges.empty() || group == nullptr) return;
  const std::vector<const GroupRoute*> targets = placement::SampleTargets(
      context_.membership.nodes(), context_.membership.groups(), context_.GetTopology(),
      group->replica().GetRoute(), placement::MoveReason::kDamage, 1, context_.runtime.random());
  if (targets.empty()) return;
  is_moving_ = true;
  const KeyRange range = std::move(ranges.back());
  ranges.pop_back();
  // The follower repeats its request, so a failure needs no handling.
  mover_.MoveRange(placement::MoveReason::kDamage, source, {range}, targets.front()->group,
                   [this, source, ranges = std::move(ranges)](const Status& /*status*/) {
                     context_.runtime.Post(
                         context_.Guard([this, source, ranges] { MoveRanges(source, ranges); }));
                   });
}

}  // namespace rpstore
