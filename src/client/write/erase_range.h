#pragma once

#include "client/write/writer.h"

namespace rpstore::client {

// Erases `region` in ascending order, one owner at a time. `deadline` applies to the first owner,
// and each further one has the client's whole timeout. After a partial erasure, a failure is
// reported as kOutcomeUnknown and names the remaining range. See ClientCore::Write for
// `caller_deadline`.
void StartEraseRange(Context& context, Writer& writer, KeyRegion region, TimePoint deadline,
                     BootTime caller_deadline, Callback<Status> done);

}  // namespace rpstore::client
