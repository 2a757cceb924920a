// Parses arbitrary bytes as a condition, a number, a time and an encoded query. Whatever is
// accepted must survive a round trip.

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/error.h"
#include "protocol/query_coding.h"
#include "query/cell_time.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  const auto condition = rpstore::ParseCondition(text);
  if (condition && std::ranges::all_of(text, absl::ascii_isascii))
    RP_CHECK(rpstore::ParseCondition(FormatCondition(*condition)).value() == *condition);
  if (const auto number = rpstore::query::DecimalNumber::Parse(text)) {
    const std::string floor = std::to_string(number->ClampToInteger());
    RP_CHECK(floor == "0" || rpstore::query::DecimalNumber::Parse(floor) <= number);
  }
  if (const auto time = rpstore::query::ParseIsoTime(text); time && time->instant)
    RP_CHECK(std::chrono::abs(*time->instant - time->local_time) < std::chrono::days(1));
  if (const auto query = rpstore::DecodeQuery(text); query && *query != nullptr) {
    const auto decoded = rpstore::DecodeQuery(rpstore::EncodeQuery(**query)).value();
    RP_CHECK(decoded->conditions() == (*query)->conditions());
    RP_CHECK(decoded->members() == (*query)->members());
  }
  return 0;
}
