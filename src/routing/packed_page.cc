#include "routing/packed_page.h"

#include <absl/algorithm/container.h>

#include <algorithm>

#include "base/checksum.h"
#include "format/byte_coding.h"
#include "routing/coverage_set.h"
#include "routing/wire_conversion.h"

namespace rpstore {
namespace {

// Iterates over the steps of a valid page.
class StepReader {
 public:
  explicit StepReader(const wire::PackedPage& page) : page_(page), suffixes_(page.suffixes()) {}

  // Moves to the next step, or returns false.
  bool Advance() {
    if (++index_ == page_.groups_size()) return false;
    key_.resize(page_.prefix_sizes(index_));
    key_.append(suffixes_.substr(0, page_.suffix_sizes(index_)));
    suffixes_.remove_prefix(page_.suffix_sizes(index_));
    return true;
  }

  const std::string& key() const { return key_; }
  PackedOwner GetOwner() const {
    return {GroupId{page_.groups(index_)}, Epoch{page_.epochs(index_)}};
  }
  SlotMask GetSlots() const {
    return page_.excluded_slots().empty() ? SlotMask() : SlotMask(~page_.excluded_slots(index_));
  }

 private:
  const wire::PackedPage& page_;
  std::string_view suffixes_;
  std::string key_;
  int index_ = -1;
};

// Returns `descriptors` clipped to `range`, and entries without a group for the rest of `range`, by
// ascending low bound.
std::vector<BucketDescriptor> TileRange(const KeyRange& range,
                                        std::span<const BucketDescriptor> descriptors) {
  std::vector<BucketDescriptor> tiles;
  CoverageSet covered;
  for (const auto& [bounds, epoch, group, slots] : descriptors) {
    if (!bounds.Overlaps(range)) continue;
    tiles.push_back({bounds.Intersect(range), epoch, group, slots});
    covered.Add(bounds, slots);
  }
  for (KeyRegion& gap : covered.ListGapRegions({range})) {
    tiles.push_back({.range = std::move(gap.range), .slots = gap.slots});
  }
  absl::c_sort(tiles, [](const BucketDescriptor& left, const BucketDescriptor& right) {
    if (left.range.low != right.range.low) return left.range.low < right.range.low;
    return left.slots.bits() < right.slots.bits();
  });
  return tiles;
}

}  // namespace

wire::PackedPage PackPage(const KeyRange& range, std::span<const BucketDescriptor> descriptors,
                          Joining joining) {
  const std::vector<BucketDescriptor> tiles = TileRange(range, descriptors);
  const bool has_siblings =
      absl::c_any_of(tiles, [](const BucketDescriptor& tile) { return !tile.slots.IsAll(); });
  wire::PackedPage page;
  ToWire(range, *page.mutable_range());
  const BucketDescriptor* previous = nullptr;
  for (const BucketDescriptor& tile : tiles) {
    if (previous != nullptr && previous->group == tile.group && previous->slots == tile.slots &&
        (joining == Joining::kByOwner || previous->epoch == tile.epoch)) {
      std::uint64_t& epoch = *page.mutable_epochs()->rbegin();
      epoch = std::min(epoch, ToInteger(tile.epoch));
      continue;
    }
    const std::string& key = tile.range.low;
    const std::size_t prefix_size =
        previous == nullptr ? 0 : absl::c_mismatch(key, previous->range.low).first - key.begin();
    page.add_prefix_sizes(prefix_size);
    page.add_suffix_sizes(key.size() - prefix_size);
    page.mutable_suffixes()->append(key, prefix_size);
    page.add_epochs(ToInteger(tile.epoch));
    page.add_groups(ToInteger(tile.group));
    if (has_siblings) page.add_excluded_slots(~tile.slots.bits());
    previous = &tile;
  }
  page.set_digest(ComputeChecksum(page.SerializeAsString()));
  return page;
}

bool IsValidPage(const wire::PackedPage& page) {
  const int count = page.groups_size();
  if (page.prefix_sizes_size() != count || page.suffix_sizes_size() != count ||
      page.epochs_size() != count ||
      (!page.excluded_slots().empty() && page.excluded_slots_size() != count)) {
    return false;
  }
  std::uint64_t key_size = 0;
  std::uint64_t suffix_bytes = 0;
  for (int index = 0; index < count; ++index) {
    if (page.prefix_sizes(index) > key_size) return false;
    key_size = std::uint64_t{page.prefix_sizes(index)} + page.suffix_sizes(index);
    suffix_bytes += page.suffix_sizes(index);
  }
  return suffix_bytes == page.suffixes().size() && page.range().low() < page.range().high();
}

// Restores no step's key. A step that repeats the byte at which its predecessor fell below `key` is
// below `key` too, and any other starts with a prefix of `key`.
PackedOwner FindPackedOwner(const wire::PackedPage& page, std::string_view key) {
  const bool has_siblings = !page.excluded_slots().empty();
  const SlotMask slot = has_siblings ? SlotMask::ForKey(key) : SlotMask();
  const auto get_slots = [&](int index) {
    return has_siblings ? SlotMask(~page.excluded_slots(index)) : SlotMask();
  };
  std::string_view suffixes = page.suffixes();
  std::size_t shared_size = 0;  // The common prefix of `key` and the previous step.
  int owner_index = -1;
  for (int index = 0; index < page.groups_size(); ++index) {
    const std::string_view suffix = suffixes.substr(0, page.suffix_sizes(index));
    suffixes.remove_prefix(suffix.size());
    if (const std::size_t prefix_size = page.prefix_sizes(index); prefix_size <= shared_size) {
      const std::string_view rest = key.substr(prefix_size);
      if (suffix > rest) break;
      shared_size = prefix_size + format::GetCommonPrefixLength(suffix, rest);
    }
    if (get_slots(index).Overlaps(slot)) owner_index = index;
  }
  if (owner_index < 0) return {};
  return {GroupId{page.groups(owner_index)}, Epoch{page.epochs(owner_index)},
          get_slots(owner_index)};
}

std::vector<BucketDescriptor> UnpackPage(const wire::PackedPage& page, const KeyRange& range) {
  std::vector<BucketDescriptor> entries;
  std::vector<BucketDescriptor> open_entries;  // Their high bounds are not known yet.
  const auto close_slots = [&](SlotMask slots, const std::string& high) {
    for (BucketDescriptor& entry : open_entries) {
      if (entry.slots.Overlaps(slots) && high > range.low) {
        entries.push_back({{entry.range.low, high}, entry.epoch, entry.group, entry.slots & slots});
      }
      entry.slots -= slots;
    }
    std::erase_if(open_entries, [](const BucketDescriptor& entry) { return entry.slots.empty(); });
  };
  for (StepReader step(page); step.Advance();) {
    close_slots(step.GetSlots(), step.key());
    const PackedOwner owner = step.GetOwner();
    if (owner.group == GroupId{} || step.key() >= range.high) continue;
    open_entries.push_back({{step.key(), ""}, owner.epoch, owner.group, step.GetSlots()});
  }
  close_slots(SlotMask::All(), page.range().high());
  return entries;
}

}  // namespace rpstore
