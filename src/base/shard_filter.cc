#include "base/shard_filter.h"

#include "base/checksum.h"
#include "base/error.h"
#include "base/key_route.h"

namespace rpstore {

Status ValidateShard(Shard shard) {
  if (shard.index < shard.count) return Status::Ok();
  return MakeStatus(StatusCode::kInvalidArgument,
                    "the shard is {}/{}; its index counts from 0, and must be below the count",
                    shard.index, shard.count);
}

bool IsKeyInShard(std::string_view key, Shard shard) {
  if (shard.count == 1) return true;
  const std::string_view route = GetRoute(key);
  return ComputeChecksum(route.empty() ? key : route) % shard.count == shard.index;
}

bool IsForeignSpan(std::string_view first_key, std::string_view last_key, Shard shard) {
  const std::string_view route = GetRoute(first_key);
  return !route.empty() && route == GetRoute(last_key) && !IsKeyInShard(first_key, shard);
}

std::optional<std::string> FindForeignRouteEnd(std::string_view bound, Shard shard) {
  if (IsKeyInShard(bound, shard) || GetRoute(bound).empty()) return std::nullopt;
  return GetRouteRange(GetRoute(bound)).high;
}

}  // namespace rpstore
