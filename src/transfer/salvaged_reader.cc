#include "transfer/salvaged_reader.h"

#include <algorithm>
#include <functional>

#include "base/error.h"

namespace rpstore {
namespace {

void RemoveRegions(const std::vector<KeyRegion>& regions, CoverageSet& keys) {
  for (const KeyRegion& region : regions) keys.Remove(region.range, region.slots);
}

// Returns the keys of which `backup` may lack a record.
CoverageSet GetUnknownKeys(const VerifiedBackup& backup) {
  CoverageSet keys;
  if (const std::optional<SalvageOrigin>& origin = backup.summary.salvage_origin) {
    for (const KeyRegion& region : origin->unreadable_regions) keys.Add(region.range, region.slots);
    RemoveRegions(origin->erased_regions, keys);
  }
  return keys;
}

void RemoveKnownKeys(const VerifiedBackup& fallback, CoverageSet& keys) {
  const CoverageSet unknown_keys = GetUnknownKeys(fallback);
  for (const KeyRegion& region : fallback.summary.salvage_origin->regions) {
    RemoveRegions(unknown_keys.ListGapRegions(region), keys);
  }
}

}  // namespace

Result<VerifiedBackup> CombineBackups(std::vector<VerifiedBackup> backups) {
  for (const VerifiedBackup& backup : backups) {
    const std::optional<SalvageOrigin>& origin = backup.summary.salvage_origin;
    if (!origin) {
      return MakeError(StatusCode::kInvalidArgument,
                       "--fallback needs backups that `rpstore salvage` wrote, and {} is none",
                       backup.directory);
    }
    if (origin->group != backups.front().summary.salvage_origin->group) {
      return MakeError(StatusCode::kInvalidArgument, "{} and {} are copies of different groups",
                       backups.front().directory, backup.directory);
    }
  }
  std::ranges::stable_sort(backups, std::greater(), [](const VerifiedBackup& backup) {
    return backup.summary.salvage_origin->position;
  });
  VerifiedBackup newest = backups.front();
  newest.fallbacks.assign(backups.begin() + 1, backups.end());
  return newest;
}

std::vector<KeyRegion> ListUnreadableRegions(const VerifiedBackup& backup, const KeyRange& range) {
  CoverageSet keys = GetUnknownKeys(backup);
  for (const VerifiedBackup& fallback : backup.fallbacks) {
    const bool is_current = fallback.summary.salvage_origin->position.index >=
                            backup.summary.salvage_origin->checkpoint_index;
    if (is_current) RemoveKnownKeys(fallback, keys);
  }
  if (keys.empty()) return {};
  // Single erased keys would cut the result into very many pieces.
  CoverageSet regions;
  for (const KeyRegion& region : backup.summary.salvage_origin->unreadable_regions) {
    const std::vector<KeyRegion> parts = keys.ListCoveredRegions(region);
    if (!parts.empty())
      regions.Add({parts.front().range.low, parts.back().range.high}, region.slots);
  }
  return regions.ListCoveredRegions({range});
}

SalvagedReader::SalvagedReader(const VerifiedBackup& backup, const KeyRange& range) {
  sources_.push_back({{backup.directory, 0, backup.summary.part_count, range}});
  CoverageSet needed_keys = GetUnknownKeys(backup);
  for (const VerifiedBackup& fallback : backup.fallbacks) {
    if (needed_keys.ListCoveredRegions({range}).empty()) break;
    sources_.push_back({{fallback.directory, 0, fallback.summary.part_count, range}, needed_keys});
    RemoveKnownKeys(fallback, needed_keys);
  }
}

Result<const Entry*> SalvagedReader::ReadRecord() {
  const Entry* first = nullptr;
  for (Source& source : sources_) {
    if (Status status = AdvanceSource(source); !status.ok()) return MakeError(std::move(status));
    if (source.next != nullptr && (first == nullptr || source.next->key < first->key)) {
      first = source.next;
    }
  }
  for (Source& source : sources_) {
    source.is_consumed = source.next != nullptr && source.next->key == first->key;
  }
  return first;
}

Status SalvagedReader::AdvanceSource(Source& source) {
  while (source.is_consumed) {
    const Result<const Entry*> entry = source.reader.ReadRecord();
    if (!entry) return entry.error();
    source.next = *entry;
    source.is_consumed =
        source.next != nullptr && &source != &sources_.front() &&
        source.needed_keys.ListCoveredRegions(KeyRegion::ForKey((*entry)->key)).empty();
  }
  return Status::Ok();
}

}  // namespace rpstore
