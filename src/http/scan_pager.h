#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "http/http_message.h"
#include "rpstore/types.h"

namespace rpstore {

// Derives the query string of the next page from a scan request that has a limit.
class ScanPager {
 public:
  // `options` is what `request` resolved to.
  ScanPager(const HttpRequest& request, const ScanOptions& options);

  void AddBatch(const ScanResult& batch);
  // Returns nullopt if the page was not full, so that no record follows it.
  std::optional<std::string> FormatNextQuery() const;

 private:
  std::string fixed_query_;  // Every parameter but the bound that advances.
  bool reverse_;
  std::uint64_t missing_count_;  // The records that the page lacks to be full.
  std::optional<std::string> last_key_;
};

}  // namespace rpstore
