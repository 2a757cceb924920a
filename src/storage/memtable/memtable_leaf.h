#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "storage/memtable/record_arena.h"

namespace rpstore::storage {

inline constexpr BlockCodec kStoredCodec = BlockCodec::kColumns;

// The records of a leaf as a block and the changes since it was encoded. A scan sends both, so that
// a few late records do not make it encode the whole leaf again.
struct LeafEncoding {
  Slice block;                                    // Empty until the leaf is encoded.
  std::vector<const ArenaRecord*> newer_records;  // Ascending. They override `block`.
  std::size_t resent_count = 0;  // The sum, over the scans so far, of the newer records sent.
};

// About one block of consecutive memtable records. Never empty.
//
// The records are scattered in the arena, so comparing with one is a cache miss. A search therefore
// runs on an array of order-preserving 64-bit abbreviations of the keys, and reads records only to
// resolve ties.
class MemtableLeaf {
 public:
  using Records = std::span<const ArenaRecord* const>;

  // `records` must have ascending keys.
  explicit MemtableLeaf(Records records);

  // `records` must have ascending keys, and replace those with the same keys. Requires !pinned.
  void InsertSorted(Records records);
  // Starts loading the memory that InsertSorted accesses.
  void Prefetch() const;
  // Sets `encoding`.
  void Encode() const;

  // Once the leaf is pinned, any thread may call the const methods.
  // Returns the index of the first record whose key is at least `key`.
  std::size_t FindLowerBound(std::string_view key) const { return Search(key).index; }
  const ArenaRecord* Find(std::string_view key) const;
  // Appends the records with indexes in [begin, end) to `entries`.
  void AppendEntries(std::size_t begin, std::size_t end, std::vector<Entry>& entries) const;
  std::uint64_t CountRawBytes(const KeyRange& range) const;

  Records records() const { return records_; }
  std::size_t size() const { return records_.size(); }
  std::string_view first_key() const { return records_.front()->key(); }
  std::string_view last_key() const { return records_.back()->key(); }
  std::uint64_t raw_bytes() const { return raw_bytes_; }
  // An upper bound, which includes overwritten records.
  CommitTime max_commit_time() const { return max_commit_time_; }

  // These two are confined to the event loop.
  mutable LeafEncoding encoding;
  bool pinned = false;

 private:
  struct Position {
    std::size_t index;
    bool found;
  };

  Position Search(std::string_view key) const;
  // `end` is the number of records whose abbreviation is at most `abbreviation`, that of `key`.
  Position ResolveTies(std::string_view key, std::uint64_t abbreviation, std::size_t end) const;
  void AddNewerRecords(Records records) const;

  std::string_view reference_key_;
  std::vector<std::uint64_t> abbreviations_;  // Relative to `reference_key_`; nondecreasing.
  std::vector<const ArenaRecord*> records_;
  std::uint64_t raw_bytes_ = 0;
  CommitTime max_commit_time_ = 0;
};

using PinnedLeaves = std::vector<std::shared_ptr<const MemtableLeaf>>;

}  // namespace rpstore::storage
