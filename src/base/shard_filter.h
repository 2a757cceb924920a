#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "rpstore/changes.h"

namespace rpstore {

// Returns kInvalidArgument unless `index` is below `count`.
Status ValidateShard(Shard shard);
// Saved cursors depend on this function, so it can never change.
bool IsKeyInShard(std::string_view key, Shard shard);
// Returns true only if all keys from `first_key` to `last_key` lie in one route of another shard.
bool IsForeignSpan(std::string_view first_key, std::string_view last_key, Shard shard);
// If `bound` lies in a route of another shard, returns the end of that route's keys.
std::optional<std::string> FindForeignRouteEnd(std::string_view bound, Shard shard);

}  // namespace rpstore
