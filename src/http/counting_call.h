#pragma once

#include "http/endpoints.h"
#include "http/scan_response.h"

namespace rpstore {

// Answers a GET /v1/records that asks for groups, or only for the number of records. Its range has
// no size limit, so it ends at the timeout: it would otherwise outlive its caller by hours.
void StartCountingCall(ApiCall& call, ScanParameters parameters);

// Returns the refusal of a result that exceeds `limit`.
Status MakeResultSizeError(
    std::string_view limit = "the memory that this node has for one response");

}  // namespace rpstore
