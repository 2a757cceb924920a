#pragma once

#include <string>

#include "base/commit_time.h"
#include "client/client_core.h"
#include "client/context.h"

namespace rpstore::client {

// Returns whether `options.cursor` is valid with the other options.
bool IsCursorOfSelection(const ChangeOptions& options);

// Returns a cursor for the changes of `options` whose commit time is at least `min_commit_time`.
Result<std::string> MakeCursorSince(const ChangeOptions& options, CommitTime min_commit_time);

// Implements ClientCore::ReadChanges.
void StartChangeWindow(Context& context, ChangeOptions options, TimePoint start_time,
                       ClientCore::ChangeConsumer consume, Callback<ChangeEnd> done);

}  // namespace rpstore::client
