#pragma once

#include <iconv.h>

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "rpstore/status.h"
#include "transfer/input_stream.h"

namespace rpstore {

// A value of 1 MiB can take six times that once escaped.
inline constexpr std::size_t kMaxImportLineBytes = std::size_t{8} << 20;
inline constexpr std::string_view kByteOrderMark = "\ufeff";

// Reads a text file line by line, as UTF-8 without a byte order mark, in bounded memory.
class LineReader {
 public:
  // `encoding` is any name that iconv knows.
  static Result<LineReader> Create(InputStream input, const std::string& encoding);

  // Returns the next line with its terminator (LF, CRLF or CR), or an empty view at the end. The
  // view is valid until the next call. Errors name the line and are final. They are
  // kInvalidArgument, or kUnavailable after the last complete line of an interrupted input.
  Result<std::string_view> ReadLine();
  // Returns whether ReadLine would not block, or the error that it would return.
  Result<bool> WaitForLine(InputStream::Deadline deadline);
  // Blocks until the input has more bytes, has ended or is interrupted. It reads none of them.
  void WaitForInput() { input_.WaitForBytes(InputStream::Deadline::max()); }
  // Returns kInvalidArgument if `line`, a result of ReadLine, is too long or has bytes that could
  // not be decoded. Such a line must not be stored. Thread-safe.
  Status ValidateLine(std::string_view line) const;
  // Makes a last line without a terminator an error, if the input has at least PIPE_BUF bytes.
  // That is how the buffered output of a program that failed ends.
  void RequireFinalLineEnd() { requires_final_line_end_ = true; }
  // Whether the line returned last is only the start of a line that is too long.
  bool is_inside_line() const { return is_inside_line_; }
  // Whether the input has ended in a line that has text but no terminator.
  bool lacks_final_line_end() const { return lacks_final_line_end_; }
  // The number, from 1, of the line returned last.
  std::uint64_t line_number() const { return line_number_; }

 private:
  using Converter = std::unique_ptr<void, int (*)(iconv_t)>;

  LineReader(InputStream input, std::string encoding, Converter converter,
             std::size_t code_unit_bytes)
      : input_(std::move(input)),
        encoding_(std::move(encoding)),
        converter_(std::move(converter)),
        code_unit_bytes_(code_unit_bytes) {}

  // Returns whether `decoded_` has the next line, or too much of it, and sets `line_size_`.
  bool FindNextLine();
  // For an input that pauses: returns whether its last byte is a CR, which then ends the line.
  bool EndLineAtCarriageReturn();
  Status DecodeNextChunk();
  // Appends to `decoded_`, and returns errno or 0. A null `input` flushes the converter.
  int Convert(char** input, std::size_t* input_size);

  InputStream input_;
  std::string encoding_;
  Converter converter_;
  std::size_t code_unit_bytes_;
  std::string misdecoded_mark_;  // What another encoding makes of the byte order mark of UTF-8.
  std::string undecoded_;
  std::string decoded_;
  std::size_t offset_ = 0;         // Of the next line in `decoded_`.
  std::size_t searched_size_ = 0;  // The bytes from `offset_` on that have no line end.
  std::size_t line_size_ = 0;      // Of the next line, or 0 if its end is not known.
  std::uint64_t line_number_ = 0;
  std::uint64_t read_bytes_ = 0;
  bool may_continue_line_end_ = false;  // A LF would complete the CR of the previous line.
  bool lacks_final_line_end_ = false;
  bool is_inside_line_ = false;
  bool requires_final_line_end_ = false;
};

}  // namespace rpstore
