// The contents of the files of WriteCheckedFile, for those that are stored by other means.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "rpstore/status.h"

namespace rpstore {

std::string EncodeCheckedFile(std::uint32_t format_version, std::string_view payload);
// Returns the payload, a suffix of `contents`, or an error of ReadCheckedFile that names `path`.
Result<std::string_view> DecodeCheckedFile(const std::string& path, std::uint32_t format_version,
                                           std::string_view contents);

}  // namespace rpstore
