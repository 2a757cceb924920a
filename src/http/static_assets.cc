#include "http/static_assets.h"

// Defines `symbol` as the content of a file in assets/, terminated by a zero byte.
// NOLINTBEGIN(bugprone-macro-parentheses): `symbol` is a declarator, not an expression.
#define RP_EMBED_ASSET(symbol, file_name)                                               \
  asm(".pushsection .rodata\n" #symbol ": .incbin \"" RPSTORE_ASSET_DIRECTORY file_name \
      "\"\n.byte 0\n.popsection");                                                      \
  extern "C" __attribute__((visibility("hidden"))) const char symbol[]
// NOLINTEND(bugprone-macro-parentheses)

RP_EMBED_ASSET(kDashboardHtml, "index.html");
RP_EMBED_ASSET(kDashboardStyle, "dashboard.css");
RP_EMBED_ASSET(kDashboardScript, "dashboard.js");
RP_EMBED_ASSET(kOpenApiDescription, "openapi.yaml");

namespace rpstore {

std::optional<HttpResponse> FindStaticAsset(std::string_view path) {
  if (path == "/") return HttpResponse{200, "text/html; charset=utf-8", kDashboardHtml};
  if (path == "/dashboard.css") return HttpResponse{200, "text/css", kDashboardStyle};
  if (path == "/dashboard.js") return HttpResponse{200, "text/javascript", kDashboardScript};
  if (path == "/openapi.yaml") return HttpResponse{200, "application/yaml", kOpenApiDescription};
  return std::nullopt;
}

}  // namespace rpstore
