#include "storage/record_arena.h"

#include <algorithm>

namespace rpstore::storage {
namespace {

constexpr std::size_t kMinChunkBytes = std::size_t{1} << 10;
// Below the allocator's mmap threshold, so that chunks are reused without page faults.
constexpr std::size_t kMaxChunkBytes = std::size_t{64} << 10;

}  // namespace

const ArenaRecord* RecordArena::Append(const Entry& entry) {
  constexpr std::size_t kAlignmentMask = alignof(ArenaRecord) - 1;
  const std::size_t size =
      (sizeof(ArenaRecord) + entry.key.size() + entry.value.size() + kAlignmentMask) &
      ~kAlignmentMask;
  const auto allocate_chunk = [this](std::size_t chunk_bytes) {
    allocated_bytes_ += chunk_bytes;
    chunks_.push_back(std::make_unique_for_overwrite<char[]>(chunk_bytes));
    return std::span<char>(chunks_.back().get(), chunk_bytes);
  };
  char* memory = nullptr;
  if (size > kMaxChunkBytes / 8) {
    memory = allocate_chunk(size).data();
  } else {
    if (size > available_.size()) {
      available_ =
          allocate_chunk(std::clamp(allocated_bytes_ + size, kMinChunkBytes, kMaxChunkBytes));
    }
    memory = available_.data();
    available_ = available_.subspan(size);
  }
  char* const value = std::copy(entry.key.begin(), entry.key.end(), memory + sizeof(ArenaRecord));
  std::copy(entry.value.begin(), entry.value.end(), value);
  return new (memory) ArenaRecord{static_cast<std::uint32_t>(entry.key.size()),
                                  static_cast<std::uint32_t>(entry.value.size()), entry.tombstone};
}

}  // namespace rpstore::storage
