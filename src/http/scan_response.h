#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "http/http_message.h"
#include "http/scan_pager.h"
#include "query/table_encoder.h"
#include "transfer/scan_query.h"
#include "transfer/table_output.h"

namespace rpstore {

enum class ScanFormat : std::uint8_t { kJson, kCsv, kCount };

struct ScanParameters {
  ResolvedScanQuery query;
  ScanFormat format = ScanFormat::kJson;
  JsonCells cells = JsonCells::kTyped;
  std::optional<ScanPager> pager;
};

// Formats the records or the groups of a scan as one response. Not thread-safe.
class ScanResponseBuilder {
 public:
  // `memory` must outlive the builder.
  ScanResponseBuilder(ScanParameters parameters, MemoryReservation& memory);
  ScanResponseBuilder(const ScanResponseBuilder&) = delete;
  ScanResponseBuilder& operator=(const ScanResponseBuilder&) = delete;

  // These return kOverloaded if `memory` cannot grow to required_bytes().
  Status AddBatch(ScanResult batch);
  // Instead of AddBatch. The reservation covers the `table_bytes` of the arguments too.
  Status AddGroups(const std::vector<std::string>& names, std::span<const query::CellTable> tables,
                   std::size_t table_bytes);
  Result<HttpResponse> Finish();

  std::size_t required_bytes() const { return required_bytes_; }
  // The keys and values of the formatted records.
  std::size_t input_bytes() const { return input_bytes_; }

 private:
  struct Rows {
    JsonRows text;  // Or CSV, without binary cells.
    std::size_t row_count = 0;

    std::size_t GetCapacity() const { return text.rows.capacity() + text.binary_cells.capacity(); }
  };

  void AppendTableHeader(const std::vector<std::string>& names);
  Status AppendRecords(const ScanResult& batch);
  Rows FormatRows(const query::CellTable& table) const;
  // Returns whether `rows` may be kept in addition to their records.
  bool ReserveWithheldRows(const Rows& rows);
  Status AppendRows(Rows rows);
  Status AppendWithheldRows();

  const ScanFormat format_;
  const JsonCells cells_;
  const absl::TimeZone zone_;
  std::optional<ScanPager> pager_;
  MemoryReservation& memory_;
  // For columns. With all columns, it withholds the records and their rows until the end.
  std::optional<query::TableEncoder<Rows>> encoder_;
  std::size_t withheld_input_bytes_ = 0;
  std::size_t withheld_record_count_ = 0;
  std::size_t withheld_row_bytes_ = 0;
  HttpResponse response_;
  std::string* output_ = &response_.body;  // The last part of the body.
  std::size_t required_bytes_ = 0;         // For the parts before it.
  std::size_t input_bytes_ = 0;
  std::size_t record_count_ = 0;
  std::vector<std::string> binary_cells_;  // The parts of that JSON array.
};

}  // namespace rpstore
