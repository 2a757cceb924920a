#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "query/record_query.h"

namespace rpstore {

// Returns the value of ScanRequest.query, which is not empty.
std::string EncodeQuery(const query::RecordQuery& query);
// Returns null for empty `bytes`, and kInvalidArgument for an invalid query or one beyond a limit.
Result<std::shared_ptr<const query::RecordQuery>> DecodeQuery(std::string_view bytes);

}  // namespace rpstore
