#pragma once

#include <string>

#include "rpstore/status.h"

namespace rpstore {

// Returns kInvalidArgument if the option `name` takes a path and `value` is a URL, which the file
// system would resolve as a relative path. An option takes a path if its name ends in "dir",
// "directory" or "file", in any letter case, or is listed in local_path.cc.
Status RefuseUrlAsPath(const std::string& name, const std::string& value);

}  // namespace rpstore
