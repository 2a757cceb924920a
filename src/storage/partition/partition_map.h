#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include <boost/range/adaptor/transformed.hpp>
#include <boost/range/iterator_range.hpp>

#include "storage/memtable/memtable.h"
#include "storage/partition/partition_filter.h"

namespace rpstore::storage {

// The runs of a partition at one instant.
struct PartitionRuns {
  KeyRange range;
  std::shared_ptr<const RunList> runs;
};

// The runs of all partitions at one instant, in ascending order, with no allocation for each.
struct PinnedPartitions {
  struct Entry {
    std::size_t low_bytes;
    std::shared_ptr<const RunList> runs;
  };
  std::string low_bounds;  // Concatenated.
  std::vector<Entry> entries;
};

// Invariant: every memtable key and every clip lies inside `range`.
class Partition {
 public:
  const RunList& run_list() const { return *runs_; }
  const std::vector<Run>& runs() const { return runs_->runs(); }
  std::uint64_t raw_bytes() const { return memtable.raw_bytes() + runs_->raw_bytes(); }
  // Returns the current runs. Later changes do not affect them.
  std::shared_ptr<const RunList> PinRuns();
  // Copies the list first if it has been pinned.
  RunList& GetMutableRuns();
  void SetRuns(RunList runs);

  KeyRange range;
  Memtable memtable;
  bool needs_full_merge = false;          // Its tombstones have slowed a read.
  std::optional<PartitionFilter> filter;  // Built by lookups; reset when the runs change.

 private:
  friend class PartitionMap;

  std::uint64_t counted_bytes_ = 0;  // Its part of PartitionMap::counted_bytes_.
  bool needs_recount_ = false;
  std::shared_ptr<RunList> runs_ = std::make_shared<RunList>();
  bool pinned_ = false;
};

// The partitions that tile the key space of one store. Performs no I/O.
//
// A caller may change a partition only until the next call of EstimateBytes or RemoveBoundary. It
// must then obtain the partition again, so that the total size counts the change.
class PartitionMap {
  using Map = std::map<std::string, Partition, std::less<>>;
  struct GetPartition {
    Partition& operator()(Map::value_type& entry) const {
      return map->MarkForRecount(entry.second);
    }
    PartitionMap* map;
  };

 public:
  // `partitions` must tile the key space in ascending order.
  explicit PartitionMap(const std::vector<PartitionRuns>& partitions);
  PartitionMap(const PartitionMap&) = delete;
  PartitionMap& operator=(const PartitionMap&) = delete;

  // `key` must be below GetEndKey().
  Partition& Find(std::string_view key);
  // Both return an iterable of partitions in ascending order.
  auto GetAll() { return partitions_ | boost::adaptors::transformed(GetPartition{this}); }
  auto FindOverlapping(const KeyRange& range) {
    const auto end = partitions_.lower_bound(range.high);
    const auto begin = range.empty() ? end : std::prev(partitions_.upper_bound(range.low));
    return boost::make_iterator_range(begin, end) |
           boost::adaptors::transformed(GetPartition{this});
  }
  // Returns the partition of `key` and as many successors as the event loop can inspect at once.
  std::vector<Partition*> ListBatchFrom(const std::string& key);
  // Returns the partitions whose memtable is not empty.
  std::vector<Partition*> ListUnfrozen();
  // Calls `visit` for each table reference that overlaps `range`.
  void VisitTables(const KeyRange& range, const std::function<void(const TableRef&)>& visit);

  void AddBoundary(std::string_view key);
  void RemoveBoundary(std::string_view key);
  // Inside `range`, replaces the runs of `sequences` with `replacements`. Memtables are unchanged.
  void ReplaceRuns(const KeyRange& range, SequenceInterval sequences,
                   std::span<const Run> replacements);
  // Returns a sequence above that of every existing run.
  RunSequence AllocateSequence() { return ++last_sequence_; }
  RunSequence last_sequence() const { return last_sequence_; }

  // For all keys, it visits only the partitions that were accessed since the previous such call.
  std::uint64_t EstimateBytes(const KeyRange& range);
  PinnedPartitions PinAllRuns();

 private:
  Partition& MarkForRecount(Partition& partition) {
    if (!std::exchange(partition.needs_recount_, true)) recount_queue_.push_back(&partition);
    return partition;
  }
  void RecountBytes();

  Map partitions_;  // By lower bound.
  std::uint64_t counted_bytes_ = 0;
  std::vector<Partition*> recount_queue_;
  // Follows the last estimated partition, since callers usually estimate them in ascending order.
  Map::iterator next_estimated_ = partitions_.end();
  Partition* last_found_ = nullptr;
  RunSequence last_sequence_ = 0;
};

}  // namespace rpstore::storage
