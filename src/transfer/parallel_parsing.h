#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string_view>

#include "transfer/line_reader.h"
#include "transfer/record_input.h"

namespace rpstore {

// Converts consecutive lines to records. Between two records it must be equivalent to a new parser.
class RecordParser {
 public:
  virtual ~RecordParser() = default;

  // Passes the record that ends on `line`, if any, to `sink`, and returns the error of `sink`.
  virtual Status ParseLine(std::uint64_t line_number, std::string_view line,
                           const RecordSink& sink) = 0;
  // Returns the first line of the record that has begun and not ended, if any.
  virtual std::optional<std::uint64_t> GetOpenRecordLineNumber() const { return std::nullopt; }
  bool HasOpenRecord() const { return GetOpenRecordLineNumber().has_value(); }
  // Returns whether the open record has several lines, and each would be a record by itself.
  virtual bool AreOpenLinesRecords() const { return false; }
  // Reports to `sink` that the input ended inside the open record.
  virtual Status ReportOpenRecord(const RecordSink& /*sink*/) { return Status::Ok(); }
};

// Parses the remaining `lines` on several threads, in bounded memory, with the same result as one
// parser. The callbacks run on the calling thread. Returns the first error of `sink`, `on_idle`
// or `lines`, in the order of the input.
Status ParseLinesInParallel(LineReader& lines,
                            const std::function<std::unique_ptr<RecordParser>()>& create_parser,
                            const RecordSink& sink, const IdleHandler& on_idle);

}  // namespace rpstore
