#include "transfer/text_writer.h"

#include <algorithm>
#include <array>
#include <bit>
#include <boost/locale/utf.hpp>
#include <cstring>

#ifdef __x86_64__
#include <tmmintrin.h>
#endif

#include "base/utf8.h"
#include "format/byte_coding.h"
#include "transfer/formula_escape.h"
#include "transfer/line_reader.h"

namespace rpstore {
namespace {

using Bytes = std::uint8_t __attribute__((vector_size(16)));
using Matches = std::int8_t __attribute__((vector_size(16)));
using Words = std::uint64_t __attribute__((vector_size(16)));

constexpr std::string_view kHexDigits = "0123456789abcdef";
// Long text is escaped in pieces, so that the room for its worst case stays small.
constexpr std::size_t kPieceBytes = 512;

bool HasMatch(Matches matches) {
  const auto words = std::bit_cast<Words>(matches);
  return (words[0] | words[1]) != 0;
}

// Passes every byte of `text` to `visit` at least once, and no other byte.
template <typename Visitor>
[[gnu::always_inline]] inline void VisitVectors(std::string_view text, Visitor visit) {
  using format::LoadInteger;
  const char* const data = text.data();
  const std::size_t size = text.size();
  if (size >= sizeof(Bytes)) {
    for (std::size_t offset = 0; offset + sizeof(Bytes) < size; offset += sizeof(Bytes))
      visit(LoadInteger<Bytes>(data + offset));
    return visit(LoadInteger<Bytes>(data + size - sizeof(Bytes)));
  }
  if (size >= 8) {
    return visit(std::bit_cast<Bytes>(
        Words{LoadInteger<std::uint64_t>(data), LoadInteger<std::uint64_t>(data + size - 8)}));
  }
  if (size == 0) return;
  const std::uint64_t word =
      size >= 4 ? LoadInteger<std::uint32_t>(data) |
                      std::uint64_t{LoadInteger<std::uint32_t>(data + size - 4)} << 32
                : std::bit_cast<std::uint32_t>(
                      std::array{data[0], data[size / 2], data[size - 1], data[0]}) *
                      std::uint64_t{0x1'0000'0001};
  visit(std::bit_cast<Bytes>(Words{word, word}));
}

// Copies `text` with `escape` before each quote and each `escape`, and returns the end of the copy.
char* InsertEscapesBytewise(std::string_view text, char escape, char* output) {
  for (const char byte : text) {
    *output = escape;
    output += static_cast<int>(byte == '"' || byte == escape);
    *output++ = byte;
  }
  return output;
}

#ifdef __x86_64__

// For each set of eight bytes' positions: the shuffle that puts lane 8 before those bytes.
struct Expansions {
  std::array<std::array<std::uint8_t, 16>, 256> shuffles{};
  std::array<std::uint8_t, 256> sizes{};
};

constexpr Expansions kExpansions = [] {
  Expansions expansions;
  for (std::size_t mask = 0; mask < expansions.sizes.size(); ++mask) {
    std::uint8_t& size = expansions.sizes[mask];
    for (std::uint8_t lane = 0; lane < 8; ++lane) {
      if ((mask >> lane & 1) != 0) expansions.shuffles[mask][size++] = 8;
      expansions.shuffles[mask][size++] = lane;
    }
  }
  return expansions;
}();

// A JSON value has a quote in most words, so a branch for each would often be mispredicted.
[[gnu::target("ssse3")]] char* InsertEscapesByShuffle(std::string_view text, char escape,
                                                      char* output) {
  const __m128i escapes = _mm_set1_epi8(escape);
  for (; text.size() >= 8; text.remove_prefix(8)) {
    const __m128i bytes = _mm_unpacklo_epi64(_mm_loadu_si64(text.data()), escapes);
    const auto mask = static_cast<std::uint8_t>(_mm_movemask_epi8(
        _mm_or_si128(_mm_cmpeq_epi8(bytes, _mm_set1_epi8('"')), _mm_cmpeq_epi8(bytes, escapes))));
    const __m128i expanded =
        _mm_shuffle_epi8(bytes, std::bit_cast<__m128i>(kExpansions.shuffles[mask]));
    std::memcpy(output, &expanded, sizeof(expanded));
    output += kExpansions.sizes[mask];
  }
  return InsertEscapesBytewise(text, escape, output);
}

#endif

// `output` must have room for twice the text.
char* InsertEscapes(std::string_view text, char escape, char* output) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("ssse3")) return InsertEscapesByShuffle(text, escape, output);
#endif
  return InsertEscapesBytewise(text, escape, output);
}

// One byte as it appears in a JSON string.
struct JsonEscape {
  std::array<char, 7> text;
  std::uint8_t length;
};

constexpr JsonEscape MakeJsonEscape(unsigned char byte) {
  const char character = static_cast<char>(byte);
  if (byte == '"' || byte == '\\') return {{'\\', character}, 2};
  if (byte >= ' ') return {{character}, 1};
  if (byte == '\n') return {{"\\n"}, 2};
  if (byte == '\r') return {{"\\r"}, 2};
  if (byte == '\t') return {{"\\t"}, 2};
  return {{'\\', 'u', '0', '0', kHexDigits[byte / 16], kHexDigits[byte % 16]}, 6};
}

constexpr auto kJsonEscapes = [] {
  std::array<JsonEscape, 256> escapes{};
  for (std::size_t byte = 0; byte < escapes.size(); ++byte) escapes[byte] = MakeJsonEscape(byte);
  return escapes;
}();

}  // namespace

void TextWriter::Grow(std::size_t size_bytes) {
  constexpr std::size_t kMinGrowthBytes = 128;
  const std::size_t size = GetSize();
  output_.resize(size + size_bytes + std::max(kMinGrowthBytes, (size - start_size_) / 8));
  cursor_ = output_.data() + size;
  end_ = output_.data() + output_.size();
}

void TextWriter::AppendQuoted(std::string_view text, char escape) {
  Append('"');
  for (std::size_t offset = 0; offset < text.size(); offset += kPieceBytes) {
    const std::string_view piece = text.substr(offset, kPieceBytes);
    Reserve(2 * piece.size());
    cursor_ = InsertEscapes(piece, escape, cursor_);
  }
  Append('"');
}

void TextWriter::AppendJsonStringWithControls(std::string_view text) {
  Append('"');
  for (std::size_t offset = 0; offset < text.size(); offset += kPieceBytes) {
    const std::string_view piece = text.substr(offset, kPieceBytes);
    Reserve(sizeof(JsonEscape) * piece.size());
    char* cursor = cursor_;
    for (const unsigned char byte : piece) {
      std::memcpy(cursor, &kJsonEscapes[byte], sizeof(JsonEscape));
      cursor += kJsonEscapes[byte].length;
    }
    cursor_ = cursor;
  }
  Append('"');
}

bool TextWriter::TryAppendJsonString(std::string_view bytes) {
  Matches non_ascii{};
  Matches controls{};
  Matches escaped{};
  VisitVectors(bytes, [&](Bytes vector) {
    non_ascii |= vector >= 0x80;
    controls |= vector < ' ';
    escaped |= (vector == '"') | (vector == '\\');
  });
  if (HasMatch(non_ascii) && !IsValidUtf8(bytes)) return false;
  if (!HasMatch(controls | escaped)) {
    AppendPlainString(bytes);
  } else if (HasMatch(controls)) {
    AppendJsonStringWithControls(bytes);
  } else {
    AppendQuoted(bytes, '\\');
  }
  return true;
}

void TextWriter::AppendJsonOnOneLine(std::string_view json) {
  Matches controls{};
  VisitVectors(json, [&](Bytes vector) { controls |= vector < ' '; });
  if (!HasMatch(controls)) return Append(json);
  for (const char byte : json) {
    if (byte != '\n' && byte != '\r') Append(byte);
  }
}

void TextWriter::AppendCsvCell(std::string_view cell) {
  if (cell.empty()) return;
  // Semicolons and tabs are delimiters in some locales.
  Matches separators{};
  Matches quoted{};
  VisitVectors(cell, [&](Bytes vector) {
    separators |= (vector < ' ') | (vector == ';');
    quoted |= (vector == '"') | (vector == ',');
  });
  const bool needs_quotes = HasMatch(separators | quoted) || cell.starts_with(kByteOrderMark);
  if (!needs_quotes && !MayStartFormula(cell.front())) return Append(cell);
  AppendSpecialCsvCell(cell, needs_quotes, MayStartFormula(cell.front()) || HasMatch(separators));
}

void TextWriter::AppendSpecialCsvCell(std::string_view cell, bool needs_quotes,
                                      bool may_have_formula) {
  const std::optional<std::string> escaped = may_have_formula ? EscapeFormulas(cell) : std::nullopt;
  if (escaped) cell = *escaped;
  needs_quotes ? AppendQuoted(cell, '"') : Append(cell);
}

void TextWriter::AppendPrintable(std::string_view bytes) {
  namespace utf = boost::locale::utf;
  Matches unusual{};
  VisitVectors(bytes, [&](Bytes vector) { unusual |= (vector < ' ') | (vector > '~'); });
  if (!HasMatch(unusual)) return Append(bytes);
  for (const auto* position = bytes.begin(); position != bytes.end();) {
    const auto* start = position;
    const utf::code_point code = utf::utf_traits<char>::decode(position, bytes.end());
    if (utf::is_valid_codepoint(code) && code >= ' ' && (code < 0x7f || code >= 0xa0)) {
      Append({start, position});
    } else {
      const auto byte = static_cast<unsigned char>(*start);
      const std::array escape = {'\\', 'x', kHexDigits[byte / 16], kHexDigits[byte % 16]};
      Append({escape.data(), escape.size()});
      position = start + 1;
    }
  }
}

}  // namespace rpstore
