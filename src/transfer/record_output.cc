#include "transfer/record_output.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <bit>
#include <boost/locale/utf.hpp>
#include <cstring>
#include <iterator>

#include "protocol/json_bytes.h"
#include "transfer/formula_escape.h"
#include "transfer/line_reader.h"

namespace rpstore {
namespace {

namespace utf = boost::locale::utf;

// One byte as it appears in a JSON string.
struct JsonEscape {
  std::array<char, 7> text;
  std::uint8_t length;
};

constexpr JsonEscape MakeJsonEscape(unsigned char byte) {
  constexpr std::string_view kHexDigits = "0123456789abcdef";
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

// Escapes the start of `text` eight bytes at a time, while it is ASCII in which only quotes need an
// escape. Returns the rest. It may write up to eight bytes beyond the new `cursor`.
std::string_view EscapeAsciiWords(std::string_view text, char*& cursor) {
  static_assert(std::endian::native == std::endian::little);
  constexpr std::uint64_t kOnes = 0x0101'0101'0101'0101;
  constexpr std::uint64_t kHighBits = kOnes * 0x80;
  std::uint64_t word = 0;
  for (; text.size() >= 2 * sizeof(word); text.remove_prefix(sizeof(word))) {
    std::memcpy(&word, text.data(), sizeof(word));
    const std::uint64_t controls = word - kOnes * ' ';
    const std::uint64_t backslashes = (word ^ (kOnes * '\\')) - kOnes;
    if (((word | controls | backslashes) & kHighBits) != 0) break;
    std::memcpy(cursor, &word, sizeof(word));
    std::uint64_t quotes = ~((word ^ (kOnes * '"')) + kOnes * 0x7f) & kHighBits;
    for (; quotes != 0; quotes &= quotes - 1) {
      const int offset = std::countr_zero(quotes) / 8;
      cursor[offset] = '\\';
      std::memcpy(++cursor + offset, text.data() + offset, sizeof(word));
    }
    cursor += sizeof(word);
  }
  return text;
}

void AppendCsvCell(std::string_view cell, std::string& output) {
  const std::optional<std::string> escaped = EscapeFormulas(cell);
  if (escaped) cell = *escaped;
  // Semicolons and tabs are delimiters in some locales.
  const bool needs_quotes =
      cell.starts_with(kByteOrderMark) || std::any_of(cell.begin(), cell.end(), [](char byte) {
        return byte == '"' || byte == ',' || byte == ';' || static_cast<unsigned char>(byte) < ' ';
      });
  if (needs_quotes) output += '"';
  const std::size_t old_size = output.size();
  output.resize(old_size + 2 * cell.size(), '"');
  char* cursor = output.data() + old_size;
  for (const char byte : cell) {
    *cursor = byte;
    cursor += byte == '"' ? 2 : 1;
  }
  output.resize(cursor - output.data());
  if (needs_quotes) output += '"';
}

}  // namespace

// nlohmann::json would first copy every record into a document.
void AppendJsonString(std::string_view text, std::string& output) {
  constexpr std::size_t kChunkBytes = 512;
  std::array<char, kChunkBytes * sizeof(JsonEscape)> buffer;
  output += '"';
  for (std::size_t offset = 0; offset < text.size(); offset += kChunkBytes) {
    char* cursor = buffer.data();
    const std::string_view rest = EscapeAsciiWords(text.substr(offset, kChunkBytes), cursor);
#pragma GCC unroll 4
    for (const unsigned char byte : rest) {
      std::memcpy(cursor, &kJsonEscapes[byte], sizeof(JsonEscape));
      cursor += kJsonEscapes[byte].length;
    }
    output.append(buffer.data(), cursor - buffer.data());
  }
  output += '"';
}

void AppendJsonMember(std::string_view name, std::string_view bytes, std::string& output) {
  output += '"';
  output += name;
  if (IsValidUtf8(bytes)) {
    output += "\":";
    AppendJsonString(bytes, output);
  } else {
    output += "_base64\":\"";
    output += absl::Base64Escape({bytes.data(), bytes.size()});
    output += '"';
  }
}

void AppendJsonRecord(const Record& record, std::string& output) {
  output += '{';
  AppendJsonMember("key", record.key, output);
  output += ',';
  AppendJsonMember("value", record.value, output);
  output += '}';
}

void AppendCsvRow(const Record& record, std::string& output) {
  AppendCsvCells({{record.key, record.value}}, output);
}

void AppendCsvCells(std::span<const std::string_view> cells, std::string& output) {
  // Readers skip an empty line.
  if (cells.size() == 1 && cells.front().empty()) output += "\"\"";
  for (const std::string_view& cell : cells) {
    if (&cell != cells.data()) output += ',';
    AppendCsvCell(cell, output);
  }
  output += '\n';
}

void AppendJsonCells(std::span<const std::string_view> cells, std::string& output) {
  output += '[';
  for (const std::string_view& cell : cells) {
    if (&cell != cells.data()) output += ',';
    std::string printable;
    if (!IsValidUtf8(cell)) AppendPrintable(cell, printable);
    AppendJsonString(printable.empty() ? cell : printable, output);
  }
  output += ']';
}

void AppendPrintable(std::string_view bytes, std::string& output) {
  unsigned char needs_decoding = 0;
  for (const char byte : bytes) needs_decoding |= static_cast<int>(byte < ' ' || byte > '~');
  if (needs_decoding == 0) {
    output += bytes;
    return;
  }
  for (const auto* cursor = bytes.begin(); cursor != bytes.end();) {
    const auto* start = cursor;
    const utf::code_point code = utf::utf_traits<char>::decode(cursor, bytes.end());
    if (utf::is_valid_codepoint(code) && code >= ' ' && (code < 0x7f || code >= 0xa0)) {
      output.append(start, cursor);
    } else {
      fmt::format_to(std::back_inserter(output), "\\x{:02x}", static_cast<unsigned char>(*start));
      cursor = start + 1;
    }
  }
}

}  // namespace rpstore
