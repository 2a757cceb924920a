#include "format/column/field_writer.h"

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "base/checksum.h"
#include "format/column/decimal.h"
#include "format/column/integer_column.h"
#include "format/compression.h"

namespace rpstore::format {
namespace {

// Below this fraction of a block, zstd's fixed cost per frame outweighs the bytes that it saves.
constexpr std::size_t kMinCompressedStringsDivisor = 16;
constexpr std::size_t kMinKeyCopyBytes = 2;

// Numbers distinct cells in order of appearance. A cell of up to 16 bytes is identified by two
// words and its size, which takes no branch on the size, unlike a general hash table's hash and
// comparison.
class CellDictionary {
 public:
  explicit CellDictionary(std::size_t max_size)
      : max_size_(max_size), slots_(std::bit_ceil(max_size * 8)) {
    cells_.reserve(max_size);
    fingerprints_.reserve(max_size);
  }

  // Returns the index of `cell`, or nullopt if it is new and the dictionary is full.
  std::optional<std::size_t> FindOrAdd(std::string_view cell) {
    const Fingerprint fingerprint = ComputeFingerprint(cell);
    const std::uint64_t hash =
        (fingerprint.head * kMultiplier + std::rotl(fingerprint.tail, 29) + cell.size()) *
        kMultiplier;
    for (std::size_t position = hash >> (std::countl_zero(slots_.size()) + 1);; ++position) {
      std::uint16_t& slot = slots_[position & (slots_.size() - 1)];
      if (slot == 0) {
        if (cells_.size() == max_size_) return std::nullopt;
        cells_.push_back(cell);
        fingerprints_.push_back(fingerprint);
        slot = static_cast<std::uint16_t>(cells_.size());
      }
      const std::size_t index = slot - 1;
      if (fingerprints_[index] == fingerprint && cells_[index].size() == cell.size() &&
          (cell.size() <= sizeof(Fingerprint) || cells_[index] == cell)) {
        return index;
      }
    }
  }

  Cells cells() const { return cells_; }

 private:
  static constexpr std::uint64_t kMultiplier = 0x9E3779B97F4A7C15;

  struct Fingerprint {
    std::uint64_t head;
    std::uint64_t tail;
    bool operator==(const Fingerprint&) const = default;
  };

  static Fingerprint ComputeFingerprint(std::string_view cell) {
    if (cell.size() > sizeof(Fingerprint)) return {ComputeChecksum(cell), 0};
    const std::size_t head_bytes = std::min<std::size_t>(cell.size(), 8);
    const std::uint64_t mask = (std::uint64_t{1} << (4 * head_bytes) << (4 * head_bytes)) - 1;
    return {LoadInteger<std::uint64_t>(cell.data()) & mask,
            LoadInteger<std::uint64_t>(cell.data() + cell.size() - head_bytes) & mask};
  }

  const std::size_t max_size_;
  std::vector<std::uint16_t> slots_;  // 0 if empty, else an index plus 1.
  std::vector<std::string_view> cells_;
  std::vector<Fingerprint> fingerprints_;
};

std::size_t SumSizes(Cells cells) {
  std::size_t size = 0;
  for (const std::string_view cell : cells) size += cell.size();
  return size;
}

std::uint64_t ParseNumber(std::string_view digits) {
  const unsigned high_count = std::max<std::size_t>(digits.size(), 8) - 8;
  const std::uint64_t low = ParseDigits(LoadInteger<std::uint64_t>(digits.data() + high_count),
                                        digits.size() - high_count);
  if (high_count == 0) return low;
  return ParseDigits(LoadInteger<std::uint64_t>(digits.data()), high_count) * kEightDigitLimit +
         low;
}

}  // namespace

void FieldWriter::AddPrefix(std::string_view bytes) {
  strings_.append(bytes);
  prefix_bytes_ += bytes.size();
}

bool FieldWriter::TryWriteDictionary(Cells cells, std::size_t min_ratio) {
  if (cells.size() < 2 * min_ratio) return false;
  CellDictionary dictionary(cells.size() / min_ratio);
  integers_.resize(cells.size());
  for (std::size_t row = 0; row < cells.size(); ++row) {
    const std::optional<std::size_t> index = dictionary.FindOrAdd(cells[row]);
    if (!index) return false;
    integers_[row] = *index;
  }
  StartField(FieldKind::kDictionary);
  AppendVarint(columns_, dictionary.cells().size());
  WriteStrings(dictionary.cells());
  AppendIntegers(integers_, columns_);
  return true;
}

bool FieldWriter::TryWriteNumber(Cells cells) {
  std::size_t min_digits = kMaxNumberDigits;
  std::size_t max_digits = 0;
  std::size_t max_padded_digits = 0;
  integers_.resize(cells.size());
  for (std::size_t row = 0; row < cells.size(); ++row) {
    const std::string_view cell = cells[row];
    min_digits = std::min(min_digits, cell.size());
    max_digits = std::max(max_digits, cell.size());
    max_padded_digits =
        std::max(max_padded_digits, cell.size() & -static_cast<std::size_t>(cell[0] == '0'));
    integers_[row] = ParseNumber(cell);
  }
  if (max_padded_digits > min_digits) return false;
  StartField(FieldKind::kNumber);
  AppendVarint(columns_, min_digits);
  AppendVarint(columns_, max_digits);
  AppendIntegers(integers_, columns_);
  return true;
}

bool FieldWriter::TryWriteSymbols(Cells cells) {
  const std::size_t length = cells.front().size();
  std::array<std::uint8_t, 256> codes{};
  for (const std::string_view& cell : cells) {
    if (cell.size() != length) return false;
    for (const char symbol : cell) codes[static_cast<std::uint8_t>(symbol)] = 1;
    const bool checks_alphabet = &cell == &cells.front() || &cell == &cells.back();
    if (checks_alphabet &&
        std::cmp_greater(std::count(codes.begin(), codes.end(), 1), kMaxAlphabetSize)) {
      return false;
    }
  }
  StartField(FieldKind::kSymbols);
  std::uint8_t alphabet_size = 0;
  for (std::size_t symbol = 0; symbol < codes.size(); ++symbol) {
    if (codes[symbol] == 0) continue;
    strings_.push_back(static_cast<char>(symbol));
    codes[symbol] = alphabet_size++;
  }
  AppendVarint(columns_, length);
  AppendVarint(columns_, alphabet_size);

  // Eight symbols fill exactly `width` bytes. They are packed in place.
  const unsigned width = std::bit_width(alphabet_size - 1U);
  const std::size_t word_count = (length * cells.size() + 7) / 8;
  std::string symbols(word_count * 8, cells.front().front());
  char* const bytes = symbols.data();
  for (std::size_t row = 0; row < cells.size(); ++row)
    cells[row].copy(bytes + row * length, length);
  for (std::size_t word_index = 0; word_index < word_count; ++word_index) {
    std::uint64_t packed = 0;
#pragma GCC unroll 8
    for (std::size_t index = 8; index > 0; --index) {
      packed =
          packed << width | codes[static_cast<std::uint8_t>(bytes[word_index * 8 + index - 1])];
    }
    std::memcpy(bytes + word_index * width, &packed, sizeof(packed));
  }
  columns_.append(bytes, word_count * width);
  return true;
}

bool FieldWriter::TryWriteKeyCopy(Cells cells, Cells keys) {
  if (keys.empty() || cells.front().size() < kMinKeyCopyBytes) return false;
  const std::size_t first_offset = keys.front().rfind(cells.front());
  if (first_offset == std::string_view::npos) return false;
  // The substring must keep its distance from the start or from the end of the key.
  const std::size_t end_distance = keys.front().size() - first_offset;
  integers_.resize(cells.size());
  for (std::size_t row = 0; row < cells.size(); ++row) {
    const auto matches_at = [&](std::size_t offset) {
      integers_[row] = offset;
      return offset <= keys[row].size() && keys[row].substr(offset).starts_with(cells[row]);
    };
    if (!matches_at(first_offset) && !matches_at(keys[row].size() - end_distance)) return false;
  }
  StartField(FieldKind::kKeyCopy);
  AppendIntegers(integers_, columns_);
  WriteLengths(cells);
  return true;
}

void FieldWriter::WriteText(Cells cells) {
  StartField(FieldKind::kText);
  WriteStrings(cells);
}

void FieldWriter::WriteEnd() {
  StartField(FieldKind::kEnd);
  field_count_ = 0;
}

void FieldWriter::WriteShapes(std::span<const std::uint8_t> shape_indexes) {
  integers_.assign(shape_indexes.begin(), shape_indexes.end());
  AppendIntegers(integers_, columns_);
}

std::string FieldWriter::FinishPayload(std::size_t raw_bytes) const {
  const BlockCodec codec = strings_.size() > raw_bytes / kMinCompressedStringsDivisor
                               ? BlockCodec::kZstd
                               : BlockCodec::kNone;
  std::string payload;
  payload.reserve(columns_.size() + strings_.size() + kCellPaddingBytes);
  AppendSizedBytes(payload, columns_);
  payload.append(kIntegerPaddingBytes, '\0');
  payload.push_back(static_cast<char>(codec));
  AppendVarint(payload, strings_.size());
  AppendCompressed(codec, strings_, payload);
  return payload;
}

void FieldWriter::StartField(FieldKind kind) {
  columns_.push_back(static_cast<char>(kind));
  AppendVarint(columns_, std::exchange(prefix_bytes_, 0));
  ++field_count_;
}

void FieldWriter::WriteLengths(Cells cells) {
  std::vector<std::uint64_t> lengths(cells.size());
  std::transform(cells.begin(), cells.end(), lengths.begin(),
                 [](std::string_view cell) { return cell.size(); });
  AppendIntegers(lengths, columns_);
}

void FieldWriter::WriteStrings(Cells cells) {
  WriteLengths(cells);
  strings_.reserve(strings_.size() + SumSizes(cells));
  for (const std::string_view cell : cells) strings_.append(cell);
}

}  // namespace rpstore::format
