#pragma once

#include "client/client_core.h"
#include "client/context.h"

namespace rpstore::client {

// Returns whether `options.cursor` is valid with the other options.
bool IsCursorOfSelection(const ChangeOptions& options);

// Implements ClientCore::ReadChanges.
void StartChangeWindow(Context& context, ChangeOptions options, TimePoint start_time,
                       ClientCore::ChangeConsumer consume, Callback<ChangeEnd> done);

}  // namespace rpstore::client
