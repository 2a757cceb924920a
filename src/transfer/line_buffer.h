#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace rpstore {

// A copy of consecutive lines of a file, of less than 4 GiB in total.
class LineBuffer {
 public:
  void ReserveBytes(std::size_t size_bytes) { text_.reserve(size_bytes); }
  void AppendLine(std::uint64_t line_number, std::string_view line) {
    if (line_ends_.empty()) first_line_number_ = line_number;
    line_ends_.push_back(text_.append(line).size());
  }

  std::string_view GetLine(std::size_t index) const {
    const std::size_t offset = index == 0 ? 0 : line_ends_[index - 1];
    return std::string_view(text_).substr(offset, line_ends_[index] - offset);
  }
  std::uint64_t GetLineNumber(std::size_t index) const { return first_line_number_ + index; }
  std::string_view text() const { return text_; }
  std::size_t line_count() const { return line_ends_.size(); }
  std::size_t size_bytes() const { return text_.size(); }

 private:
  std::uint64_t first_line_number_ = 0;
  std::string text_;
  std::vector<std::uint32_t> line_ends_;  // Offsets in `text_`.
};

}  // namespace rpstore
