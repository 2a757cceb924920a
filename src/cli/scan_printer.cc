#include "cli/scan_printer.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <utility>

#include "cli/console.h"
#include "query/group_counter.h"
#include "query/record_prefetch.h"
#include "query/table_encoder.h"
#include "transfer/record_output.h"
#include "transfer/table_output.h"
#include "transfer/text_writer.h"

namespace rpstore {
namespace {

// A result with at most this many bytes is printed only if it is complete.
constexpr std::size_t kMaxWithheldBytes = std::size_t{64} << 20;
constexpr std::size_t kPartBytes = std::size_t{96} << 10;
constexpr int kPipeBytes = 1 << 20;
constexpr std::size_t kMaxKeyColumnWidth = 72;

// With the default capacity of a pipe, this process and its reader would take turns.
void EnlargePipe(std::size_t output_bytes) {
  if (output_bytes > kPipeBytes) fcntl(STDOUT_FILENO, F_SETPIPE_SZ, kPipeBytes);
}

// Prints text in parts. While one thread writes some parts, the others format the next ones, in
// buffers that are reused: the page faults of a whole result would cost more than its formatting.
class PipelinedWriter {
 public:
  using Formatter = std::function<void(std::size_t part_index, std::string& output)>;

  explicit PipelinedWriter(ParallelFor parallel_for) : parallel_for_(std::move(parallel_for)) {}

  Status WriteParts(std::size_t part_count, const Formatter& format_part) {
    Status status;
    std::size_t formatted_count = 0;
    for (std::size_t first = 0; status.ok() && first < part_count + formatted_count;) {
      const std::size_t count = std::min(kPartsPerRound, part_count - first);
      parallel_for_(1 + count, [&](std::size_t job_index, std::size_t /*worker_index*/) {
        if (job_index > 0) return FormatPart(format_part, first, job_index - 1);
        for (std::size_t index = 0; index < formatted_count && status.ok(); ++index)
          status = WriteStandardOutput(formatted_[index]);
      });
      formatted_.swap(formatting_);
      formatted_count = count;
      first += count;
    }
    return status;
  }

 private:
  static constexpr std::size_t kPartsPerRound = 6;

  void FormatPart(const Formatter& format_part, std::size_t first, std::size_t index) {
    // A local, since neighbouring strings share a cache line.
    std::string text = std::move(formatting_[index]);
    text.clear();
    format_part(first + index, text);
    formatting_[index] = std::move(text);
  }

  const ParallelFor parallel_for_;
  std::array<std::string, kPartsPerRound> formatting_;
  std::array<std::string, kPartsPerRound> formatted_;
};

class RecordPrinter final : public ScanPrinter {
 public:
  RecordPrinter(const std::string& format, ParallelFor parallel_for)
      : is_csv_(format == "csv"), is_table_(format == "table"), writer_(std::move(parallel_for)) {}

  Status AddBatch(ScanResult batch) override {
    std::size_t part_bytes = 0;
    const Record* part_start = batch.records.data();
    for (const Record& record : batch.records) {
      if (!has_printed_) key_width_ = std::max(key_width_, record.key.size());
      part_bytes += record.key.size() + record.value.size();
      if (part_bytes < kPartBytes && &record != &batch.records.back()) continue;
      withheld_parts_.emplace_back(std::exchange(part_start, &record + 1), &record + 1);
      total_bytes_ += std::exchange(part_bytes, 0);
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
      std::string header;
      if (is_csv_) AppendRecord({"key", "value"}, header);
      if (is_table_ && total_bytes_ > 0) AppendRecord({"KEY", "VALUE"}, header);
      RP_RETURN_IF_ERROR(WriteStandardOutput(header));
    }
    const std::vector<ScanResult> batches = std::exchange(withheld_batches_, {});
    const std::vector<std::span<const Record>> parts = std::exchange(withheld_parts_, {});
    return writer_.WriteParts(parts.size(), [&](std::size_t part_index, std::string& output) {
      const std::span<const Record> records = parts[part_index];
      output.reserve(2 * kPartBytes);
      for (std::size_t index = 0; index < records.size(); ++index) {
        query::PrefetchLaterRecord(records, index);
        AppendRecord(records[index], output);
      }
    });
  }

  void AppendRecord(const Record& record, std::string& output) const {
    if (is_csv_) return AppendCsvRow(record, output);
    if (is_table_) {
      TextWriter writer(output, key_width_ + record.value.size() + 3);
      const std::size_t value_offset = writer.GetSize() + key_width_;
      writer.AppendPrintable(record.key);
      writer.AppendSpaces(std::max(writer.GetSize(), value_offset) - writer.GetSize() + 2);
      writer.AppendPrintable(record.value);
    } else {
      AppendJsonRecord(record, output);
    }
    output += '\n';
  }

  const bool is_csv_;
  const bool is_table_;
  PipelinedWriter writer_;
  std::vector<ScanResult> withheld_batches_;
  std::vector<std::span<const Record>> withheld_parts_;
  std::size_t total_bytes_ = 0;
  std::size_t key_width_ = std::string_view("KEY").size();
  bool has_printed_ = false;
};

// One output format of a table.
class TableFormatter {
 public:
  struct Rows {
    std::string text;
    ColumnAligner aligner;
  };

  TableFormatter(const std::string& format, absl::TimeZone zone, ParallelFor parallel_for)
      : is_csv_(format == "csv"),
        is_table_(format == "table"),
        zone_(zone),
        writer_(std::move(parallel_for)) {}

  // Thread-safe.
  Rows FormatRows(const std::vector<std::string>& names, const query::CellTable& table) const {
    if (is_csv_) return {FormatCsvRows(table, zone_)};
    if (!is_table_) return {FormatJsonLines(names, table, zone_)};
    Rows rows;
    rows.text = FormatPrintableRows(table, zone_, rows.aligner);
    return rows;
  }

  // The first call prints the header, and fixes the widths of the columns.
  Status PrintRows(const std::vector<std::string>& names, std::vector<Rows> parts) {
    if (!std::exchange(has_printed_, true)) {
      if (is_csv_) parts.insert(parts.begin(), {FormatCsvHeader(names)});
      if (is_table_) parts.insert(parts.begin(), {FormatPrintableHeader(names, aligner_)});
      std::size_t size_bytes = 0;
      for (const Rows& rows : parts) {
        aligner_.AddWidths(rows.aligner);
        size_bytes += rows.text.size();
      }
      EnlargePipe(size_bytes);
    }
    if (is_table_) {
      return writer_.WriteParts(parts.size(), [&](std::size_t index, std::string& output) {
        aligner_.AppendAlignedRows(parts[index].text, output);
      });
    }
    for (const Rows& rows : parts) RP_RETURN_IF_ERROR(WriteStandardOutput(rows.text));
    return Status::Ok();
  }

  bool has_header() const { return is_csv_ || is_table_; }
  bool has_printed() const { return has_printed_; }

 private:
  const bool is_csv_;
  const bool is_table_;
  const absl::TimeZone zone_;
  ColumnAligner aligner_;
  PipelinedWriter writer_;
  bool has_printed_ = false;
};

class ColumnPrinter final : public ScanPrinter {
 public:
  ColumnPrinter(const std::string& format, const query::TableQuery& table, ParallelFor parallel_for)
      : formatter_(format, table.zone(), parallel_for),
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

  std::vector<std::string> ListAbsentColumns() override {
    std::vector<std::string> names;
    for (std::size_t column = 0; input_bytes_ > 0 && column < is_filled_.size(); ++column) {
      if (!is_filled_[column]) names.push_back(encoder_.names()[column]);
    }
    return names;
  }

  Status Finish() override { return PrintWithheldRows(/*has_more_records=*/false); }
  bool HasPrinted() const override { return formatter_.has_printed(); }

 private:
  using Rows = TableFormatter::Rows;

  Rows FormatRows(const std::vector<std::string>& names, const query::CellTable& table) {
    for (std::size_t column = 0; column < is_filled_.size(); ++column) {
      if (!is_filled_[column] && table.HasCell(column)) is_filled_[column] = true;
    }
    Rows rows = formatter_.FormatRows(names, table);
    output_bytes_ += rows.text.size();
    return rows;
  }

  Status PrintWithheldRows(bool has_more_records) {
    if (formatter_.has_header()) encoder_.FixColumns(has_more_records);
    return formatter_.PrintRows(encoder_.names(), encoder_.TakeOutputs());
  }

  TableFormatter formatter_;
  std::vector<std::atomic<bool>> is_filled_;  // For each named column.
  query::TableEncoder<Rows> encoder_;
  std::size_t input_bytes_ = 0;
  std::atomic<std::size_t> output_bytes_ = 0;
};

class GroupPrinter final : public ScanPrinter {
 public:
  GroupPrinter(const std::string& format, const query::TableQuery& table, ParallelFor parallel_for)
      : formatter_(format, table.zone(), parallel_for), counter_(table, std::move(parallel_for)) {}

  Status AddBatch(ScanResult batch) override { return counter_.AddBatch(batch); }

  std::vector<std::string> ListAbsentColumns() override {
    return FinishCounting() ? counter_.ListAbsentColumns() : std::vector<std::string>();
  }

  Status Finish() override {
    const Tables& tables = FinishCounting();
    if (!tables) return tables.error();
    std::vector<TableFormatter::Rows> parts;
    for (const query::CellTable& table : *tables)
      parts.push_back(formatter_.FormatRows(counter_.names(), table));
    return formatter_.PrintRows(counter_.names(), std::move(parts));
  }

  bool HasPrinted() const override { return false; }
  std::shared_ptr<query::ValueCounter> GetValueCounter() const override {
    return counter_.value_counter();
  }

 private:
  using Tables = Result<std::vector<query::CellTable>>;

  const Tables& FinishCounting() { return tables_ ? *tables_ : tables_.emplace(counter_.Finish()); }

  TableFormatter formatter_;
  query::GroupCounter counter_;
  std::optional<Tables> tables_;
};

}  // namespace

std::unique_ptr<ScanPrinter> ScanPrinter::Create(const std::string& format,
                                                 const std::optional<query::TableQuery>& table,
                                                 ParallelFor parallel_for) {
  if (!table) return std::make_unique<RecordPrinter>(format, std::move(parallel_for));
  if (table->has_groups())
    return std::make_unique<GroupPrinter>(format, *table, std::move(parallel_for));
  return std::make_unique<ColumnPrinter>(format, *table, std::move(parallel_for));
}

}  // namespace rpstore
