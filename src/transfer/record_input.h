#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "transfer/line_reader.h"
#include "transfer/time_parsing.h"

namespace rpstore {

// How the columns of a CSV row, or the members of a JSON object, become a record.
struct ColumnMapping {
  // If set, the key codec builds the key. Otherwise `key_column` holds it.
  std::optional<std::string> route_column;
  std::optional<std::string> time_column;
  std::optional<std::string> date_column;  // If set, `time_column` holds only the time of day.
  std::optional<std::string> id_column;    // If not set, the id is a hash of the row.
  std::string key_column = "key";
  // If not set, the value is the whole row as a JSON object, unless the row has only the key
  // column and "value".
  std::optional<std::string> value_column;
  TimeParsingOptions time;

  Status Validate() const;
};

// What to do with a CSV cell that EscapeFormulas may have produced.
enum class FormulaEscapes : std::uint8_t { kRefuse, kKeep, kRemove };

// Resolves what a CSV file leaves ambiguous.
struct CsvOptions {
  // Accepts a quoted cell whose lines would also be rows if its two quotes were stray.
  bool accepts_multiline_cells = false;
  FormulaEscapes formula_escapes = FormulaEscapes::kRefuse;
  // Every row below the header is data, even if it has column names.
  bool has_single_header = false;
};

// Marks the error of a line that has two valid readings, so that skipping it would be a guess.
inline constexpr std::errc kAmbiguousInputCause = std::errc::bad_message;
Status MakeAmbiguityStatus(std::string message);

struct InputRecord {
  std::string key;
  std::string value;
  std::size_t surplus_cell_count = 0;  // The empty cells of its CSV row beyond those of the header.
};

// Returns the error of `record`, or kInvalidArgument if its key or value exceeds a limit.
Status ValidateRecord(const Result<InputRecord>& record);

// Receives the record that starts on a line, or the reason why that line is invalid. An error that
// it returns stops the reader.
using RecordSink = std::function<Status(std::uint64_t line_number, Result<InputRecord> record)>;

// Runs when the input pauses and all its records so far have reached the sink. An error that it
// returns stops the reader.
using IdleHandler = std::function<Status()>;

// These return the error of `sink` or `on_idle`, or kInvalidArgument if the rest of the input is
// unreadable. The lines above a CSV header do not reach `sink`.
Status ReadCsvRecords(LineReader& lines, const ColumnMapping& mapping, const CsvOptions& options,
                      const RecordSink& sink, const IdleHandler& on_idle,
                      const std::function<void(std::uint64_t line_number)>& on_header);
Status ReadJsonRecords(LineReader& lines, const ColumnMapping& mapping, const RecordSink& sink,
                       const IdleHandler& on_idle);

// Removes the surrounding whitespace, including no-break and zero-width spaces.
std::string_view TrimCell(std::string_view cell);

// Removes the ASCII whitespace around a route, which no key can have. Returns kInvalidArgument if
// an invisible character remains there: an import would trim it, but EncodeKey keeps it.
Result<std::string> ParseRoute(std::string_view text);

struct CodecKeyCells {
  std::string_view route;
  std::string_view time;
  std::optional<std::string_view> id;    // Not trimmed, since it may be any bytes.
  std::optional<std::string_view> date;  // If set, `time` is a time of day.
  // The cells that are in neither the key nor the value, from AppendUnmappedCell. The default id
  // covers them, since rows that differ only there would otherwise become one record.
  std::string unmapped_cells;
};
// Call in the order of the names, so that the order of the columns does not change an id.
void AppendUnmappedCell(std::string_view name, std::string_view text, CodecKeyCells& cells);
Result<Timestamp> ParseTimeCells(const CodecKeyCells& cells, const TimeParsingOptions& options);
// Returns the record with `value` whose codec key consists of `cells`, which it trims.
Result<InputRecord> MakeCodecRecord(const CodecKeyCells& cells, std::string value,
                                    const TimeParsingOptions& options);

}  // namespace rpstore
