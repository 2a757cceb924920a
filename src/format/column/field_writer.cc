#include "format/column/field_writer.h"

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "base/checksum.h"
#include "format/column/decimal.h"
#include "format/column/encode_kernels.h"
#include "format/column/integer_column.h"
#include "format/compression.h"

namespace rpstore::format {
namespace {

// Below this fraction of a block, zstd's fixed cost per frame outweighs the bytes that it saves.
constexpr std::size_t kMinCompressedStringsDivisor = 16;
constexpr std::size_t kMinKeyCopyBytes = 2;
// So many symbols almost always contain the whole alphabet.
constexpr std::size_t kAlphabetSampleSize = 1024;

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

inline std::uint64_t ParseNumber(std::string_view digits) {
  const unsigned high_count = std::max<std::size_t>(digits.size(), 8) - 8;
  const std::uint64_t low = ParseDigits(LoadInteger<std::uint64_t>(digits.data() + high_count),
                                        digits.size() - high_count);
  if (high_count == 0) return low;
  return ParseDigits(LoadInteger<std::uint64_t>(digits.data()), high_count) * kEightDigitLimit +
         low;
}

// Returns the distinct bytes of `symbols` in ascending order.
std::string ListAlphabet(std::string_view symbols) {
  std::array<std::uint8_t, 256> is_present{};
  for (const char symbol : symbols) is_present[static_cast<std::uint8_t>(symbol)] = 1;
  std::array<char, 256> alphabet;
  std::size_t size = 0;
  for (std::size_t symbol = 0; symbol < is_present.size(); ++symbol) {
    alphabet[size] = static_cast<char>(symbol);
    size += is_present[symbol];
  }
  return {alphabet.data(), size};
}

// Returns `cells`, which have equal sizes, as one string of a whole number of batches.
std::string ConcatenateCells(Cells cells) {
  constexpr std::size_t kChunkBytes = 32;
  const std::size_t length = cells.front().size();
  std::string symbols(length * cells.size() + kChunkBytes, '\0');
  char* position = symbols.data();
  for (const std::string_view cell : cells) {
    for (std::size_t offset = 0; offset < length; offset += kChunkBytes) {
      std::memcpy(position + offset, cell.data() + offset, kChunkBytes);
    }
    position += length;
  }
  std::fill_n(position, kPackedBatchSize, symbols.front());
  symbols.resize(GetPaddedCount(length * cells.size()));
  return symbols;
}

}  // namespace

FieldWriter::FieldWriter(std::size_t raw_bytes) : raw_bytes_(raw_bytes) {
  columns_.reserve(raw_bytes / 3);
  strings_.reserve(raw_bytes / kMinCompressedStringsDivisor);
}

void FieldWriter::Reset(std::size_t raw_bytes) {
  raw_bytes_ = raw_bytes;
  columns_.clear();
  strings_.clear();
  prefix_bytes_ = field_count_ = 0;
}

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
    // By the birthday bound, cells that fit the dictionary almost always repeat before this row.
    if (!index || (*index == row && row * row > 16 * (cells.size() / min_ratio))) return false;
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
  WriteNumbers(min_digits, max_digits);
  return true;
}

void FieldWriter::WriteFixedWidthNumber(Cells cells) {
  const std::size_t digit_count = cells.front().size();
  integers_.resize(cells.size());
  if (digit_count <= 8) {
    GetEncodeKernels().parse_numbers(cells, digit_count, integers_.data());
  } else {
    std::ranges::transform(cells, integers_.begin(), ParseNumber);
  }
  WriteNumbers(digit_count, digit_count);
}

void FieldWriter::WriteNumbers(std::size_t min_digits, std::size_t max_digits) {
  StartField(FieldKind::kNumber);
  AppendVarint(columns_, min_digits);
  AppendVarint(columns_, max_digits);
  AppendIntegers(integers_, columns_);
}

bool FieldWriter::TryWriteSymbols(Cells cells) {
  const std::size_t length = cells.front().size();
  if (length == 0 || std::any_of(cells.begin(), cells.end(), [length](std::string_view cell) {
        return cell.size() != length;
      })) {
    return false;
  }
  const std::string symbols = ConcatenateCells(cells);
  std::string packed;
  for (const std::size_t sample_size :
       {std::min(kAlphabetSampleSize, symbols.size() / 4), symbols.size()}) {
    const std::string alphabet = ListAlphabet({symbols.data(), sample_size});
    if (alphabet.size() > kMaxAlphabetSize) break;
    const unsigned width = std::bit_width(alphabet.size() - 1);
    const std::size_t packed_bytes = symbols.size() / kPackedBatchSize * width;
    packed.resize(packed_bytes + sizeof(std::uint64_t));
    if (!GetEncodeKernels().pack_symbols(symbols, alphabet, width, packed.data())) continue;
    StartField(FieldKind::kSymbols);
    AppendVarint(columns_, length);
    AppendVarint(columns_, alphabet.size());
    columns_.append(packed, 0, packed_bytes);
    strings_.append(alphabet);
    return true;
  }
  return false;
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

void FieldWriter::CopyField(FieldKind kind, std::string_view columns, std::string_view strings) {
  if (kind == FieldKind::kEnd) return WriteEnd();
  StartField(kind);
  columns_.append(columns);
  strings_.append(strings);
}

std::string FieldWriter::FinishPayload() const {
  const BlockCodec codec = strings_.size() > raw_bytes_ / kMinCompressedStringsDivisor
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
