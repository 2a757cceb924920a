#include "cli/owned_regions.h"

#include <nlohmann/json.hpp>

#include <tuple>

#include "base/error.h"
#include "cli/operator/admin_client.h"
#include "protocol/json_bytes.h"
#include "routing/coverage_set.h"

namespace rpstore {
namespace {

Result<KeyRegion> GetBucketRegion(const nlohmann::json& bucket) {
  const Result<KeyRange> range = GetRangeFields(bucket);
  if (!range) return MakeError(range.error());
  if (bucket.value("slots", nlohmann::json()).is_null()) return KeyRegion{*range};
  // Compatibility with 0.7.0: it lists no masks.
  if (!bucket.contains("slot_mask")) {
    return MakeError(StatusCode::kUnavailable,
                     "{} is spread over several groups; pass an upgraded node in --seeds",
                     range->ToString());
  }
  return KeyRegion{*range, SlotMask(bucket.value("slot_mask", std::uint64_t{0}))};
}

Status CheckGroupExists(Client& client, const std::string& group_id) {
  nlohmann::json status;
  RP_RETURN_IF_ERROR(CallAdmin(client, "status", {}, status));
  for (const nlohmann::json& group : status["group_details"]) {
    if (group.value("id", "") == group_id) return Status::Ok();
  }
  return MakeStatus(StatusCode::kInvalidArgument, "the cluster has no group {}", group_id);
}

Result<std::vector<KeyRegion>> TryListOwnedRegions(Client& client, GroupId group,
                                                   const KeyRegion& region) {
  const std::string group_id = fmt::format("{:016x}", ToInteger(group));
  CoverageSet listed_keys;
  CoverageSet owned_keys;
  nlohmann::json arguments;
  SetRangeFields(arguments, region.range);
  while (!arguments.is_null()) {
    arguments["lists_slot_masks"] = true;
    nlohmann::json page;
    if (Status status = CallAdmin(client, "buckets", arguments, page); !status.ok()) {
      return MakeError(std::move(status));
    }
    for (const nlohmann::json& bucket : page["buckets"]) {
      const Result<KeyRegion> listed = GetBucketRegion(bucket);
      if (!listed) return MakeError(listed.error());
      listed_keys.Add(listed->range, listed->slots);
      if (bucket.value("group", "") == group_id) owned_keys.Add(listed->range, listed->slots);
    }
    arguments = page["next"];
  }
  if (const std::vector<KeyRegion> gaps = listed_keys.ListGapRegions(region); !gaps.empty()) {
    return MakeError(StatusCode::kUnavailable, "no owner of {} answers", gaps.front().ToString());
  }
  if (owned_keys.empty()) {
    if (Status status = CheckGroupExists(client, group_id); !status.ok())
      return MakeError(std::move(status));
  }
  return owned_keys.ListCoveredRegions(region);
}

}  // namespace

Result<std::vector<KeyRegion>> ListOwnedRegions(Client& client, GroupId group,
                                                const KeyRegion& region) {
  // The damaged replicas of a group close for some seconds after a start.
  Result<std::vector<KeyRegion>> regions;
  std::ignore = RetryWhileUnavailable(kSurveyCommandTimeout, std::chrono::milliseconds(500), [&] {
    regions = TryListOwnedRegions(client, group, region);
    return regions ? Status::Ok() : regions.error();
  });
  return regions;
}

}  // namespace rpstore
