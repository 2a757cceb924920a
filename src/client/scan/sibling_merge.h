#pragma once

#include <span>
#include <vector>

#include "client/scan/scan_order.h"
#include "format/block.h"

namespace rpstore::client {

// Returns the entries of `runs` in scan order. There is at most one run per hash slot, and each is
// in scan order and not empty.
std::vector<Entry> MergeSiblings(std::vector<std::span<const Entry>> runs, ScanOrder order);

}  // namespace rpstore::client
