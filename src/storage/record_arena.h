#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "format/block.h"

namespace rpstore::storage {

// The header of an entry in an arena. The key and the value follow it.
struct ArenaRecord {
  std::uint32_t key_bytes;
  std::uint32_t value_bytes : 31;
  std::uint32_t tombstone : 1;

  std::string_view key() const { return {reinterpret_cast<const char*>(this + 1), key_bytes}; }
  std::uint32_t raw_bytes() const { return key_bytes + value_bytes; }
  Entry ToEntry() const { return {key(), {key().data() + key_bytes, value_bytes}, tombstone != 0}; }
  // Starts loading the header and a typical key, without reading either.
  void PrefetchKey() const {
    __builtin_prefetch(this);
    __builtin_prefetch(reinterpret_cast<const char*>(this) + 48);
  }
};

// Append-only memory for the entries that one store receives between two flushes. Records never
// move or change, so other threads may read them while the event loop appends more.
class RecordArena {
 public:
  const ArenaRecord* Append(const Entry& entry);

 private:
  std::vector<std::unique_ptr<char[]>> chunks_;
  std::span<char> available_;
  std::size_t allocated_bytes_ = 0;
};

}  // namespace rpstore::storage
