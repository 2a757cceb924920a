#include "transfer/line_reader.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <cstring>
#include <utility>

#include "base/error.h"
#include "base/utf8.h"

namespace rpstore {
namespace {

constexpr std::size_t kConversionBytes = std::size_t{64} << 10;
// Stands for a code unit that could not be decoded. It never occurs in UTF-8.
constexpr char kInvalidUnitMarker = '\xff';

// Returns the size of the first line of `text`, or 0 if its end is not certain yet. A null byte
// must follow `text`.
std::size_t FindLineEnd(std::string_view text) {
  std::size_t end = 0;
  while ((end += std::strcspn(text.data() + end, "\r\n")) < text.size() && text[end] == '\0') ++end;
  const std::string_view rest = text.substr(end);
  if (rest.empty() || rest == "\r") return 0;
  return end + (rest.starts_with("\r\n") ? 2 : 1);
}

// Returns the size of a line feed in `encoding`, by which decoding advances past an error.
std::size_t MeasureCodeUnit(const std::string& encoding) {
  iconv_t encoder = iconv_open(encoding.c_str(), "UTF-8");
  if (reinterpret_cast<std::intptr_t>(encoder) == -1) return 1;
  std::array<char, 32> buffer{};
  std::size_t free_size = 0;
  // The first line feed may get a byte order mark.
  for (char line_feed : {'\n', '\n'}) {
    char* input = &line_feed;
    std::size_t input_size = 1;
    char* output = buffer.data();
    free_size = buffer.size();
    iconv(encoder, &input, &input_size, &output, &free_size);
  }
  iconv_close(encoder);
  return std::max<std::size_t>(buffer.size() - free_size, 1);
}

}  // namespace

Result<LineReader> LineReader::Create(InputStream input, const std::string& encoding) {
  iconv_t converter = iconv_open("UTF-8", encoding.c_str());
  if (reinterpret_cast<std::intptr_t>(converter) == -1) {
    return MakeError(StatusCode::kInvalidArgument,
                     "unknown --encoding \"{}\"; `iconv --list` shows the valid names", encoding);
  }
  LineReader reader(std::move(input), encoding, Converter(converter, iconv_close),
                    MeasureCodeUnit(encoding));
  std::string mark(kByteOrderMark);
  char* mark_bytes = mark.data();
  std::size_t mark_size = mark.size();
  if (reader.Convert(&mark_bytes, &mark_size) == 0 && reader.decoded_ != kByteOrderMark)
    reader.misdecoded_mark_ = reader.decoded_;
  iconv(converter, nullptr, nullptr, nullptr, nullptr);  // Resets its state.
  reader.decoded_.clear();
  return reader;
}

Result<std::string_view> LineReader::ReadLine() {
  const Result<bool> has_line = WaitForLine(InputStream::Deadline::max());
  if (!has_line) return MakeError(has_line.error());
  std::string_view line = std::string_view(decoded_).substr(offset_);
  if (line_size_ == 0 && !input_.is_exhausted()) {
    ++line_number_;
    is_inside_line_ = true;
    return line;
  }
  if (line_size_ > 0) line = line.substr(0, line_size_);
  if (line.empty()) return line;
  offset_ += line.size();
  searched_size_ = line_size_ = 0;
  // Inside a quoted cell that LF is data, so it is returned, as a part of the previous line.
  if (!may_continue_line_end_ || line != "\n") ++line_number_;
  may_continue_line_end_ = line.ends_with('\r');
  if (!line.ends_with('\n') && !line.ends_with('\r')) {
    if (requires_final_line_end_ && read_bytes_ >= PIPE_BUF) {
      return MakeError(StatusCode::kInvalidArgument,
                       "line {}: the pipe ended without a line end, so this row may be cut off. "
                       "If it is complete, import the file by its name, or add `| awk 1`",
                       line_number_);
    }
    lacks_final_line_end_ = line.find_first_not_of(" \t") != std::string_view::npos;
  }
  if (!misdecoded_mark_.empty() && line.starts_with(misdecoded_mark_)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "line {}: a byte order mark shows that the text from here on is UTF-8, not "
                     "{}; import it without --encoding",
                     line_number_, encoding_);
  }
  if (line_number_ == 1 && line.starts_with(kByteOrderMark)) {
    line.remove_prefix(kByteOrderMark.size());
  }
  return line;
}

Result<bool> LineReader::WaitForLine(InputStream::Deadline deadline) {
  while (!FindNextLine() && !input_.is_exhausted()) {
    if (input_.is_interrupted()) {
      if (EndLineAtCarriageReturn()) return true;
      return MakeError(StatusCode::kUnavailable, "interrupted after line {}", line_number_);
    }
    if (!input_.WaitForBytes(deadline)) return EndLineAtCarriageReturn();
    if (Status status = DecodeNextChunk(); !status.ok()) return MakeError(std::move(status));
  }
  return true;
}

bool LineReader::FindNextLine() {
  while (line_size_ == 0) {
    const std::string_view text = std::string_view(decoded_).substr(offset_);
    const std::size_t size = FindLineEnd(text.substr(searched_size_));
    if (size > 0) {
      line_size_ = searched_size_ + size;
    } else {
      searched_size_ = text.size() - (text.ends_with('\r') && !input_.is_exhausted() ? 1 : 0);
    }
    if (!is_inside_line_) return size > 0 || text.size() > kMaxImportLineBytes;
    // The rest of a line that is too long is skipped.
    offset_ += size > 0 ? line_size_ : searched_size_;
    searched_size_ = line_size_ = 0;
    is_inside_line_ = size == 0 && !input_.is_exhausted();
    if (size == 0) return false;
  }
  return true;
}

bool LineReader::EndLineAtCarriageReturn() {
  if (is_inside_line_ || offset_ == decoded_.size() || !decoded_.ends_with('\r')) return false;
  line_size_ = decoded_.size() - offset_;
  return true;
}

Status LineReader::ValidateLine(std::string_view line) const {
  if (!IsValidUtf8(line) && line.size() <= kMaxImportLineBytes) {
    return MakeStatus(StatusCode::kInvalidArgument,
                      "the text is not {}; pass the file's --encoding, such as windows-1252 or "
                      "utf-16, or save a workbook as CSV first",
                      encoding_);
  }
  if (line.size() <= kMaxImportLineBytes) return Status::Ok();
  return MakeStatus(StatusCode::kInvalidArgument, "longer than the limit of {} bytes",
                    kMaxImportLineBytes);
}

Status LineReader::DecodeNextChunk() {
  const Result<std::string_view> bytes = input_.ReadBytes();
  if (!bytes) return bytes.error().AddContext(fmt::format("cannot read line {}", line_number_ + 1));
  undecoded_ += *bytes;
  read_bytes_ += bytes->size();
  decoded_.erase(0, std::exchange(offset_, 0));

  char* input = undecoded_.data();
  std::size_t input_size = undecoded_.size();
  while (input_size > 0) {
    const int error = Convert(&input, &input_size);
    if (error == EINVAL && !input_.is_exhausted()) break;  // The chunk ends inside a character.
    if (error == 0 || error == E2BIG) continue;
    decoded_ += kInvalidUnitMarker;
    const std::size_t skipped_size = std::min(code_unit_bytes_, input_size);
    input += skipped_size;
    input_size -= skipped_size;
  }
  // A converter may hold back a letter until it knows that no combining mark follows.
  if (input_.is_exhausted()) Convert(nullptr, nullptr);
  undecoded_.erase(0, undecoded_.size() - input_size);
  return Status::Ok();
}

int LineReader::Convert(char** input, std::size_t* input_size) {
  std::array<char, kConversionBytes> buffer;
  char* output = buffer.data();
  std::size_t free_size = buffer.size();
  const bool has_failed = iconv(converter_.get(), input, input_size, &output, &free_size) ==
                          static_cast<std::size_t>(-1);
  const int error = has_failed ? errno : 0;
  decoded_.append(buffer.data(), buffer.size() - free_size);
  return error;
}

}  // namespace rpstore
