#pragma once

#include <iconv.h>

#include <cstdint>
#include <cstdio>
#include <memory>
#include <string>
#include <string_view>

#include "rpstore/status.h"

namespace rpstore {

// A value of 1 MiB can take six times that once escaped.
inline constexpr std::size_t kMaxImportLineBytes = std::size_t{8} << 20;
inline constexpr std::string_view kByteOrderMark = "\ufeff";

// Reads a text file line by line, as UTF-8 without a byte order mark, in bounded memory.
class LineReader {
 public:
  // `file` must outlive the reader. `encoding` is any name that iconv knows.
  static Result<LineReader> Create(std::FILE* file, const std::string& encoding);

  // Returns the next line with its terminator (LF, CRLF or CR), or an empty view at the end. The
  // view is valid until the next call. Errors are kInvalidArgument, name the line and are final.
  Result<std::string_view> ReadLine();
  // Returns kInvalidArgument if `line`, a result of ReadLine, is too long or has bytes that could
  // not be decoded. Such a line must not be stored. Thread-safe.
  Status ValidateLine(std::string_view line) const;
  // Makes a last line without a terminator an error, if the input has at least PIPE_BUF bytes.
  // That is how the buffered output of a program that failed ends.
  void RequireFinalLineEnd() { requires_final_line_end_ = true; }
  // Whether the line returned last is only the start of a line that is too long.
  bool is_inside_line() const { return is_inside_line_; }
  // The number, from 1, of the line returned last.
  std::uint64_t line_number() const { return line_number_; }

 private:
  using Converter = std::unique_ptr<void, int (*)(iconv_t)>;

  LineReader(std::FILE* file, std::string encoding, Converter converter,
             std::size_t code_unit_bytes)
      : file_(file),
        encoding_(std::move(encoding)),
        converter_(std::move(converter)),
        code_unit_bytes_(code_unit_bytes) {}

  Status SkipRestOfLine();
  Status DecodeNextChunk();
  // Appends to `decoded_`, and returns errno or 0. A null `input` flushes the converter.
  int Convert(char** input, std::size_t* input_size);

  std::FILE* file_;
  std::string encoding_;
  Converter converter_;
  std::size_t code_unit_bytes_;
  std::string undecoded_;
  std::string decoded_;
  std::size_t offset_ = 0;  // Of the next line in `decoded_`.
  std::uint64_t line_number_ = 0;
  std::uint64_t read_bytes_ = 0;
  bool is_exhausted_ = false;
  bool is_inside_line_ = false;
  bool requires_final_line_end_ = false;
};

}  // namespace rpstore
