#pragma once

#include <string_view>
#include <utility>

#include <fmt/core.h>

#include "rpstore/status.h"

namespace rpstore {

template <typename... Args>
Status MakeStatus(StatusCode code, fmt::format_string<Args...> format, Args&&... args) {
  return {code, fmt::format(format, std::forward<Args>(args)...)};
}

// Both overloads convert to any Result<T>.
inline tl::unexpected<Status> MakeError(Status status) {
  return tl::unexpected<Status>(std::move(status));
}
template <typename... Args>
tl::unexpected<Status> MakeError(StatusCode code, fmt::format_string<Args...> format,
                                 Args&&... args) {
  return MakeError(MakeStatus(code, format, std::forward<Args>(args)...));
}

[[noreturn]] void AbortOnFailedCheck(const char* file, int line, std::string_view condition);

}  // namespace rpstore

// Asserts an invariant, in release builds too. Never use it on input from a network or a disk.
#define RP_CHECK(condition)                          \
  (__builtin_expect(static_cast<bool>(condition), 1) \
       ? void()                                      \
       : ::rpstore::AbortOnFailedCheck(__FILE__, __LINE__, #condition))

// For functions that return Status.
#define RP_RETURN_IF_ERROR(expression)                                                 \
  do {                                                                                 \
    if (::rpstore::Status rp_status = (expression); !rp_status.ok()) return rp_status; \
  } while (false)
