#pragma once

#include <string>

#include "client/context.h"

namespace rpstore::client {

// Requests that any node can answer. They implement the ClientCore methods of the same name.

void StartLocate(Context& context, std::string key, Callback<Result<Location>> done);

// Commands need not be idempotent or fast, so a hedged ping first finds a responsive node, and the
// command is sent once, to that node.
void StartAdminister(Context& context, const std::string& command,
                     const std::string& arguments_json, Callback<Result<std::string>> done);

}  // namespace rpstore::client
