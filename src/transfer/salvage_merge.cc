#include "transfer/salvage_merge.h"

#include <algorithm>
#include <deque>
#include <future>
#include <memory>
#include <vector>

#include "base/error.h"
#include "raft/generation.h"
#include "raft/term_history.h"
#include "routing/coverage_set.h"
#include "transfer/bulk_writer.h"
#include "transfer/later_erasures.h"

namespace rpstore {
namespace {

// With values of 1 MiB, each pending read holds up to three of them.
constexpr std::size_t kMaxPendingReads = 64;

// Tests keys in ascending order against a list of regions, in amortized constant time.
class RegionSweep {
 public:
  explicit RegionSweep(std::vector<KeyRegion> regions) : later_regions_(std::move(regions)) {
    std::sort(later_regions_.begin(), later_regions_.end(),
              [](const KeyRegion& left, const KeyRegion& right) {
                return left.range.low > right.range.low;
              });
  }

  bool Contains(std::string_view key) {
    for (; !later_regions_.empty() && later_regions_.back().range.low <= key;
         later_regions_.pop_back()) {
      open_regions_.push_back(std::move(later_regions_.back()));
    }
    std::erase_if(open_regions_,
                  [key](const KeyRegion& region) { return region.range.high <= key; });
    return std::any_of(open_regions_.begin(), open_regions_.end(),
                       [key](const KeyRegion& region) { return region.slots.Contains(key); });
  }

 private:
  std::vector<KeyRegion> later_regions_;  // By descending low bound.
  std::vector<KeyRegion> open_regions_;
};

enum class Absence : std::uint8_t { kNoChange, kErased, kErasedOrExpired };

// Decides why a salvaged backup lacks a key of its base. Keys come in ascending order.
class AbsenceClassifier {
 public:
  AbsenceClassifier(const SalvageOrigin& origin, const SalvageOrigin& base)
      : owned_(origin.regions),
        unreadable_(origin.unreadable_regions),
        erased_(origin.erased_regions),
        cutoff_(origin.cutoff),
        knows_every_cutoff_(origin.checkpoint_retention_version <= base.retention_version) {}

  Absence ClassifyKey(std::string_view key) {
    if (!owned_.Contains(key) || unreadable_.Contains(key)) return Absence::kNoChange;
    const std::optional<DecodedKey> decoded = DecodeKey(key);
    if (!decoded) return Absence::kErased;
    if (cutoff_ && decoded->time < *cutoff_) return Absence::kNoChange;
    return knows_every_cutoff_ || erased_.Contains(key) ? Absence::kErased
                                                        : Absence::kErasedOrExpired;
  }

 private:
  RegionSweep owned_;
  RegionSweep unreadable_;
  RegionSweep erased_;
  const std::optional<Timestamp> cutoff_;
  const bool knows_every_cutoff_;  // Since the base.
};

// Returns the regions of `salvaged` in `range` that `base` did not own or could not read.
std::vector<KeyRegion> ListRegionsWithoutBase(const SalvageOrigin& salvaged,
                                              const SalvageOrigin& base, const KeyRange& range) {
  CoverageSet readable_in_base;
  for (const KeyRegion& region : base.regions) readable_in_base.Add(region.range, region.slots);
  for (const KeyRegion& region : base.unreadable_regions) {
    readable_in_base.Remove(region.range, region.slots);
  }
  CoverageSet regions;
  for (const KeyRegion& region : salvaged.regions) {
    for (const KeyRegion& gap : readable_in_base.ListGapRegions(region)) {
      regions.Add(gap.range, gap.slots);
    }
  }
  return regions.ListCoveredRegions({range});
}

// Returns the keys that `base` has written in entries which the log of `salvaged` may lack.
std::vector<KeyRegion> ListDivergedRegions(const SalvageOrigin& salvaged,
                                           const SalvageOrigin& base) {
  const raft::TermHistory history(salvaged.term_starts);
  CoverageSet keys;
  for (const auto& [position, region] : base.uncommitted_writes) {
    if (position.term != salvaged.position.term &&
        !history.Includes(position, salvaged.position.index)) {
      keys.Add(region.range, region.slots);
    }
  }
  return keys.ListCoveredRegions({KeyRange::All()});
}

// Returns the origin of `salvaged` if it may be merged against `base`.
Result<const SalvageOrigin*> CheckBase(const VerifiedBackup& salvaged, const VerifiedBackup& base) {
  const std::optional<SalvageOrigin>& origin = salvaged.summary.salvage_origin;
  const std::optional<SalvageOrigin>& base_origin = base.summary.salvage_origin;
  if (!origin || !base_origin) {
    return MakeError(StatusCode::kInvalidArgument,
                     "--base needs two backups that `rpstore salvage` wrote, and {} is none",
                     origin ? base.directory : salvaged.directory);
  }
  if (origin->group != base_origin->group) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} is a copy of group {:016x}, but the base {} is one of group {:016x}",
                     salvaged.directory, ToInteger(origin->group), base.directory,
                     ToInteger(base_origin->group));
  }
  if (origin->position < base_origin->position) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} (term {}, index {}) is older than the base {} (term {}, index {}), so a "
                     "merge would undo later writes",
                     salvaged.directory, ToInteger(origin->position.term),
                     ToInteger(origin->position.index), base.directory,
                     ToInteger(base_origin->position.term), ToInteger(base_origin->position.index));
  }
  // The cluster has the writes between the two, and may have erased their records since.
  const std::uint64_t generation = raft::GetGeneration(origin->position.term);
  const std::uint64_t base_generation = raft::GetGeneration(base_origin->position.term);
  if (generation != base_generation) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} is of generation {}, but the base {} is of generation {}, so a merge "
                     "could undo later erasures; use a base of generation {}",
                     salvaged.directory, generation, base.directory, base_generation, generation);
  }
  for (const VerifiedBackup& fallback : salvaged.fallbacks) {
    if (auto checked = CheckBase(fallback, base); !checked) return checked;
  }
  return &*origin;
}

// Applies changes to the cluster.
class ChangeWriter {
 public:
  ChangeWriter(Client& client, const SalvageOrigin& base, const RestoreOptions& options,
               const std::function<void(std::string_view)>& report_conflict)
      : client_(client),
        options_(options),
        report_conflict_(report_conflict),
        later_erasures_(base, options.range.high, std::bind_front(&Client::ReadChanges, &client)) {}

  Status AddChange(SalvagedChange change) {
    options_.report_progress(inserts_.stored_count() + puts_.stored_count());
    if (!change.has_base) {
      ++summary_.skipped_count;
      return Status::Ok();
    }
    LaterErasure erasure = LaterErasure::kNone;
    if (!change.base_value && !change.has_diverged_base) {
      const Result<LaterErasure> found = later_erasures_.FindErasure(change.key);
      if (!found) return found.error();
      erasure = *found;
      if (erasure == LaterErasure::kNone ||
          (erasure == LaterErasure::kPossible && options_.restores_possibly_erased)) {
        return inserts_.Add(std::move(change.key), std::move(change.salvaged_value).value_or(""));
      }
    }
    const auto promise = std::make_shared<std::promise<Result<std::string>>>();
    pending_reads_.push_back({change, erasure, promise->get_future()});
    client_.GetAsync(std::move(change.key), [promise](Result<std::string> value) {
      promise->set_value(std::move(value));
    });
    return pending_reads_.size() < kMaxPendingReads ? Status::Ok() : ResolveOldestRead();
  }

  // Waits for the writes that were added, also after `error`.
  MergeSummary Finish(Status error) {
    while (error.ok() && !pending_reads_.empty()) error = ResolveOldestRead();
    for (BulkWriter* writer : {&inserts_, &puts_, &erasures_}) {
      if (Status status = writer->Flush(); error.ok()) error = std::move(status);
      if (writer->may_have_stored()) summary_.writes.may_have_stored = true;
    }
    summary_.writes.error = std::move(error);
    summary_.writes.stored_count = inserts_.stored_count() + puts_.stored_count();
    summary_.erased_count = erasures_.stored_count();
    return summary_;
  }

 private:
  struct PendingRead {
    SalvagedChange change;
    LaterErasure erasure = LaterErasure::kNone;
    std::future<Result<std::string>> live_value;
  };

  Status ResolveOldestRead() {
    PendingRead read = std::move(pending_reads_.front());
    pending_reads_.pop_front();
    SalvagedChange& change = read.change;
    Result<std::string> reply = read.live_value.get();
    if (!reply && reply.error().code() != StatusCode::kNotFound) return reply.error();
    const auto live_value = reply ? std::optional(std::move(*reply)) : std::nullopt;
    if (live_value == change.salvaged_value) return Status::Ok();
    if (change.may_have_expired) {
      ++summary_.undetermined_count;
      return Status::Ok();
    }
    if (live_value != change.base_value || change.has_diverged_base ||
        read.erasure == LaterErasure::kCertain) {
      return CountRefusal(change.key, {StatusCode::kAlreadyExists, ""});
    }
    if (read.erasure == LaterErasure::kPossible) {
      ++summary_.possibly_erased_count;
      return Status::Ok();
    }
    if (!options_.overwrite) {
      ++summary_.deferred_count;
      return Status::Ok();
    }
    if (!change.salvaged_value) return erasures_.Add(std::move(change.key), "");
    return puts_.Add(std::move(change.key), std::move(*change.salvaged_value));
  }

  Status CountRefusal(std::string_view key, const Status& error) {
    if (error.code() == StatusCode::kAlreadyExists) report_conflict_(key);
    return summary_.writes.CountRefusal(key, error);
  }

  BulkWriter MakeWriter(Mutation::Kind kind) {
    return {client_, kind,
            [this](std::string_view key, std::uint64_t /*tag*/, const Status& error) {
              return CountRefusal(key, error);
            }};
  }

  Client& client_;
  const RestoreOptions& options_;
  const std::function<void(std::string_view)>& report_conflict_;
  LaterErasureFinder later_erasures_;
  MergeSummary summary_;
  BulkWriter inserts_ = MakeWriter(Mutation::Kind::kInsert);
  BulkWriter puts_ = MakeWriter(Mutation::Kind::kPut);
  BulkWriter erasures_ = MakeWriter(Mutation::Kind::kErase);
  std::deque<PendingRead> pending_reads_;
};

std::optional<std::string> CopyValue(const Entry* entry) {
  return entry == nullptr ? std::nullopt : std::optional<std::string>(entry->value);
}

}  // namespace

Status ListSalvagedChanges(const VerifiedBackup& salvaged, const VerifiedBackup& base,
                           const KeyRange& range,
                           const std::function<Status(SalvagedChange)>& consume) {
  const Result<const SalvageOrigin*> origin = CheckBase(salvaged, base);
  if (!origin) return origin.error();
  AbsenceClassifier absences(**origin, *base.summary.salvage_origin);
  RegionSweep without_base(ListRegionsWithoutBase(**origin, *base.summary.salvage_origin, range));
  RegionSweep diverged(ListDivergedRegions(**origin, *base.summary.salvage_origin));
  SalvagedReader salvaged_reader(salvaged, range);
  BackupReader base_reader(base.directory, 0, base.summary.part_count, range);
  Result<const Entry*> next_salvaged = salvaged_reader.ReadRecord();
  Result<const Entry*> next_base = base_reader.ReadRecord();
  while (next_salvaged && next_base) {
    const Entry* new_entry = *next_salvaged;
    const Entry* old_entry = *next_base;
    if (new_entry == nullptr && old_entry == nullptr) return Status::Ok();
    if (new_entry != nullptr && old_entry != nullptr && new_entry->key != old_entry->key) {
      (new_entry->key < old_entry->key ? old_entry : new_entry) = nullptr;
    }
    const std::string_view key = (new_entry != nullptr ? new_entry : old_entry)->key;
    const Absence absence = new_entry == nullptr ? absences.ClassifyKey(key) : Absence::kNoChange;
    const bool is_changed = new_entry == nullptr
                                ? absence != Absence::kNoChange
                                : old_entry == nullptr || old_entry->value != new_entry->value;
    if (is_changed) {
      const bool has_base = old_entry != nullptr || !without_base.Contains(key);
      RP_RETURN_IF_ERROR(
          consume({std::string(key), CopyValue(old_entry), CopyValue(new_entry), has_base,
                   absence == Absence::kErasedOrExpired, diverged.Contains(key)}));
    }
    if (new_entry != nullptr) next_salvaged = salvaged_reader.ReadRecord();
    if (old_entry != nullptr) next_base = base_reader.ReadRecord();
  }
  return next_salvaged ? next_base.error() : next_salvaged.error();
}

MergeSummary MergeSalvagedBackup(Client& client, const VerifiedBackup& salvaged,
                                 const VerifiedBackup& base, const RestoreOptions& options,
                                 const std::function<void(std::string_view key)>& report_conflict) {
  ChangeWriter writer(client, base.summary.salvage_origin.value_or(SalvageOrigin()), options,
                      report_conflict);
  MergeSummary summary = writer.Finish(ListSalvagedChanges(
      salvaged, base, options.range,
      [&writer](SalvagedChange change) { return writer.AddChange(std::move(change)); }));
  summary.has_unreadable_keys = !ListUnreadableRegions(salvaged, options.range).empty();
  if (summary.skipped_count > 0) {
    summary.skipped_regions = ListRegionsWithoutBase(*salvaged.summary.salvage_origin,
                                                     *base.summary.salvage_origin, options.range);
  }
  return summary;
}

RestoreSummary RestoreWithFallbacks(Client& client, const VerifiedBackup& salvaged,
                                    const RestoreOptions& options) {
  RestoreSummary summary;
  BulkWriter writer(client, options.overwrite ? Mutation::Kind::kPut : Mutation::Kind::kInsert,
                    [&summary](std::string_view key, std::uint64_t /*tag*/, const Status& error) {
                      return summary.CountRefusal(key, error);
                    });
  SalvagedReader reader(salvaged, options.range);
  Status error;
  while (error.ok()) {
    const Result<const Entry*> entry = reader.ReadRecord();
    if (entry && *entry == nullptr) break;
    if (!entry) {
      error = entry.error();
    } else if (options.slots.Contains((*entry)->key)) {
      error = writer.Add(std::string((*entry)->key), std::string((*entry)->value));
      options.report_progress(writer.stored_count());
    }
  }
  const Status flush_status = writer.Flush();
  summary.error = error.ok() ? flush_status : error;
  summary.stored_count = writer.stored_count();
  summary.may_have_stored = writer.may_have_stored();
  return summary;
}

}  // namespace rpstore
