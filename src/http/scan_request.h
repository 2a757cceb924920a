#pragma once

#include "http/http_message.h"
#include "transfer/scan_query.h"

namespace rpstore {

// Resolves the parameters that select and shape a scan, and its timeout. Adds the default
// `time_zone` to `request`.
Status ResolveScanRequest(HttpRequest& request, bool counts_only, ResolvedScanQuery& result);

}  // namespace rpstore
