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
RP_EMBED_ASSET(kClusterViewScript, "cluster_view.js");
RP_EMBED_ASSET(kCsvScript, "csv.js");
RP_EMBED_ASSET(kDashboardScript, "dashboard.js");
RP_EMBED_ASSET(kHealthScript, "health.js");
RP_EMBED_ASSET(kHeatMapScript, "heat_map.js");
RP_EMBED_ASSET(kLatencyScript, "latency.js");
RP_EMBED_ASSET(kPageScript, "page.js");
RP_EMBED_ASSET(kQueryScript, "query.js");
RP_EMBED_ASSET(kVirtualTableScript, "virtual_table.js");
RP_EMBED_ASSET(kOpenApiDescription, "openapi.yaml");

namespace rpstore {

std::optional<HttpResponse> FindStaticAsset(std::string_view path) {
  if (path == "/") return HttpResponse{200, "text/html; charset=utf-8", kDashboardHtml};
  if (path == "/dashboard.css") return HttpResponse{200, "text/css", kDashboardStyle};
  if (path == "/openapi.yaml") return HttpResponse{200, "application/yaml", kOpenApiDescription};
  static constexpr std::pair<std::string_view, const char*> kScripts[] = {
      {"/cluster_view.js", kClusterViewScript},
      {"/csv.js", kCsvScript},
      {"/dashboard.js", kDashboardScript},
      {"/health.js", kHealthScript},
      {"/heat_map.js", kHeatMapScript},
      {"/latency.js", kLatencyScript},
      {"/page.js", kPageScript},
      {"/query.js", kQueryScript},
      {"/virtual_table.js", kVirtualTableScript}};
  for (const auto& [script_path, script] : kScripts) {
    if (path == script_path) return HttpResponse{200, "text/javascript", script};
  }
  return std::nullopt;
}

}  // namespace rpstore
