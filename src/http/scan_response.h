#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "http/http_message.h"
#include "http/scan_pager.h"
#include "transfer/record_columns.h"
#include "transfer/scan_query.h"

namespace rpstore {

enum class ScanFormat : std::uint8_t { kJson, kCsv, kCount };

// Formats the records of a scan as one response. Not thread-safe.
class ScanResponseBuilder {
 public:
  // Without `columns`, a record is a key and a value. `memory` must outlive the builder.
  ScanResponseBuilder(const ResolvedScanQuery& query, ScanFormat format,
                      std::unique_ptr<RecordColumns> columns, std::optional<ScanPager> pager,
                      MemoryReservation& memory);

  // Both return kOverloaded if `memory` cannot grow to required_bytes().
  Status AddBatch(ScanResult batch);
  Result<HttpResponse> Finish();

  std::size_t required_bytes() const { return required_bytes_; }
  // The keys and values of the formatted records.
  std::size_t input_bytes() const { return input_bytes_; }

 private:
  void AppendHeader();
  Status AppendRecords(const ScanResult& batch);
  void AppendJsonRow(std::span<const std::string_view> cells);

  const ScanFormat format_;
  const std::unique_ptr<RecordColumns> columns_;
  std::optional<ScanPager> pager_;
  MemoryReservation& memory_;
  std::vector<ScanResult> withheld_batches_;  // Until all columns are known.
  HttpResponse response_;
  std::string* output_ = &response_.body;  // The last part of the body.
  std::size_t required_bytes_ = 0;         // For the parts before it.
  std::size_t input_bytes_ = 0;
  std::size_t record_count_ = 0;
  std::vector<std::string> binary_cells_;  // The parts of that JSON array.
};

}  // namespace rpstore
