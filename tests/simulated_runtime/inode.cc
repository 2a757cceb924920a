#include "simulated_runtime/inode.h"

#include <algorithm>
#include <cstring>

namespace rpstore {

const SimulatedInode::Page& SimulatedInode::Version::GetPage(std::size_t index) const {
  static constexpr Page kZeroPage{};
  return index < pages.size() && pages[index] ? *pages[index] : kZeroPage;
}

std::shared_ptr<SimulatedInode::Page>& SimulatedInode::Version::GetSlot(std::size_t index) {
  if (index >= pages.size()) pages.resize(index + 1);
  return pages[index];
}

SimulatedInode::Page& SimulatedInode::Version::GetMutablePage(std::size_t index) {
  std::shared_ptr<Page>& slot = GetSlot(index);
  if (slot.use_count() != 1) slot = std::make_shared<Page>(GetPage(index));
  return *slot;
}

std::string SimulatedInode::Read(std::uint64_t offset, std::size_t length) const {
  std::string bytes;
  bytes.reserve(length);
  while (bytes.size() < length) {
    const std::size_t page_offset = offset % kPageBytes;
    const std::size_t count = std::min(length - bytes.size(), kPageBytes - page_offset);
    bytes.append(cached_.GetPage(offset / kPageBytes).data() + page_offset, count);
    offset += count;
  }
  return bytes;
}

void SimulatedInode::Write(std::uint64_t offset, std::string_view bytes) {
  while (!bytes.empty()) {
    const std::size_t index = offset / kPageBytes;
    const std::size_t page_offset = offset % kPageBytes;
    const std::size_t count = std::min(bytes.size(), kPageBytes - page_offset);
    if (std::memcmp(cached_.GetPage(index).data() + page_offset, bytes.data(), count) != 0) {
      bytes.copy(cached_.GetMutablePage(index).data() + page_offset, count);
      dirty_pages_.insert(index);
    }
    bytes.remove_prefix(count);
    offset += count;
    cached_.size_bytes = std::max(cached_.size_bytes, offset);
  }
}

void SimulatedInode::Truncate() {
  for (std::size_t index = 0; index < cached_.pages.size(); ++index) dirty_pages_.insert(index);
  cached_ = {};
}

void SimulatedInode::Sync() {
  for (const std::size_t index : dirty_pages_) durable_.GetSlot(index) = cached_.GetSlot(index);
  durable_.size_bytes = cached_.size_bytes;
  dirty_pages_.clear();
}

void SimulatedInode::DiscardUnsyncedWrites() {
  cached_ = durable_;
  dirty_pages_.clear();
}

void SimulatedInode::LosePower(SimulatedEventQueue& events, double survival_probability) {
  if (events.DrawBoolean(survival_probability)) durable_.size_bytes = cached_.size_bytes;
  for (const std::size_t index : dirty_pages_) {
    Page& page = durable_.GetMutablePage(index);
    for (std::size_t offset = 0; offset < kPageBytes; offset += kSectorBytes) {
      if (!events.DrawBoolean(survival_probability)) continue;
      std::copy_n(cached_.GetPage(index).begin() + offset, kSectorBytes, page.begin() + offset);
    }
    const std::uint64_t start = index * kPageBytes;
    const std::uint64_t end = std::clamp(durable_.size_bytes, start, start + kPageBytes);
    std::fill(page.begin() + (end - start), page.end(), '\0');
  }
  DiscardUnsyncedWrites();
}

void SimulatedInode::FlipBit(std::uint64_t offset, int bit_index) {
  for (Version* version : {&cached_, &durable_}) {
    if (offset >= version->size_bytes) continue;
    version->GetMutablePage(offset / kPageBytes)[offset % kPageBytes] ^= 1 << bit_index;
  }
}

std::uint64_t SimulatedInode::GetNonZeroLength() const {
  std::uint64_t length = std::min(size(), cached_.pages.size() * kPageBytes);
  while (length > 0 && cached_.GetPage((length - 1) / kPageBytes)[(length - 1) % kPageBytes] == 0) {
    --length;
  }
  return length;
}

}  // namespace rpstore
