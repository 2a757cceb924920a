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

// Reads a text file line by line, as UTF-8 without a byte order mark, in bounded memory.
class LineReader {
 public:
  // `file` must outlive the reader. `encoding` is any name that iconv knows.
  static Result<LineReader> Create(std::FILE* file, const std::string& encoding);

  // Returns the next line with its terminator (LF, CRLF or CR), or an empty view at the end. The
  // view is valid until the next call. Errors are kInvalidArgument and name the line.
  Result<std::string_view> ReadLine();
  // The number, from 1, of the line returned last.
  std::uint64_t line_number() const { return line_number_; }

 private:
  using Converter = std::unique_ptr<void, int (*)(iconv_t)>;

  LineReader(std::FILE* file, std::string encoding, Converter converter)
      : file_(file), encoding_(std::move(encoding)), converter_(std::move(converter)) {}

  Status DecodeNextChunk();

  std::FILE* file_;
  std::string encoding_;
  Converter converter_;
  std::string undecoded_;
  std::string decoded_;
  std::size_t offset_ = 0;  // Of the next line in `decoded_`.
  std::uint64_t line_number_ = 0;
  bool is_exhausted_ = false;  // At the end of the file, or at bytes that cannot be decoded.
};

}  // namespace rpstore
