#include "membership/cluster_settings.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "base/checksum.h"
#include "base/error.h"
#include "base/ids.h"
#include "base/units.h"

namespace rpstore {
namespace {

constexpr std::uint64_t kMinBucketCapacityBytes = std::uint64_t{4} << 10;
constexpr std::uint64_t kMaxBucketCapacityBytes = std::uint64_t{1} << 30;
constexpr Duration kMinPeriod = std::chrono::seconds(1);
constexpr std::string_view kReservationSuffix = "/reserved";
constexpr std::string_view kRevocationPrefix = "revoked/";

// These are indexed by enumerator.
//
// `scatter` balances data better (max/mean 1.04 instead of 1.13). It is off because it moves nearly
// every byte once, and nothing by load. Use it if even disks matter more than latency, or to test
// handoffs. See journal/placement.md.
constexpr std::array<std::string_view, 2> kPlacementNames = {"balanced", "scatter"};
// `image` and `broadcast` need no index pages, and save a forward on a miss. They are off because
// each miss, or each request, costs a message per node. Use them only to compare the RP* variants.
// See journal/rp-star-variants.md.
constexpr std::array<std::string_view, 3> kAddressingNames = {"broadcast", "image", "index"};
constexpr std::array<std::string_view, 2> kLoadSplitNames = {"tail", "median"};

template <typename Enum>
Result<Enum> ParseEnumerator(std::span<const std::string_view> names, const std::string& text) {
  const auto found = std::find(names.begin(), names.end(), text);
  if (found != names.end()) return static_cast<Enum>(found - names.begin());
  return MakeError(StatusCode::kInvalidArgument, "\"{}\" is not one of: {}", text,
                   fmt::join(names, ", "));
}

Result<std::uint64_t> ParseBucketCapacity(const std::string& text) {
  Result<std::uint64_t> size = ParseSize(text);
  if (!size || (*size >= kMinBucketCapacityBytes && *size <= kMaxBucketCapacityBytes)) return size;
  return MakeError(StatusCode::kInvalidArgument, "\"{}\" is outside the range {} to {}", text,
                   FormatSize(kMinBucketCapacityBytes), FormatSize(kMaxBucketCapacityBytes));
}

Result<Duration> ParsePeriod(const std::string& text) {
  Result<Duration> period = ParseDuration(text);
  if (!period || *period >= kMinPeriod) return period;
  return MakeError(StatusCode::kInvalidArgument, "\"{}\" is below the minimum of {}", text,
                   FormatDuration(kMinPeriod));
}

std::uint64_t ComputeCutoffUs(WallTime time, std::optional<Duration> period) {
  if (!period) return 0;
  return std::max(time.time_since_epoch() - *period, Duration::zero()) /
         std::chrono::microseconds(1);
}

}  // namespace

SettingEntry SettingEntry::Create(std::uint64_t version, const std::string& value,
                                  WallTime change_time, std::optional<WallTime> check_time) {
  const auto format_line = [](WallTime time) {
    return fmt::format("\n{}", time.time_since_epoch() / std::chrono::milliseconds(1));
  };
  return {version, value + format_line(change_time) + (check_time ? format_line(*check_time) : "")};
}

std::string GetReservationName(const std::string& name) {
  return name + std::string(kReservationSuffix);
}

std::string GetRevocationName(const std::string& certificate_id) {
  return std::string(kRevocationPrefix) + certificate_id;
}

Status ClusterSettings::SetValue(const std::string& name, const std::string& value) {
  const auto assign = [&name](auto& field, const auto& parsed) {
    if (!parsed) return parsed.error().AddContext(name);
    field = *parsed;
    return Status::Ok();
  };
  if (name == "bucket-capacity") return assign(bucket_capacity_bytes, ParseBucketCapacity(value));
  if (name == "placement") {
    return assign(placement, ParseEnumerator<PlacementPolicy>(kPlacementNames, value));
  }
  if (name == "addressing") {
    return assign(addressing, ParseEnumerator<Addressing>(kAddressingNames, value));
  }
  if (name == "load-split") {
    return assign(load_split, ParseEnumerator<LoadSplit>(kLoadSplitNames, value));
  }
  if (name == "replace-after") return assign(replace_after, ParsePeriod(value));
  if (name == "retention") {
    if (value != "none") return assign(retention, ParsePeriod(value));
    retention.reset();
    return Status::Ok();
  }
  return MakeStatus(StatusCode::kInvalidArgument,
                    "unknown setting \"{}\"; the settings are addressing, bucket-capacity, "
                    "load-split, placement, replace-after and retention",
                    name);
}

Status ClusterSettings::ApplyEntry(const std::string& name, SettingEntry entry) {
  if (name.starts_with(kRevocationPrefix)) {
    if (revocations.insert_or_assign(name.substr(kRevocationPrefix.size()), entry.text).second)
      revocation_digest ^= ComputeChecksum(name);
    return Status::Ok();
  }
  const SettingEntry& stored = entries[name] = std::move(entry);
  if (name.ends_with(kReservationSuffix)) return Status::Ok();
  std::vector<std::string> lines = absl::StrSplit(stored.text, '\n');
  lines.resize(4);
  RP_RETURN_IF_ERROR(SetValue(name, lines[0]));
  if (name == "retention") {
    std::uint64_t time_ms = 0;
    if (!absl::SimpleAtoi(lines[1], &time_ms)) time_ms = stored.version;  // Saved by 0.4.0.
    retention_change_time = WallTime(std::chrono::milliseconds(time_ms));
    if (!absl::SimpleAtoi(lines[2], &time_ms)) time_ms = 0;
    retention_check_time = WallTime(std::chrono::milliseconds(time_ms));
    suspended_retention = lines[3];
  }
  return Status::Ok();
}

SettingEntry ClusterSettings::GetEntry(const std::string& name) const {
  const auto entry = entries.find(name);
  return entry == entries.end() ? SettingEntry() : entry->second;
}

std::uint64_t ClusterSettings::GetHighestVersion(const std::string& name) const {
  return std::max(GetEntry(name).version, GetEntry(GetReservationName(name)).version);
}

SettingEntry ClusterSettings::CreateRetentionSuspension() const {
  // Outranks 4,000 successful changes that a full disk has left only in a log that is not applied
  // yet.
  constexpr std::uint64_t kVersionStep = std::uint64_t{1} << 48;
  SettingEntry entry = SettingEntry::Create(GetHighestVersion("retention") + kVersionStep, "none",
                                            retention_change_time, /*check_time=*/WallTime());
  entry.text += '\n' + (retention ? FormatDuration(*retention) : suspended_retention);
  return entry;
}

std::uint64_t ClusterSettings::GetConfirmedCutoffUs() const {
  return ComputeCutoffUs(retention_change_time, retention);
}

std::uint64_t ClusterSettings::GetCheckedCutoffUs() const {
  return ComputeCutoffUs(retention_check_time, retention);
}

std::map<std::string, std::string> ClusterSettings::ListValues() const {
  return {{"addressing", std::string(kAddressingNames[ToInteger(addressing)])},
          {"bucket-capacity", FormatSize(bucket_capacity_bytes)},
          {"load-split", std::string(kLoadSplitNames[ToInteger(load_split)])},
          {"placement", std::string(kPlacementNames[ToInteger(placement)])},
          {"replace-after", FormatDuration(replace_after)},
          {"retention", retention ? FormatDuration(*retention) : "none"}};
}

}  // namespace rpstore
