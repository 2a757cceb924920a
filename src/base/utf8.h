#pragma once

#include <string_view>

namespace rpstore {

bool IsAscii(std::string_view bytes);
bool IsValidUtf8(std::string_view bytes);

}  // namespace rpstore
