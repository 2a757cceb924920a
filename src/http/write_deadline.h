#pragma once

#include "http/http_message.h"
#include "runtime/runtime.h"

namespace rpstore {

// Removes the parameter `deadline`, a wall time, from `parameters`, and returns it in the boot
// clock, or BootTime::max() if it is absent. Fails with kUnavailable if it has passed.
Result<BootTime> ExtractWriteDeadline(Fields& parameters);

}  // namespace rpstore
