#pragma once

#include <chrono>
#include <cstdint>
#include <string>

#include "rpstore/status.h"

namespace rpstore {

// Parses a size such as "4096", "32MiB" or "2 GB". KiB and K are 1,024 bytes; KB is 1,000.
Result<std::uint64_t> ParseSize(const std::string& text);
// Formats `size_bytes` exactly, in the largest binary unit that divides it.
std::string FormatSize(std::uint64_t size_bytes);

// Parses a non-negative duration such as "250ms", "1h30m" or "7d".
Result<std::chrono::nanoseconds> ParseDuration(const std::string& text);
std::string FormatDuration(std::chrono::nanoseconds duration);

}  // namespace rpstore
