#include "http/scan_pager.h"

#include "base/key_range.h"
#include "transfer/time_parsing.h"

namespace rpstore {

ScanPager::ScanPager(const HttpRequest& request, const ScanOptions& options)
    : reverse_(options.reverse), missing_count_(options.limit.value_or(UINT64_MAX)) {
  Fields fields = request.parameters;
  fields.erase(reverse_ ? "to" : "from");
  // A node of 0.6.0 refuses this parameter. Its page would lack `next`, as the last one does.
  fields["continued"] = "true";
  if (options.routes) {
    // "2h ago" and "06:00" would mean other times in a later request.
    const auto& [routes, since, until] = *options.routes;
    if (since) fields["since"] = FormatTimestamp(*since, absl::UTCTimeZone());
    if (until) fields["until"] = FormatTimestamp(*until, absl::UTCTimeZone());
  }
  for (const auto& [name, values] : request.lists) {
    for (const std::string& value : values) AppendQueryParameter(name, value, fixed_query_);
  }
  for (const auto& [name, value] : fields) AppendQueryParameter(name, value, fixed_query_);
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
