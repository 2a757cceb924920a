#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include "routing/descriptor.h"
#include "rpstore/key_codec.h"

namespace rpstore {

// Returns whether `range` lies within one route and ends before `cutoff`.
bool EndsBefore(const KeyRange& range, Timestamp cutoff);

// A partial, bounded, possibly stale map from regions to groups: a client's image, or the content
// of an index page. Entries are disjoint, but the ranges of siblings overlap. Not thread-safe.
class Image {
 public:
  // Beyond `max_entries`, inserting evicts other entries.
  explicit Image(std::size_t max_entries) : max_entries_(max_entries) {}
  Image(const Image&) = delete;
  Image& operator=(const Image&) = delete;
  Image(Image&&) = default;
  Image& operator=(Image&&) = default;

  // Overlays `descriptor` on every part of its region that has no entry with an epoch as high.
  void Insert(const BucketDescriptor& descriptor);
  // Forgets the `slots` of `range`, clipping the entries that extend beyond them.
  void Erase(const KeyRange& range, SlotMask slots = SlotMask::All());
  // Inspects the next `max_count` entries, cyclically, and forgets those that lie within one route
  // and end before `cutoff`. A writer never returns to them, so nothing else would replace them.
  void EraseExpired(Timestamp cutoff, std::size_t max_count);

  // Returns the entry that contains `key` and its slot, or nullptr. Valid until the next change.
  const BucketDescriptor* Find(std::string_view key) const;
  // Returns the entry that Find examines first, or nullptr, without reading it. For prefetching.
  const BucketDescriptor* FindRecentEntry(std::string_view key) const { return GetRecentSlot(key); }
  // Returns the entry that begins first (ends last, if `reverse`) within the `slots` of
  // [low, high), or nullptr.
  const BucketDescriptor* FindFirst(std::string_view low, std::string_view high, bool reverse,
                                    SlotMask slots = SlotMask::All()) const;
  // Returns up to `max_count` entries that overlap the `slots` of `range`, unclipped, by ascending
  // (descending, if `reverse`) high bound. For each slot they are the first in scan order.
  std::vector<BucketDescriptor> List(const KeyRange& range, std::size_t max_count,
                                     bool reverse = false, SlotMask slots = SlotMask::All()) const;
  std::size_t size() const { return entries_.size(); }

 private:
  using KeyPrefix = std::array<std::uint64_t, 2>;
  // A key with its first bytes as numbers, which decide most comparisons without a cache miss.
  struct SearchKey {
    explicit SearchKey(std::string_view key);
    std::string_view key() const { return text; }

    KeyPrefix prefix{};
    std::string_view text;
  };
  struct Entry {
    std::string_view key() const { return descriptor->range.high; }
    const KeyRange& range() const { return descriptor->range; }

    KeyPrefix prefix{};
    std::unique_ptr<const BucketDescriptor> descriptor;
  };
  struct HasLowerKey {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    template <typename Left, typename Right>
    bool operator()(const Left& left, const Right& right) const {
      const auto order = left.prefix <=> right.prefix;
      return std::is_eq(order) ? left.key() < right.key() : std::is_lt(order);
    }
  };
  using EntrySet = absl::btree_multiset<Entry, HasLowerKey>;
  using EntryList = absl::InlinedVector<const BucketDescriptor*, 8>;

  const BucketDescriptor*& GetRecentSlot(std::string_view key) const;
  // Returns up to `max_count` entries from `entry` on that have any of `slots` and begin below
  // `high`.
  EntryList ListFrom(EntrySet::const_iterator entry, std::string_view high, SlotMask slots,
                     std::size_t max_count = SIZE_MAX) const;
  EntryList ListDescending(std::string_view low, std::string_view high, SlotMask slots,
                           std::size_t max_count) const;
  void AddEntry(BucketDescriptor descriptor);
  EntrySet::iterator RemoveEntry(EntrySet::iterator entry);
  void EvictOneEntry(const KeyRange& protected_range);

  std::size_t max_entries_;
  std::string eviction_cursor_;  // Eviction sweeps the key space cyclically.
  std::string expiry_cursor_;
  // By range.high, so the entries that have any one slot are in key order. A search passes over
  // siblings until it has seen each slot that it needs, which an ordinary bucket ends at once.
  EntrySet entries_;
  // The latest result of Find for each hash of a route. A writer repeats few routes, and each level
  // of `entries_` costs it a cache miss.
  mutable std::array<const BucketDescriptor*, 128> recent_entries_{};
};

}  // namespace rpstore
