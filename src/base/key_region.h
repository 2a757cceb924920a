#pragma once

#include <bit>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/key_range.h"

namespace rpstore {

inline constexpr int kSlotCount = 64;

// Returns the hash slot of `key`: the top six bits of its XXH3-64. Stored ownership depends on this
// function, so it can never change.
int GetKeySlot(std::string_view key);

// A set of hash slots. The default is all of them, as in an ordinary bucket.
class SlotMask {
 public:
  constexpr SlotMask() = default;
  constexpr explicit SlotMask(std::uint64_t bits) : bits_(bits) {}

  static constexpr SlotMask All() { return {}; }
  static constexpr SlotMask None() { return SlotMask(0); }
  static constexpr SlotMask ForSlot(int slot) { return SlotMask(std::uint64_t{1} << slot); }
  static SlotMask ForKey(std::string_view key) { return ForSlot(GetKeySlot(key)); }

  constexpr std::uint64_t bits() const { return bits_; }
  constexpr bool empty() const { return bits_ == 0; }
  constexpr int size() const { return std::popcount(bits_); }
  constexpr bool IsAll() const { return *this == All(); }
  // Does not hash `key` if the mask has all slots.
  bool Contains(std::string_view key) const { return IsAll() || Overlaps(ForKey(key)); }
  constexpr bool Covers(SlotMask other) const { return (other - *this).empty(); }
  constexpr bool Overlaps(SlotMask other) const { return !(*this & other).empty(); }
  // Returns the `count` lowest slots of the mask, or the mask if it has fewer.
  SlotMask GetLowest(int count) const;
  // Returns intervals of slot numbers, such as "0-15,32".
  std::string ToString() const;

  constexpr SlotMask operator&(SlotMask other) const { return SlotMask(bits_ & other.bits_); }
  constexpr SlotMask operator|(SlotMask other) const { return SlotMask(bits_ | other.bits_); }
  constexpr SlotMask operator-(SlotMask other) const { return SlotMask(bits_ & ~other.bits_); }
  constexpr SlotMask operator~() const { return SlotMask(~bits_); }
  constexpr SlotMask& operator|=(SlotMask other) { return *this = *this | other; }
  constexpr SlotMask& operator-=(SlotMask other) { return *this = *this - other; }
  constexpr bool operator==(const SlotMask&) const = default;

 private:
  std::uint64_t bits_ = ~std::uint64_t{0};
};

// The keys of `range` whose hash slot is in `slots`.
struct KeyRegion {
  KeyRange range;
  SlotMask slots;

  static KeyRegion ForKey(std::string_view key) {
    return {KeyRange::ForKey(key), SlotMask::ForKey(key)};
  }

  bool empty() const { return range.empty() || slots.empty(); }
  bool Contains(std::string_view key) const { return range.Contains(key) && slots.Contains(key); }
  bool Covers(const KeyRegion& other) const {
    return slots.Covers(other.slots) && range.Covers(other.range);
  }
  bool Overlaps(const KeyRegion& other) const {
    return slots.Overlaps(other.slots) && range.Overlaps(other.range);
  }
  KeyRegion Intersect(const KeyRegion& other) const {
    return {range.Intersect(other.range), slots & other.slots};
  }
  // Returns the printable form of the range, followed by the slots unless it has all.
  std::string ToString() const;

  bool operator==(const KeyRegion&) const = default;
};

}  // namespace rpstore
