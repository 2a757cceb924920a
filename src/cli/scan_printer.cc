#include "cli/scan_printer.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <utility>

#include "cli/console.h"
#include "query/group_counter.h"
#include "query/table_encoder.h"
#include "transfer/record_output.h"
#include "transfer/table_output.h"

namespace rpstore {
namespace {

// A result with at most this many bytes is printed only if it is complete.
constexpr std::size_t kMaxWithheldBytes = std::size_t{64} << 20;
constexpr std::size_t kOutputChunkBytes = std::size_t{64} << 10;
constexpr int kPipeBytes = 1 << 20;
constexpr std::size_t kMaxKeyColumnWidth = 72;

// With the default capacity of a pipe, this process and its reader would take turns.
void EnlargePipe(std::size_t output_bytes) {
  if (output_bytes > kPipeBytes) fcntl(STDOUT_FILENO, F_SETPIPE_SZ, kPipeBytes);
}

class RecordPrinter final : public ScanPrinter {
 public:
  explicit RecordPrinter(const std::string& format)
      : is_csv_(format == "csv"), is_table_(format == "table") {}

  Status AddBatch(ScanResult batch) override {
    for (const Record& record : batch.records) {
      total_bytes_ += record.key.size() + record.value.size();
      if (!has_printed_) key_width_ = std::max(key_width_, record.key.size());
    }
    withheld_batches_.push_back(std::move(batch));
    return total_bytes_ > kMaxWithheldBytes ? PrintWithheldBatches() : Status::Ok();
  }

  Status Finish() override { return PrintWithheldBatches(); }
  bool HasPrinted() const override { return has_printed_; }

 private:
  Status PrintWithheldBatches() {
    if (!std::exchange(has_printed_, true)) {
      EnlargePipe(total_bytes_);
      key_width_ = std::min(key_width_, kMaxKeyColumnWidth);
      if (is_csv_) AppendRecord({"key", "value"});
      if (is_table_ && total_bytes_ > 0) AppendRecord({"KEY", "VALUE"});
    }
    for (const ScanResult& batch : std::exchange(withheld_batches_, {})) {
      for (const Record& record : batch.records) {
        AppendRecord(record);
        if (buffer_.size() >= kOutputChunkBytes) RP_RETURN_IF_ERROR(FlushBuffer());
      }
    }
    return FlushBuffer();
  }

  void AppendRecord(const Record& record) {
    if (is_csv_) return AppendCsvRow(record, buffer_);
    if (is_table_) {
      const std::size_t value_offset = buffer_.size() + key_width_;
      AppendPrintable(record.key, buffer_);
      buffer_.resize(std::max(buffer_.size(), value_offset) + 2, ' ');
      AppendPrintable(record.value, buffer_);
    } else {
      AppendJsonRecord(record, buffer_);
    }
    buffer_ += '\n';
  }

  Status FlushBuffer() {
    Status status = WriteStandardOutput(buffer_);
    buffer_.clear();
    return status;
  }

  const bool is_csv_;
  const bool is_table_;
  std::vector<ScanResult> withheld_batches_;
  std::size_t total_bytes_ = 0;
  std::size_t key_width_ = std::string_view("KEY").size();
  bool has_printed_ = false;
  std::string buffer_;
};

// One output format of a table.
class TableFormatter {
 public:
  struct Rows {
    std::string text;
    ColumnAligner aligner;
  };

  TableFormatter(const std::string& format, absl::TimeZone zone)
      : is_csv_(format == "csv"), is_table_(format == "table"), zone_(zone) {}

  // Thread-safe.
  Rows FormatRows(const std::vector<std::string>& names, const query::CellTable& table) const {
    if (is_csv_) return {FormatCsvRows(table, zone_)};
    if (!is_table_) return {FormatJsonLines(names, table, zone_)};
    Rows rows;
    rows.text = FormatPrintableRows(table, zone_, rows.aligner);
    return rows;
  }

  // Only before PrintHeader.
  void MeasureRows(const Rows& rows) { aligner_.AddWidths(rows.aligner); }

  Status PrintHeader(const std::vector<std::string>& names) {
    if (is_csv_) return WriteStandardOutput(FormatCsvHeader(names));
    return is_table_ ? PrintRows({FormatPrintableHeader(names, aligner_)}) : Status::Ok();
  }

  Status PrintRows(const Rows& rows) const {
    if (is_table_) return WriteStandardOutput(aligner_.AlignRows(rows.text));
    return WriteStandardOutput(rows.text);
  }

 private:
  const bool is_csv_;
  const bool is_table_;
  const absl::TimeZone zone_;
  ColumnAligner aligner_;
};

class ColumnPrinter final : public ScanPrinter {
 public:
  ColumnPrinter(const std::string& format, const query::TableQuery& table, ParallelFor parallel_for)
      : formatter_(format, table.zone()),
        is_filled_(table.columns().size()),
        encoder_(table, {.parallel_for = std::move(parallel_for),
                         .encode = std::bind_front(&ColumnPrinter::FormatRows, this)}) {}

  Status AddBatch(ScanResult batch) override {
    for (const Record& record : batch.records)
      input_bytes_ += record.key.size() + record.value.size();
    encoder_.AddBatch(std::move(batch));
    // Small records with many different members have far larger rows.
    const bool is_large = input_bytes_ > kMaxWithheldBytes || output_bytes_ > 4 * kMaxWithheldBytes;
    return is_large ? PrintWithheldRows(/*has_more_records=*/true) : Status::Ok();
  }

  std::vector<std::string> ListAbsentColumns() const override {
    std::vector<std::string> names;
    for (std::size_t column = 0; input_bytes_ > 0 && column < is_filled_.size(); ++column) {
      if (!is_filled_[column]) names.push_back(encoder_.names()[column]);
    }
    return names;
  }

  Status Finish() override { return PrintWithheldRows(/*has_more_records=*/false); }
  bool HasPrinted() const override { return has_printed_; }

 private:
  using Rows = TableFormatter::Rows;

  Rows FormatRows(const std::vector<std::string>& names, const query::CellTable& table) {
    for (std::size_t column = 0; column < is_filled_.size(); ++column) {
      if (is_filled_[column]) continue;
      if (std::ranges::any_of(table.GetColumn(column), [](const query::Cell& cell) {
            return cell.type() != query::CellType::kMissing;
          })) {
        is_filled_[column] = true;
      }
    }
    Rows rows = formatter_.FormatRows(names, table);
    output_bytes_ += rows.text.size();
    return rows;
  }

  Status PrintWithheldRows(bool has_more_records) {
    if (!std::exchange(has_printed_, true)) {
      EnlargePipe(output_bytes_);
      encoder_.FixColumns(has_more_records);
      encoder_.VisitOutputs([this](const Rows& rows) {
        formatter_.MeasureRows(rows);
        return true;
      });
      RP_RETURN_IF_ERROR(formatter_.PrintHeader(encoder_.names()));
    }
    return encoder_.TakeOutputs([this](const Rows& rows) { return formatter_.PrintRows(rows); });
  }

  TableFormatter formatter_;
  std::vector<std::atomic<bool>> is_filled_;  // For each named column.
  query::TableEncoder<Rows> encoder_;
  std::size_t input_bytes_ = 0;
  std::atomic<std::size_t> output_bytes_ = 0;
  bool has_printed_ = false;
};

class GroupPrinter final : public ScanPrinter {
 public:
  GroupPrinter(const std::string& format, const query::TableQuery& table, ParallelFor parallel_for)
      : formatter_(format, table.zone()), counter_(table, std::move(parallel_for)) {}

  Status AddBatch(ScanResult batch) override { return counter_.AddBatch(batch); }

  Status Finish() override {
    const Result<std::vector<query::CellTable>> tables = counter_.Finish();
    if (!tables) return tables.error();
    std::vector<TableFormatter::Rows> parts;
    for (const query::CellTable& table : *tables)
      formatter_.MeasureRows(parts.emplace_back(formatter_.FormatRows(counter_.names(), table)));
    RP_RETURN_IF_ERROR(formatter_.PrintHeader(counter_.names()));
    for (const TableFormatter::Rows& rows : parts) RP_RETURN_IF_ERROR(formatter_.PrintRows(rows));
    return Status::Ok();
  }

  bool HasPrinted() const override { return false; }

 private:
  TableFormatter formatter_;
  query::GroupCounter counter_;
};

}  // namespace

std::unique_ptr<ScanPrinter> ScanPrinter::Create(const std::string& format,
                                                 const std::optional<query::TableQuery>& table,
                                                 ParallelFor parallel_for) {
  if (!table) return std::make_unique<RecordPrinter>(format);
  if (table->has_groups())
    return std::make_unique<GroupPrinter>(format, *table, std::move(parallel_for));
  return std::make_unique<ColumnPrinter>(format, *table, std::move(parallel_for));
}

}  // namespace rpstore
