#pragma once

#include <optional>
#include <string_view>

#include "http/http_message.h"

namespace rpstore {

// Returns the file of the dashboard, or the OpenAPI description, that is served at `path`.
std::optional<HttpResponse> FindStaticAsset(std::string_view path);
bool IsStaticAsset(std::string_view path);

}  // namespace rpstore
