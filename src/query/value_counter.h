#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "format/block.h"
#include "rpstore/types.h"

namespace rpstore::query {

// Counts the equal values of one scan on their encoded columns, in any order. A scan that only
// counts groups of members passes it the projected blocks instead of decoding them. Thread-safe.
class ValueCounter {
 public:
  // An empty function selects every key.
  using KeyFilter = std::function<bool(std::string_view)>;

  // A value may occur several times. The keys are empty.
  struct Totals {
    std::vector<Record> records;
    std::vector<std::uint64_t> counts;
    std::deque<std::string> values;  // The memory behind `records`.
  };

  ValueCounter();
  ~ValueCounter();

  // Counts the selected ones of the records that DecodeRuns would return. After an error it has
  // counted nothing.
  Status CountRuns(const std::vector<BlockRun>& runs, const KeyRange& range,
                   const KeyFilter& selects_key);
  // It has so many distinct values that the scan should deliver the remaining records, to a
  // consumer that can enforce limits.
  bool is_full() const { return is_full_; }
  std::uint64_t record_count() const { return record_count_; }

  // Call it once, after the last CountRuns. Fails if a counted block was malformed.
  Result<Totals> TakeTotals();

 private:
  class Tally;

  std::unique_ptr<Tally> AcquireTally();

  std::mutex mutex_;
  std::vector<std::unique_ptr<Tally>> idle_tallies_;  // One for each thread that counted at once.
  std::atomic<std::uint64_t> record_count_ = 0;
  std::atomic<bool> is_full_ = false;
};

}  // namespace rpstore::query
