#include "http/origin_policy.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <boost/url/parse.hpp>

#include "base/error.h"
#include "http/static_assets.h"

namespace rpstore {
namespace {

namespace http = boost::beast::http;
namespace urls = boost::urls;

bool HasPathPrefix(std::string_view path, std::string_view prefix) {
  return path.starts_with(prefix) && (path.size() == prefix.size() || path[prefix.size()] == '/');
}

Result<PublicUrl> ParsePublicUrl(const std::string& text) {
  const auto url = urls::parse_absolute_uri(text);
  const bool is_https = url && url->scheme_id() == urls::scheme::https;
  if (!url || (!is_https && url->scheme_id() != urls::scheme::http) || url->host().empty() ||
      url->has_userinfo() || url->has_query() || (url->has_port() && url->port_number() == 0) ||
      absl::StrContains(url->host(), '*') || absl::StrContains(url->path(), "//")) {
    return MakeError(StatusCode::kInvalidArgument,
                     "\"{}\" is not of the form http[s]://HOST[:PORT][/PATH], without wildcards",
                     text);
  }
  PublicUrl result{.host = absl::AsciiStrToLower(url->host()), .path_prefix = url->path()};
  result.origin = fmt::format("{}://{}", is_https ? "https" : "http", result.host);
  if (url->has_port() && url->port_number() != (is_https ? 443 : 80))
    result.origin += fmt::format(":{}", url->port_number());
  if (result.path_prefix.ends_with('/')) result.path_prefix.pop_back();
  for (const char* own_path : {"/v1", "/metrics", "/healthz", "/readyz"}) {
    if (!HasPathPrefix(result.path_prefix, own_path)) continue;
    return MakeError(StatusCode::kInvalidArgument,
                     "the path of \"{}\" would hide {}; give the URL of the dashboard", text,
                     own_path);
  }
  return result;
}

// A page can remove neither header. Scripts that borrow a browser's User-Agent lack the second.
bool IsFromBrowser(const http::request_header<>& header) {
  return header[http::field::user_agent].starts_with("Mozilla/5") &&
         header.count(http::field::accept_language) != 0;
}

}  // namespace

Result<std::vector<PublicUrl>> ParsePublicUrls(const std::vector<std::string>& texts) {
  std::vector<PublicUrl> public_urls;
  for (const std::string& text : texts) {
    Result<PublicUrl> url = ParsePublicUrl(text);
    if (!url) return MakeError(url.error().AddContext("--public-urls"));
    public_urls.push_back(std::move(*url));
  }
  return public_urls;
}

std::string OriginPolicy::RemovePathPrefix(const std::string& path) const {
  std::size_t prefix_size = 0;
  for (const PublicUrl& url : public_urls_) {
    if (HasPathPrefix(path, url.path_prefix))
      prefix_size = std::max(prefix_size, url.path_prefix.size());
  }
  return path.substr(prefix_size);
}

Status OriginPolicy::CheckRequest(const http::request_header<>& header,
                                  const std::string& path) const {
  // These reveal nothing, and a load balancer sends its own name as Host.
  if (path == "/healthz" || path == "/readyz") return Status::Ok();
  // Static files reveal nothing either. A browser names its origin when it loads a module script,
  // and that differs from Host behind a proxy that rewrites the latter.
  if (!IsStaticAsset(path)) RP_RETURN_IF_ERROR(CheckOrigin(header, path));
  return CheckHost(header[http::field::host]);
}

Status OriginPolicy::CheckOrigin(const http::request_header<>& header,
                                 const std::string& path) const {
  std::string origin = header[http::field::origin];
  std::string fetch_site;
  // A link from another site may open a page, but not the API.
  if (path.starts_with("/v1/")) {
    fetch_site = header["Sec-Fetch-Site"];
    // A browser sends neither of those with a GET of a plain HTTP URL, except on loopback.
    const auto referer = urls::parse_uri(header[http::field::referer]);
    if (origin.empty() && fetch_site.empty() && referer) origin = referer->encoded_origin();
    // A page can suppress its Referer, but another origin's cannot add a header without an Origin.
    if (origin.empty() && fetch_site.empty() && IsFromBrowser(header) &&
        header.count("X-Requested-With") == 0) {
      return {StatusCode::kPermissionDenied,
              "a browser's request that names no origin is refused; use the dashboard or TLS, or "
              "send the header X-Requested-With"};
    }
  }
  const std::string host = header[http::field::host];
  const auto has_origin = [&](const PublicUrl& url) {
    return absl::EqualsIgnoreCase(origin, url.origin);
  };
  const bool is_own_origin = origin.empty() || absl::EqualsIgnoreCase(origin, "http://" + host) ||
                             absl::EqualsIgnoreCase(origin, "https://" + host) ||
                             absl::c_any_of(public_urls_, has_origin);
  if (is_own_origin && fetch_site != "cross-site" && fetch_site != "same-site") return Status::Ok();
  return {StatusCode::kPermissionDenied, "requests from a page of another origin are refused"};
}

Status OriginPolicy::CheckHost(const std::string& host) const {
  // Every browser sends Host, but an HTTP/1.0 client need not.
  if (server_name_.empty() || host.empty()) return Status::Ok();
  if (const auto authority = urls::parse_authority(host)) {
    const std::string name = absl::AsciiStrToLower(authority->host());
    if (authority->host_type() != urls::host_type::name || name == "localhost" ||
        absl::EqualsIgnoreCase(name, server_name_) ||
        absl::c_any_of(public_urls_, [&](const PublicUrl& url) { return url.host == name; })) {
      return Status::Ok();
    }
  }
  return MakeStatus(StatusCode::kPermissionDenied,
                    "Host header \"{}\" is refused; without TLS it must be an IP address, "
                    "localhost, {} or a host of --public-urls",
                    host, server_name_);
}

}  // namespace rpstore
