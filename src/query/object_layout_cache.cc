#include "query/object_layout_cache.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <utility>

namespace rpstore::query {
namespace {

using Bytes = std::uint8_t __attribute__((vector_size(16)));

constexpr std::size_t kMaxValueBytes = 1024;
constexpr int kHashBits = 9;
constexpr int kMaxCredit = 512;
constexpr int kSkippedLookups = 16384;
// Only the bytes of a string have this minimum and a range.
constexpr std::uint8_t kMinTextByte = ' ';

// The vector functions below take no vector by value and return none, so that they can be inlined
// into a caller with another instruction set. Each requires a value of at least one Vector.

// Passes offsets to `visit` whose vectors cover `size` bytes.
template <typename Vector, typename Visitor>
[[gnu::always_inline]] inline void VisitOffsets(std::size_t size, Visitor visit) {
  const std::size_t last_offset = size - sizeof(Vector);
  for (std::size_t offset = 0; offset < last_offset; offset += sizeof(Vector)) visit(offset);
  visit(last_offset);
}

template <typename Vector>
[[gnu::always_inline]] inline auto SplitIntoWords(const Vector& vector) {
  std::array<std::uint64_t, sizeof(Vector) / sizeof(std::uint64_t)> words;
  std::memcpy(words.data(), &vector, sizeof(vector));
  return words;
}

// Hashes the size, and the positions of quotes and of bytes above ASCII.
template <typename Vector>
[[gnu::always_inline]] inline std::size_t HashLayout(std::string_view value) {
  Vector sums{};
  VisitOffsets<Vector>(value.size(), [&](std::size_t offset) {
    Vector bytes;
    std::memcpy(&bytes, value.data() + offset, sizeof(bytes));
    sums += sums + sums + reinterpret_cast<Vector>((bytes == '"') | (bytes >= 0x80));
  });
  constexpr std::uint64_t kMultiplier = 0x9e37'79b9'7f4a'7c15;
  std::uint64_t hash = value.size();
#pragma GCC unroll 4
  for (const std::uint64_t word : SplitIntoWords(sums))
    hash = (std::rotl(hash, 32) + word) * kMultiplier;
  return hash >> (64 - kHashBits);
}

template <typename Vector>
[[gnu::always_inline]] inline bool IsInRanges(std::string_view value, const std::uint8_t* mins,
                                              const std::uint8_t* ranges) {
  Vector mismatches{};
  VisitOffsets<Vector>(value.size(), [&](std::size_t offset) {
    Vector bytes;
    Vector min;
    Vector range;
    std::memcpy(&bytes, value.data() + offset, sizeof(bytes));
    std::memcpy(&min, mins + offset, sizeof(min));
    std::memcpy(&range, ranges + offset, sizeof(range));
    mismatches |= reinterpret_cast<Vector>(
        (bytes - min > range) | (((bytes == '"') | (bytes == '\\')) & (min == kMinTextByte)));
  });
  std::uint64_t bits = 0;
#pragma GCC unroll 4
  for (const std::uint64_t word : SplitIntoWords(mismatches)) bits |= word;
  return bits == 0;
}

// Returns the entry of `layouts` for `value`, and whether it describes `value`.
template <typename Vector, typename Layout>
[[gnu::always_inline]] inline std::pair<Layout*, bool> MatchLayoutWith(std::string_view value,
                                                                       Layout* layouts) {
  Layout& layout = layouts[HashLayout<Vector>(value)];
  return {&layout, layout.mins.size() == value.size() &&
                       IsInRanges<Vector>(value, layout.mins.data(), layout.ranges.data())};
}

#ifdef __x86_64__
using WideBytes = std::uint8_t __attribute__((vector_size(32)));

template <typename Layout>
[[gnu::target("avx2"), gnu::flatten]] std::pair<Layout*, bool> MatchLayoutWithAvx2(
    std::string_view value, Layout* layouts) {
  return MatchLayoutWith<WideBytes>(value, layouts);
}
#endif

template <typename Layout>
std::pair<Layout*, bool> MatchLayout(std::string_view value, Layout* layouts) {
#ifdef __x86_64__
  if (value.size() >= sizeof(WideBytes) && __builtin_cpu_supports("avx2"))
    return MatchLayoutWithAvx2(value, layouts);
#endif
  return MatchLayoutWith<Bytes>(value, layouts);
}

// Widens the ranges of the JSON value `source`, which has no escapes.
void WidenRanges(std::string_view source, std::uint8_t* mins, std::uint8_t* ranges) {
  bool is_in_string = false;
  for (std::size_t index = 0; index < source.size(); ++index) {
    const char byte = source[index];
    if (byte == '"') {
      is_in_string = !is_in_string;
    } else if (is_in_string && absl::ascii_isascii(byte)) {
      mins[index] = kMinTextByte;
      ranges[index] = 0x7f - kMinTextByte;
    } else if (absl::ascii_isdigit(byte)) {
      // An integer of several digits cannot start with a zero.
      const char previous = index == 0 ? ' ' : source[index - 1];
      const bool may_be_zero = byte == '0' || previous == '.' || absl::ascii_isdigit(previous) ||
                               index + 1 == source.size() ||
                               !absl::ascii_isdigit(source[index + 1]);
      mins[index] = may_be_zero ? '0' : '1';
      ranges[index] = '9' - mins[index];
    }
  }
}

}  // namespace

std::span<const ObjectLayoutCache::Member> ObjectLayoutCache::FindMembers(std::string_view value) {
  missed_layout_ = nullptr;
  if (credit_ < 0) {
    if (++credit_ == 0) credit_ = kInitialCredit;
    return {};
  }
  if (value.size() < sizeof(Bytes) || value.size() > kMaxValueBytes) return {};
  if (layouts_.empty()) layouts_.resize(std::size_t{1} << kHashBits);
  const auto [layout, is_hit] = MatchLayout(value, layouts_.data());
  if (is_hit) {
    credit_ = std::min(credit_ + 1, kMaxCredit);
    return layout->members;
  }
  // A miss costs about twice what a hit saves. Filling an empty entry is likelier to pay off.
  credit_ -= layout->mins.empty() ? 1 : 2;
  if (credit_ < 0) credit_ = -kSkippedLookups;
  missed_layout_ = layout;
  return {};
}

void ObjectLayoutCache::AddLayout(std::string_view value, std::span<const JsonMember> members,
                                  std::span<const std::uint32_t> tags) {
  if (!AcceptsLayout() || members.empty() || value.find('\\') != std::string_view::npos) return;
  Layout& layout = *missed_layout_;
  layout.mins.assign(value.begin(), value.end());
  layout.ranges.assign(value.size(), 0);
  layout.members.clear();
  const auto get_offset = [value](std::string_view part) {
    return static_cast<std::uint16_t>(part.data() - value.data());
  };
  for (std::size_t index = 0; index < members.size(); ++index) {
    const auto& [name, member_value, source, value_offset] = members[index];
    const std::size_t offset = get_offset(source) + value_offset;
    WidenRanges(source.substr(value_offset), &layout.mins[offset], &layout.ranges[offset]);
    layout.members.push_back(
        {get_offset(name), static_cast<std::uint16_t>(name.size()), get_offset(member_value.text),
         static_cast<std::uint16_t>(member_value.text.size()), member_value.type, tags[index]});
  }
}

}  // namespace rpstore::query
