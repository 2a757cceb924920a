#pragma once

#include <system_error>

#include "rpstore/status.h"

namespace rpstore {

// A failure to read a replica's immutable files is one of three kinds:
//
// | Kind                                  | Status                   | Remedy                     |
// |---------------------------------------|--------------------------|----------------------------|
// | Wrong contents                        | kCorruption              | A copy from a peer         |
// | A missing file, or a failed read call | kCorruption with a cause | A copy, or a later attempt |
// | An error of the environment (EMFILE)  | Any other code           | A later attempt            |

// Converts the error of a missing file or of File::Read. kNotFound would mean an absent key.
inline Status ToUnreadableDataStatus(const Status& status) {
  if (status.code() == StatusCode::kCorruption) return status;
  return {StatusCode::kCorruption, status.message(), std::errc::io_error};
}

inline bool HasWrongContents(const Status& status) {
  return status.code() == StatusCode::kCorruption && status.cause() == std::errc{};
}

}  // namespace rpstore
