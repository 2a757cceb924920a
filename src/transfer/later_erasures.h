#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "routing/coverage_set.h"
#include "rpstore/changes.h"
#include "transfer/backup_format.h"

namespace rpstore {

enum class LaterErasure : std::uint8_t {
  kNone,
  kPossible,  // The key's bucket has joined its erasures into an interval that encloses the key.
  kCertain,
};

// Tells which keys of a base the cluster has erased since it recovered from that base. A recovery
// raises the group's clock, so every later erasure is in a change window that starts after the
// base's clock.
class LaterErasureFinder {
 public:
  // As Client::ReadChanges.
  using WindowReader =
      std::function<ChangeEnd(const ChangeOptions&, const std::function<bool(ChangeBatch)>&)>;

  // Reads nothing at or beyond `end_key`.
  LaterErasureFinder(const SalvageOrigin& base, std::string end_key, WindowReader read_window);

  // Keys must come in ascending order. The first one in each readable range of the base reads the
  // rest of that range. Any other key is read alone.
  Result<LaterErasure> FindErasure(const std::string& key);

 private:
  Status ReadErasures(const KeyRange& range);

  const CommitTime min_commit_time_;
  const std::string end_key_;
  const WindowReader read_window_;
  std::vector<KeyRange> base_ranges_;  // Ascending and disjoint.
  std::string read_end_;               // The erasures before this key have been read.
  CoverageSet certain_erasures_;
  CoverageSet possible_erasures_;
};

}  // namespace rpstore
