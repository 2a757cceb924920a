#pragma once

#include <memory>
#include <string>

#include "arrow_abi.h"
#include "rpstore/query.h"

namespace rpstore {

// Returns a stream of the batches of `result`, without copying them. Its times have the zone
// `time_zone`. No callback uses Python, so any thread may run it.
ArrowArrayStream ExportArrowStream(std::shared_ptr<const QueryResult> result,
                                   std::string time_zone);

}  // namespace rpstore
