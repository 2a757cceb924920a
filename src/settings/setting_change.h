#pragma once

#include <map>
#include <string>

#include "node_context/invocation.h"

namespace rpstore::admin {

using SettingValues = std::map<std::string, std::string>;

// Changes the valid settings `values`, in these steps:
//
// 1. Read the highest versions, and the time, from a majority of the hosts. A retention period is
//    refused if that time differs from the caller's.
// 2. Unless `accepts_data_loss`, check that a new retention period expires no record. Unavailable
//    ranges are exempt if the period is not shorter than the current one.
// 3. Reserve higher versions on a majority.
// 4. If the deadline has not passed, publish the values with those versions.
// 5. Wait until a majority has saved them, and until every range has logged a new retention. A
//    group repeats the check of step 2 in its log order; see bucket/state/retention_commands.h.
// 6. For a retention, add a large step to its version and repeat steps 3 to 5. Do that twice.
//
// A command that starts after this one's deadline reads its reservation, so it takes a higher
// version, however late step 4 takes effect. No version depends on a clock.
//
// A majority can lose a reservation, through full or replaced disks. Step 6 makes a successful
// retention outrank every earlier one nevertheless. Let L be the highest version that every range
// had logged before this command. Only a version that every range has logged gets a step, so all
// earlier versions are less than two steps above L. This command's first version is at least L.
//
// `done` gets the cutoff of a new retention (see FormatRetentionCutoff), or else an empty string.
// It gets kOutcomeUnknown for a failure after step 4. After any other error, nothing has changed.
void ChangeSettings(const InvocationPointer& invocation, SettingValues values,
                    bool accepts_data_loss, Callback<Result<std::string>> done);

}  // namespace rpstore::admin
