#pragma once

#include "client/write/writer.h"

namespace rpstore::client {

// Erases `range` in ascending order, one owner at a time. `deadline` applies to the first owner,
// and each further one has the client's whole timeout. After a partial erasure, a failure is
// reported as kOutcomeUnknown and names the remaining range.
void StartEraseRange(Context& context, Writer& writer, KeyRange range, TimePoint deadline,
                     Callback<Status> done);

}  // namespace rpstore::client
