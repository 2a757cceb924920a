#include "transfer/chain/run_name.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <vector>

#include "transfer/backup_format.h"

namespace rpstore::chain {
namespace {

constexpr std::uint32_t kMaxPoint = 99'999'999;

bool ParseMicroseconds(absl::string_view text, Timestamp& time) {
  std::int64_t count = 0;
  if (!absl::SimpleAtoi(text, &count)) return false;
  time = Timestamp(std::chrono::microseconds(count));
  return true;
}

}  // namespace

std::optional<RunName> RunName::Parse(std::string_view file_name) {
  const std::vector<absl::string_view> fields =
      absl::StrSplit(absl::string_view(file_name.data(), file_name.size()), absl::ByAnyChar("-."));
  RunName name;
  if (fields.size() < 8 || !absl::SimpleAtoi(fields[0], &name.first_point) ||
      !absl::SimpleAtoi(fields[1], &name.shard.index) ||
      !absl::SimpleAtoi(fields[3], &name.shard.count) ||
      !absl::SimpleHexAtoi(fields[4], &name.cluster_id) ||
      !ParseMicroseconds(fields[5], name.start_time) ||
      !absl::SimpleHexAtoi(fields[6], &name.nonce)) {
    return std::nullopt;
  }
  if (fields.size() == 10 && (!absl::SimpleAtoi(fields[7], &name.end.emplace(End{}).last_point) ||
                              !ParseMicroseconds(fields[8], name.end->time))) {
    return std::nullopt;
  }
  const bool is_valid = name.shard.index < name.shard.count && name.first_point > 0 &&
                        name.first_point <= name.GetLastPoint() &&
                        name.GetLastPoint() <= kMaxPoint && name.Format() == file_name;
  return is_valid ? std::optional(name) : std::nullopt;
}

std::string RunName::FormatId() const {
  return fmt::format("{:08}-{}-of-{}-{:016x}-{}-{:08x}", first_point, shard.index, shard.count,
                     cluster_id, start_time.time_since_epoch().count(), nonce);
}

std::string RunName::Format() const {
  if (!end) return FormatId() + ".begun";
  return fmt::format("{}-{:08}-{}.rprun", FormatId(), end->last_point,
                     end->time.time_since_epoch().count());
}

std::string RunName::GetPath() const { return fmt::format("{}/{}", kRunDirectory, Format()); }

std::string RunName::GetPartDirectory() const { return "parts/" + FormatId(); }

std::string RunName::GetPartPath(std::uint32_t file_index) const {
  return GetPartDirectory() + "/" + GetPartName(file_index);
}

}  // namespace rpstore::chain
