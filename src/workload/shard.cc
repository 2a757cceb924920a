#include "workload/shard.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "base/error.h"

namespace rpstore::workload {

Result<Shard> ParseShard(const std::string& text) {
  constexpr std::uint64_t kMaxShardCount = 4096;
  const std::vector<std::string> parts = absl::StrSplit(text, '/');
  Shard shard;
  if (parts.size() != 2 || !absl::SimpleAtoi(parts[0], &shard.index) ||
      !absl::SimpleAtoi(parts[1], &shard.count) || shard.index >= shard.count ||
      shard.count > kMaxShardCount) {
    return MakeError(StatusCode::kInvalidArgument, "shard \"{}\" is not I/N with 0 <= I < N <= {}",
                     text, kMaxShardCount);
  }
  return shard;
}

}  // namespace rpstore::workload
