#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/commit_time.h"
#include "base/ids.h"
#include "rpstore/status.h"

namespace rpstore::client {

// The content of ChangeOptions::cursor. Its text is `rpc1.` and the URL-safe base64 of these
// fields and their checksum.
struct ChangeCursor {
  ClusterId cluster_id{};  // Zero until a node has answered.
  std::uint64_t selection_hash = 0;
  CommitTime min_commit_time = 0;  // Of the current window.
  // Set inside a window: the first undelivered key, and the lowest clock of the pieces so far.
  std::optional<std::string> resume_key;
  CommitTime lowest_clock = 0;  // Zero before the first piece.
  // For a full backup: the current window has the unchanged records too.
  bool has_all_records = false;
  // The reader's wall time at the previous window, if `min_commit_time` was far ahead of that.
  // Otherwise 0. A recovery that has lost the fast clocks has logged its loss in between.
  CommitTime reader_time = 0;

  bool operator==(const ChangeCursor&) const = default;
};

std::string EncodeCursor(const ChangeCursor& cursor);
// Returns kInvalidArgument unless `text` is a result of EncodeCursor.
Result<ChangeCursor> DecodeCursor(std::string_view text);

}  // namespace rpstore::client
