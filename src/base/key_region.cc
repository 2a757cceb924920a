#include "base/key_region.h"

#include <fmt/format.h>

#include "base/checksum.h"

namespace rpstore {

int GetKeySlot(std::string_view key) { return static_cast<int>(ComputeChecksum(key) >> 58); }

SlotMask SlotMask::GetLowest(int count) const {
  std::uint64_t higher_bits = bits_;
  for (; count > 0; --count) higher_bits &= higher_bits - 1;
  return *this - SlotMask(higher_bits);
}

std::string SlotMask::ToString() const {
  std::string text;
  for (SlotMask rest = *this; !rest.empty();) {
    const int first = std::countr_zero(rest.bits_);
    const int count = std::countr_one(rest.bits_ >> first);
    text += fmt::format("{}{}", text.empty() ? "" : ",", first);
    if (count > 1) text += fmt::format("-{}", first + count - 1);
    rest -= rest.GetLowest(count);
  }
  return text;
}

std::string KeyRegion::ToString() const {
  if (slots.IsAll()) return range.ToString();
  return fmt::format("{} slots {}", range.ToString(), slots.ToString());
}

}  // namespace rpstore
