#include "http/scan_response.h"

#include "base/error.h"
#include "protocol/json_bytes.h"
#include "transfer/record_output.h"

namespace rpstore {
namespace {

constexpr std::size_t kBodyPartBytes = std::size_t{120} << 10;
constexpr std::size_t kBodyPartCapacityBytes = kBodyPartBytes + kBodyPartBytes / 16;

}  // namespace

ScanResponseBuilder::ScanResponseBuilder(const ResolvedScanQuery& query, ScanFormat format,
                                         std::unique_ptr<RecordColumns> columns,
                                         std::optional<ScanPager> pager, MemoryReservation& memory)
    : format_(format), columns_(std::move(columns)), pager_(std::move(pager)), memory_(memory) {
  if (format_ == ScanFormat::kCsv) {
    response_.content_type = "text/csv; charset=utf-8";
  } else {
    AppendJsonMember("from", query.options.from, *output_ += '{');
    if (query.options.to) AppendJsonMember("to", *query.options.to, *output_ += ',');
    if (!query.time_range_description.empty()) {
      std::string description;
      AppendPrintable(query.time_range_description, description);
      AppendJsonMember("description", description, *output_ += ',');
    }
  }
  if (!columns_) AppendHeader();
}

Status ScanResponseBuilder::AddBatch(ScanResult batch) {
  if (pager_) pager_->AddBatch(batch);
  if (!columns_) return AppendRecords(batch);
  for (const Record& record : batch.records) columns_->DiscoverColumns(record);
  withheld_batches_.push_back(std::move(batch));
  return Status::Ok();
}

Result<HttpResponse> ScanResponseBuilder::Finish() {
  if (columns_) {
    Status status = columns_->FinishDiscovery(/*has_more_records=*/false);
    AppendHeader();
    for (ScanResult& batch : withheld_batches_) {
      if (status.ok()) status = AppendRecords(std::exchange(batch, {}));
    }
    if (!status.ok()) return MakeError(status);
  }
  if (format_ == ScanFormat::kJson) *output_ += "\n]";
  if (!binary_cells_.empty()) {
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

void ScanResponseBuilder::AppendHeader() {
  if (format_ == ScanFormat::kCsv) {
    columns_ ? AppendCsvCells(columns_->GetNames(), *output_)
             : AppendCsvRow({"key", "value"}, *output_);
  } else if (columns_) {
    AppendJsonCells(columns_->GetNames(), *output_ += ",\"columns\":");
    *output_ += ",\"rows\":[";
  } else if (format_ == ScanFormat::kJson) {
    *output_ += ",\"records\":[";
  }
}

Status ScanResponseBuilder::AppendRecords(const ScanResult& batch) {
  if (format_ == ScanFormat::kCount) {
    record_count_ += batch.records.size();
    return Status::Ok();
  }
  for (const Record& record : batch.records) {
    if (format_ == ScanFormat::kCsv) {
      columns_ ? AppendCsvCells(columns_->GetCells(record), *output_)
               : AppendCsvRow(record, *output_);
    } else {
      *output_ += record_count_++ == 0 ? "\n" : ",\n";
      columns_ ? AppendJsonRow(columns_->GetCells(record)) : AppendJsonRecord(record, *output_);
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

// `rows` escapes the bytes of a cell that is not UTF-8, which a reader cannot undo.
void ScanResponseBuilder::AppendJsonRow(std::span<const std::string_view> cells) {
  AppendJsonCells(cells, *output_);
  for (std::size_t column = 0; column < cells.size(); ++column) {
    if (IsValidUtf8(cells[column])) continue;
    const char* separator = binary_cells_.empty() ? ",\"binary_cells\":[" : ",";
    if (binary_cells_.empty() || binary_cells_.back().size() >= kBodyPartBytes)
      binary_cells_.emplace_back();
    std::string& part = binary_cells_.back();
    required_bytes_ -= part.empty() ? 0 : part.capacity();
    part += fmt::format(R"({}{{"row":{},"column":{},)", separator, record_count_ - 1, column);
    AppendJsonMember("value", cells[column], part);
    part += '}';
    required_bytes_ += part.capacity();
  }
}

}  // namespace rpstore
