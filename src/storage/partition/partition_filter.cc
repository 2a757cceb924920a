#include "storage/partition/partition_filter.h"

#include "storage/bloom_filter.h"
#include "storage/key_abbreviation.h"

namespace rpstore::storage {

PartitionFilter::PartitionFilter(const RunList& runs, std::uint64_t cache_generation)
    : cache_generation_(cache_generation) {
  // Abbreviations are most precise near their reference, and new keys are mostly high ones.
  for (const Run& run : runs.runs()) {
    reference_key_ = std::max(reference_key_, run.tables.back().clip.low);
  }
  for (const Run& run : runs.runs()) {
    for (const TableRef& reference : run.tables) {
      Table& table = *reference.table;
      // Every eviction leads here again, so a partition that receives inserts stays cached.
      table.recently_used = true;
      is_complete_ &= table.contents != nullptr;
      tables_.push_back({AbbreviateKey(reference.clip.low, reference_key_),
                         AbbreviateKey(reference.clip.high, reference_key_),
                         table.contents ? table.contents->GetFilter() : std::string_view()});
    }
  }
}

void PartitionFilter::Prefetch(std::string_view key, std::uint64_t key_hash) const {
  const std::uint64_t abbreviation = AbbreviateKey(key, reference_key_);
  for (const TableFilter& table : tables_) {
    if (table.IsInClip(abbreviation)) PrefetchFilter(table.filter, key_hash);
  }
}

bool PartitionFilter::MayContain(std::string_view key, std::uint64_t key_hash) const {
  const std::uint64_t abbreviation = AbbreviateKey(key, reference_key_);
  const FilterProbe probe(key_hash);
  return std::any_of(tables_.begin(), tables_.end(), [&](const TableFilter& table) {
    return table.IsInClip(abbreviation) && probe.Matches(table.filter);
  });
}

}  // namespace rpstore::storage
