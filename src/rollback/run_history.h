#pragma once

#include <cstdint>
#include <vector>

#include "base/ids.h"

namespace rpstore {

// A WAL sequence in one run of a node.
struct WalPosition {
  Incarnation run{};
  std::uint64_t sequence = 0;
  // Rises when the replicas have recorded a rollback. A position with a lower count than the disk's
  // predates that, and is no evidence of a further one.
  std::uint64_t rollback_count = 0;
  bool operator==(const WalPosition&) const = default;
};

// The latest runs of a node, each with the WAL sequence that its start recovered. Every start
// raises the sequence beyond that of any lost batch, so the current one proves nothing.
class RunHistory {
 public:
  static constexpr std::size_t kMaxRunCount = 64;

  // `earlier_starts` are saved ones, oldest first. Some may be missing.
  RunHistory(std::vector<WalPosition> earlier_starts, WalPosition current_start);

  const std::vector<WalPosition>& starts() const { return starts_; }
  Incarnation GetCurrentRun() const { return starts_.back().run; }
  // Returns whether this disk lacks batches that the node had synced at `reported`. Requires that
  // the start of a run is saved before it reports a position.
  bool IsContradictedBy(WalPosition reported) const;

 private:
  std::vector<WalPosition> starts_;
};

}  // namespace rpstore
