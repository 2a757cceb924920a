#pragma once

#include <span>
#include <string_view>

#include "base/key_range.h"
#include "runtime/role.h"

namespace rpstore {

// Logs a destructive or administrative request. The user's text in `request` must be escaped, so
// that it cannot forge a line.
void LogAuditedRequest(const Caller& caller, std::string_view request);
void LogRangeErasure(const Caller& caller, const KeyRange& range);
// Logs the count, the lowest and the highest of `keys`, which must not be empty.
void LogKeyErasure(const Caller& caller, std::span<const std::string_view> keys);

}  // namespace rpstore
