#pragma once

#include <memory>
#include <string>
#include <vector>

#include "client/changes/window_state.h"
#include "rpstore/changes.h"

namespace rpstore::client {

// What a change window needs of a forward ScanStream beyond its ScanOptions.
struct ScanExtension {
  // If not empty, only these are scanned. They are ascending, disjoint and selected by the options.
  std::vector<KeyRange> ranges;
  Shard shard;  // The scan skips the keys of other shards.
  // If set, the scan reads only changes, and reports its pieces here.
  std::shared_ptr<WindowState> window;
  // Set with each batch, which may be empty: every record before this bound has been delivered.
  std::string frontier;
};

}  // namespace rpstore::client
