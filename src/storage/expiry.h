#pragma once

#include <string_view>
#include <vector>

#include "format/block.h"
#include "rpstore/key_codec.h"
#include "storage/segment_file.h"

namespace rpstore::storage {

// Returns the time in a codec key, and Timestamp::max() for any other key.
Timestamp GetKeyTime(std::string_view key);

// Hides the codec keys whose time is before a cutoff. All versions of a key expire together, so
// dropping an expired entry never uncovers an older one. Thread-safe.
class ExpiryFilter {
 public:
  ExpiryFilter() = default;
  explicit ExpiryFilter(Timestamp cutoff) : cutoff_(cutoff) {}

  bool is_active() const { return cutoff_ != Timestamp::min(); }
  Timestamp cutoff() const { return cutoff_; }
  bool IsExpired(std::string_view key) const { return is_active() && GetKeyTime(key) < cutoff_; }

  void FilterEntries(std::vector<Entry>& entries) const;
  // Encodes again, or removes, the blocks that have expired entries. With kCachedOnly it returns
  // kUnavailable if that would take too long for the event loop.
  Status FilterRuns(std::vector<BlockRun>& runs, IoMode mode) const;

 private:
  bool MayHaveExpiredKeys(std::string_view first_key, std::string_view last_key) const;

  Timestamp cutoff_ = Timestamp::min();
};

}  // namespace rpstore::storage
