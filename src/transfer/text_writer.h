#pragma once

#include <algorithm>
#include <string>
#include <string_view>
#include <utility>

#include "query/cell_table.h"

namespace rpstore {

// Appends to a string through a cursor, which is several times faster for short pieces than the
// string's own methods. The string is valid again once the writer is destroyed.
class TextWriter {
 public:
  explicit TextWriter(std::string& output, std::size_t expected_bytes = 0)
      : output_(output),
        start_size_(output.size()),
        cursor_(output.data() + start_size_),
        end_(cursor_) {
    Reserve(expected_bytes);
  }
  TextWriter(const TextWriter&) = delete;
  TextWriter& operator=(const TextWriter&) = delete;
  ~TextWriter() { output_.resize(GetSize()); }

  std::size_t GetSize() const { return cursor_ - output_.data(); }
  std::string_view GetText() const { return {output_.data(), GetSize()}; }
  void Truncate(std::size_t size) { cursor_ = output_.data() + size; }

  [[gnu::always_inline]] void Append(char character) {
    Reserve(1);
    *std::exchange(cursor_, cursor_ + 1) = character;
  }
  [[gnu::always_inline]] void Append(std::string_view text) {
    Reserve(text.size());
    cursor_ = query::CopyText(text, cursor_);
  }
  // Appends `text`, which needs no escapes, in quotes.
  [[gnu::always_inline]] void AppendPlainString(std::string_view text) {
    Reserve(text.size() + 2);
    char* const start = std::exchange(cursor_, cursor_ + text.size() + 2);
    *start = *query::CopyText(text, start + 1) = '"';
  }
  void AppendSpaces(std::size_t count) {
    Reserve(count);
    cursor_ = std::fill_n(cursor_, count, ' ');
  }

  // Returns false, and appends nothing, if `bytes` is not UTF-8.
  bool TryAppendJsonString(std::string_view bytes);
  // Omits the line breaks of the JSON text `json`, which can only be whitespace.
  void AppendJsonOnOneLine(std::string_view json);
  // Appends one RFC 4180 cell, which passes through EscapeFormulas.
  void AppendCsvCell(std::string_view cell);
  // For a terminal: control characters and bytes that are not UTF-8 become \xNN.
  void AppendPrintable(std::string_view bytes);

 private:
  void Reserve(std::size_t size_bytes) {
    if (static_cast<std::size_t>(end_ - cursor_) < size_bytes) [[unlikely]]
      Grow(size_bytes);
  }
  void Grow(std::size_t size_bytes);
  // Appends `text` in quotes, with `escape` before each quote and each `escape`.
  void AppendQuoted(std::string_view text, char escape);
  [[gnu::noinline]] void AppendSpecialCsvCell(std::string_view cell, bool needs_quotes,
                                              bool may_have_formula);
  void AppendJsonStringWithControls(std::string_view text);

  std::string& output_;
  const std::size_t start_size_;
  char* cursor_;
  char* end_;
};

}  // namespace rpstore
