#include "http/static_assets.h"

#include <algorithm>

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
RP_EMBED_ASSET(kCountChartScript, "count_chart.js");
RP_EMBED_ASSET(kLiveRouteScript, "live_route.js");
RP_EMBED_ASSET(kQueryFormScript, "query_form.js");
RP_EMBED_ASSET(kRecordSetScript, "record_set.js");
RP_EMBED_ASSET(kResultViewScript, "result_view.js");
RP_EMBED_ASSET(kTimesScript, "times.js");
RP_EMBED_ASSET(kVirtualTableScript, "virtual_table.js");
RP_EMBED_ASSET(kOpenApiDescription, "openapi.yaml");

namespace rpstore {
namespace {

struct Asset {
  std::string_view path;
  const char* content;
  const char* content_type = "text/javascript";
};

constexpr Asset kAssets[] = {{"/", kDashboardHtml, "text/html; charset=utf-8"},
                             {"/dashboard.css", kDashboardStyle, "text/css"},
                             {"/openapi.yaml", kOpenApiDescription, "application/yaml"},
                             {"/cluster_view.js", kClusterViewScript},
                             {"/csv.js", kCsvScript},
                             {"/dashboard.js", kDashboardScript},
                             {"/health.js", kHealthScript},
                             {"/heat_map.js", kHeatMapScript},
                             {"/latency.js", kLatencyScript},
                             {"/page.js", kPageScript},
                             {"/query.js", kQueryScript},
                             {"/count_chart.js", kCountChartScript},
                             {"/live_route.js", kLiveRouteScript},
                             {"/query_form.js", kQueryFormScript},
                             {"/record_set.js", kRecordSetScript},
                             {"/result_view.js", kResultViewScript},
                             {"/times.js", kTimesScript},
                             {"/virtual_table.js", kVirtualTableScript}};

const Asset* FindAsset(std::string_view path) {
  const Asset* asset = std::ranges::find(kAssets, path, &Asset::path);
  return asset == std::end(kAssets) ? nullptr : asset;
}

}  // namespace

bool IsStaticAsset(std::string_view path) { return FindAsset(path) != nullptr; }

std::optional<HttpResponse> FindStaticAsset(std::string_view path) {
  const Asset* asset = FindAsset(path);
  if (asset == nullptr) return std::nullopt;
  return HttpResponse{200, asset->content_type, asset->content};
}

}  // namespace rpstore
