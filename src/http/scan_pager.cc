#include "http/scan_pager.h"

#include "base/key_range.h"
#include "transfer/time_parsing.h"

namespace rpstore {

ScanPager::ScanPager(const HttpRequest& request, const ScanOptions& options)
    : reverse_(options.reverse), missing_count_(options.limit.value_or(UINT64_MAX)) {
  // Another encoding of the parameters could exceed the limit of a header.
  fixed_query_ = RemoveQueryParameters(request.query,
                                       {reverse_ ? "to" : "from", "continued", "since", "until"});
  AppendQueryParameter("continued", "true", fixed_query_);
  if (!options.routes) return;
  // "2h ago" and "06:00" would mean other times in a later request.
  const auto& [routes, since, until] = *options.routes;
  if (since)
    AppendQueryParameter("since", FormatTimestamp(*since, absl::UTCTimeZone()), fixed_query_);
  if (until)
    AppendQueryParameter("until", FormatTimestamp(*until, absl::UTCTimeZone()), fixed_query_);
}

void ScanPager::AddBatch(const ScanResult& batch) {
  missing_count_ -= batch.records.size();
  if (!batch.records.empty()) last_key_ = batch.records.back().key;
}

std::optional<std::string> ScanPager::FormatNextQuery() const {
  if (missing_count_ > 0 || !last_key_) return std::nullopt;
  std::string query = fixed_query_;
  if (reverse_) {
    AppendQueryParameter("to", *last_key_, query);
  } else {
    AppendQueryParameter("from", KeyRange::ForKey(*last_key_).high, query);
  }
  return query;
}

}  // namespace rpstore
