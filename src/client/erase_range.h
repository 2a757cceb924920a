#pragma once

#include "client/writer.h"

namespace rpstore::client {

// Erases `range` in ascending order, one owner at a time. The timeout applies to each step. After
// a partial erasure, a failure is reported as kOutcomeUnknown and names the remaining range.
void StartEraseRange(Context& context, Writer& writer, KeyRange range, Callback<Status> done);

}  // namespace rpstore::client
