#include "http/scan_response.h"

#include "base/error.h"
#include "query/record_prefetch.h"
#include "transfer/record_output.h"

namespace rpstore {
namespace {

constexpr std::size_t kBodyPartBytes = std::size_t{120} << 10;
constexpr std::size_t kBodyPartCapacityBytes = kBodyPartBytes + kBodyPartBytes / 16;

}  // namespace

ScanResponseBuilder::ScanResponseBuilder(ScanParameters parameters, MemoryReservation& memory)
    : format_(parameters.format),
      cells_(parameters.cells),
      zone_(parameters.query.table ? parameters.query.table->zone() : absl::UTCTimeZone()),
      pager_(std::move(parameters.pager)),
      memory_(memory) {
  const auto& [options, time_range_description, table] = parameters.query;
  if (format_ == ScanFormat::kCsv) {
    response_.content_type = "text/csv; charset=utf-8";
    if (!table) AppendCsvRow({"key", "value"}, *output_);
  } else {
    AppendJsonMember("from", options.from, *output_ += '{');
    if (options.to) AppendJsonMember("to", *options.to, *output_ += ',');
    if (!time_range_description.empty()) {
      std::string description;
      AppendPrintable(time_range_description, description);
      AppendJsonMember("description", description, *output_ += ',');
    }
    if (format_ == ScanFormat::kJson && !table) *output_ += ",\"records\":[";
  }
  if (!table || table->has_groups()) return;
  encoder_.emplace(
      *table,
      query::TableEncoder<Rows>::Options{
          .encode = [this](const auto& /*names*/, const auto& cells) { return FormatRows(cells); },
          .may_keep_output = [this](const Rows& rows) { return ReserveWithheldRows(rows); }});
  if (encoder_->has_fixed_columns()) AppendTableHeader(encoder_->names());
}

Status ScanResponseBuilder::AddBatch(ScanResult batch) {
  if (pager_) pager_->AddBatch(batch);
  if (!encoder_) return AppendRecords(batch);
  for (const Record& record : batch.records)
    withheld_input_bytes_ += record.key.size() + record.value.size();
  withheld_record_count_ += batch.records.size();
  encoder_->AddBatch(std::move(batch));
  return encoder_->has_fixed_columns() ? AppendWithheldRows() : Status::Ok();
}

Status ScanResponseBuilder::AddGroups(const std::vector<std::string>& names,
                                      std::span<const query::CellTable> tables,
                                      std::size_t table_bytes) {
  required_bytes_ += table_bytes;
  AppendTableHeader(names);
  for (const query::CellTable& table : tables) RP_RETURN_IF_ERROR(AppendRows(FormatRows(table)));
  return Status::Ok();
}

Result<HttpResponse> ScanResponseBuilder::Finish() {
  if (encoder_ && !encoder_->has_fixed_columns()) {
    encoder_->FixColumns(/*has_more_records=*/false);
    AppendTableHeader(encoder_->names());
    if (Status status = AppendWithheldRows(); !status.ok()) return MakeError(std::move(status));
  }
  if (format_ == ScanFormat::kJson) *output_ += "\n]";
  if (!binary_cells_.empty()) {
    *output_ += ",\"binary_cells\":";
    binary_cells_.front().front() = '[';
    for (std::string& part : binary_cells_) response_.further_body_parts.push_back(std::move(part));
    output_ = &response_.further_body_parts.emplace_back("]");
  }
  if (const auto next_query = pager_ ? pager_->FormatNextQuery() : std::nullopt) {
    if (format_ == ScanFormat::kCsv) {
      response_.link = fmt::format("<?{}>; rel=\"next\"", *next_query);
    } else {
      AppendJsonMember("next", *next_query, *output_ += ',');
    }
  }
  if (format_ != ScanFormat::kCsv) *output_ += fmt::format(",\"count\":{}}}\n", record_count_);
  return std::move(response_);
}

void ScanResponseBuilder::AppendTableHeader(const std::vector<std::string>& names) {
  if (format_ == ScanFormat::kCsv) {
    *output_ += FormatCsvHeader(names);
    return;
  }
  *output_ += ",\"columns\":";
  for (const std::string& name : names)
    AppendJsonString(name, *output_ += &name == names.data() ? '[' : ',');
  *output_ += "],\"rows\":[";
}

Status ScanResponseBuilder::AppendRecords(const ScanResult& batch) {
  if (format_ == ScanFormat::kCount) {
    record_count_ += batch.records.size();
    return Status::Ok();
  }
  for (std::size_t index = 0; index < batch.records.size(); ++index) {
    query::PrefetchLaterRecord(batch.records, index);
    const Record& record = batch.records[index];
    if (format_ == ScanFormat::kCsv) {
      AppendCsvRow(record, *output_);
    } else {
      if (record_count_++ > 0) *output_ += ',';
      AppendJsonRecord(record, *output_ += '\n');
    }
    input_bytes_ += record.key.size() + record.value.size();
    if (output_->size() < kBodyPartBytes) continue;
    // A large record leaves up to half of its part unused.
    const bool is_oversized = output_->capacity() > kBodyPartCapacityBytes;
    required_bytes_ += is_oversized ? output_->size() : output_->capacity();
    if (!memory_.TryGrowTo(required_bytes_)) return {StatusCode::kOverloaded, ""};
    if (is_oversized) output_->shrink_to_fit();
    output_ = &response_.further_body_parts.emplace_back();
    output_->reserve(kBodyPartCapacityBytes);
  }
  return Status::Ok();
}

ScanResponseBuilder::Rows ScanResponseBuilder::FormatRows(const query::CellTable& table) const {
  Rows rows{format_ == ScanFormat::kCsv ? JsonRows{FormatCsvRows(table, zone_)}
                                        : FormatJsonRows(table, zone_, cells_),
            table.row_count()};
  // Escapes have outgrown the estimate, and the string has doubled.
  if (rows.text.rows.capacity() > rows.text.rows.size() * 5 / 4) rows.text.rows.shrink_to_fit();
  rows.text.binary_cells.shrink_to_fit();
  return rows;
}

bool ScanResponseBuilder::ReserveWithheldRows(const Rows& rows) {
  withheld_row_bytes_ += rows.GetCapacity();
  const std::size_t size_bytes = required_bytes_ + withheld_input_bytes_ +
                                 withheld_record_count_ * sizeof(Record) + withheld_row_bytes_;
  // The allocator reuses the memory of dropped rows late, so they must be well below the budget.
  return size_bytes <= memory_.GetMaxBytes() / 2 && memory_.TryGrowTo(size_bytes);
}

Status ScanResponseBuilder::AppendRows(Rows rows) {
  if (record_count_ == 0 && format_ == ScanFormat::kJson) rows.text.rows.front() = ' ';
  record_count_ += rows.row_count;
  required_bytes_ += rows.GetCapacity();
  if (!memory_.TryGrowTo(required_bytes_)) return {StatusCode::kOverloaded, ""};
  if (!rows.text.binary_cells.empty()) binary_cells_.push_back(std::move(rows.text.binary_cells));
  output_ = &response_.further_body_parts.emplace_back(std::move(rows.text.rows));
  return Status::Ok();
}

Status ScanResponseBuilder::AppendWithheldRows() {
  const std::size_t first_row = record_count_;
  Status status =
      encoder_->ConsumeOutputs([this](Rows rows) { return AppendRows(std::move(rows)); });
  // After a failure, this is the share of the rows that were appended.
  input_bytes_ += std::exchange(withheld_input_bytes_, 0) * (record_count_ - first_row) /
                  std::max<std::size_t>(std::exchange(withheld_record_count_, 0), 1);
  withheld_row_bytes_ = 0;
  return status;
}

}  // namespace rpstore
