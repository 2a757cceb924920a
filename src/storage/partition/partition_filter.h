#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "storage/partition/run_list.h"

namespace rpstore::storage {

// The filters of all tables of a partition, in one array. Most inserts have a new key, and this
// proves it without following a pointer into any run, table or index.
//
// It points into the tables' contents, so it is valid only until one of them is evicted or flushed:
// that is, while TableCache::generation() keeps the value passed to the constructor.
class PartitionFilter {
 public:
  PartitionFilter(const RunList& runs, std::uint64_t cache_generation);

  // Starts loading the bytes that MayContain reads.
  void Prefetch(std::string_view key, std::uint64_t key_hash) const;
  // Returns false only if no run has `key`.
  bool MayContain(std::string_view key, std::uint64_t key_hash) const;

  std::uint64_t cache_generation() const { return cache_generation_; }
  // Returns whether the contents of every table were in memory.
  bool is_complete() const { return is_complete_; }

 private:
  struct TableFilter {
    // The abbreviated clip bounds, both inclusive.
    std::uint64_t low;
    std::uint64_t high;
    std::string_view filter;  // Empty if the table has none in memory.

    bool IsInClip(std::uint64_t abbreviation) const { return abbreviation - low <= high - low; }
  };

  std::uint64_t cache_generation_;
  bool is_complete_ = true;
  std::string reference_key_;
  std::vector<TableFilter> tables_;
};

}  // namespace rpstore::storage
