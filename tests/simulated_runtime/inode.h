#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "simulated_runtime/event_queue.h"

namespace rpstore {

// The contents of one simulated file, as cached and as durable. The two versions, and copies of the
// inode, share pages until one is written. Pages of zeros take no memory.
class SimulatedInode {
 public:
  std::uint64_t size() const { return cached_.size_bytes; }
  // Requires offset + length <= size().
  std::string Read(std::uint64_t offset, std::size_t length) const;
  void Write(std::uint64_t offset, std::string_view bytes);
  void Truncate();
  void Sync();
  void DiscardUnsyncedWrites();
  // Keeps each unsynced sector, and the unsynced size, with `survival_probability`.
  void LosePower(SimulatedEventQueue& events, double survival_probability);
  // Inverts one bit in both versions. Requires offset < size().
  void FlipBit(std::uint64_t offset, int bit_index);
  // Returns the offset after the last byte that is not zero.
  std::uint64_t GetNonZeroLength() const;

 private:
  static constexpr std::size_t kPageBytes = 4096;
  static constexpr std::size_t kSectorBytes = 512;
  using Page = std::array<char, kPageBytes>;

  // Invariant: the bytes at and after `size_bytes` are zero.
  struct Version {
    std::vector<std::shared_ptr<Page>> pages;
    std::uint64_t size_bytes = 0;

    const Page& GetPage(std::size_t index) const;
    std::shared_ptr<Page>& GetSlot(std::size_t index);
    Page& GetMutablePage(std::size_t index);
  };

  Version cached_;
  Version durable_;
  std::set<std::size_t> dirty_pages_;
};

}  // namespace rpstore
