// The three-way merge of a salvaged backup, its base and a running cluster. See
// docs/guide/salvage.md.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "transfer/restore.h"
#include "transfer/salvaged_reader.h"

namespace rpstore {

// A key whose state in the salvaged copy differs from that in the base. No value means absent.
struct SalvagedChange {
  std::string key;
  std::optional<std::string> base_value;
  std::optional<std::string> salvaged_value;
  // False if the base did not own the key or could not read it. The cluster may then have had the
  // record and erased it since, so the change must not be applied.
  bool has_base = true;
  // The copy lacks the key, but a retention period that it no longer knows may have expired it. So
  // the change must not be applied.
  bool may_have_expired = false;
  // The base has a write of the key that the copy's history lacks. So `base_value` is not the state
  // from which the copy continued, and the change is a conflict.
  bool has_diverged_base = false;

  bool operator==(const SalvagedChange&) const = default;
};

// Passes the changes in `range` to `consume` in key order, until it returns an error. Fails with
// kInvalidArgument, before any change, unless all backups were salvaged from one generation of
// one group, and `salvaged` and its fallbacks are at least as new as `base`.
Status ListSalvagedChanges(const VerifiedBackup& salvaged, const VerifiedBackup& base,
                           const KeyRange& range,
                           const std::function<Status(SalvagedChange)>& consume);

struct MergeSummary {
  RestoreSummary writes;  // Without part numbers: a failed merge is repeated whole.
  std::uint64_t erased_count = 0;
  std::uint64_t deferred_count = 0;         // Puts and erasures that need `overwrite`.
  std::uint64_t skipped_count = 0;          // Records without SalvagedChange::has_base.
  std::vector<KeyRegion> skipped_regions;   // Contain those records.
  bool has_unreadable_keys = false;         // See ListUnreadableRegions.
  std::uint64_t undetermined_count = 0;     // Keys with SalvagedChange::may_have_expired.
  std::uint64_t possibly_erased_count = 0;  // Absent keys with LaterErasure::kPossible.
};

// Applies each change to a key that still has its base value, and passes every key that both sides
// have changed to `report_conflict`, also one that the cluster has erased since the base. Only
// inserts are atomic, so puts and erasures need `options.overwrite`. Ignores `options.first_part`.
MergeSummary MergeSalvagedBackup(Client& client, const VerifiedBackup& salvaged,
                                 const VerifiedBackup& base, const RestoreOptions& options,
                                 const std::function<void(std::string_view key)>& report_conflict);

// Stores the records that SalvagedReader returns for `salvaged`. Ignores `options.first_part`.
RestoreSummary RestoreWithFallbacks(Client& client, const VerifiedBackup& salvaged,
                                    const RestoreOptions& options);

}  // namespace rpstore
