#pragma once

#include <string>
#include <string_view>

#include "rpstore/changes.h"

namespace rpstore {

// Parses "I/N", such as "3/16". Errors are kInvalidArgument.
Result<Shard> ParseShard(std::string_view text);

// Appends `batch` as JSON Lines in key order: records as by AppendJsonRecord, and
// {"erase":{"from":...,"to":...}} or {"lost":...} before the records of each interval.
void AppendChangeLines(const ChangeBatch& batch, std::string& output);
// Appends `batch` as one object with "erased", "lost", "records", "cursor" and "complete".
void AppendChangeObject(const ChangeBatch& batch, bool is_complete, std::string& output);

}  // namespace rpstore
