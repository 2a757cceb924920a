#pragma once

#include <boost/beast/http/message.hpp>

#include <string>
#include <vector>

#include "http/http_message.h"

namespace rpstore {

// A URL under which users reach the server, usually through a reverse proxy.
struct PublicUrl {
  std::string origin;       // As a browser sends it: in lower case, and without a default port.
  std::string host;         // Without the port.
  std::string path_prefix;  // Empty, or a decoded path without a trailing slash.
};

// Errors are kInvalidArgument.
Result<std::vector<PublicUrl>> ParsePublicUrls(const std::vector<std::string>& texts);

// Knows the names of one server, and refuses the requests that a web page of another origin may
// have caused.
class OriginPolicy {
 public:
  OriginPolicy() = default;
  // Unless `server_name` is empty, the Host header must be absent, an IP address, localhost, that
  // name or the host of a public URL. That defeats DNS rebinding, as TLS does by itself.
  OriginPolicy(std::string server_name, std::vector<PublicUrl> public_urls)
      : server_name_(std::move(server_name)), public_urls_(std::move(public_urls)) {}

  // Returns `path` without the longest public prefix, which a proxy may or may not have removed.
  // The result is empty if `path` is that prefix itself.
  std::string RemovePathPrefix(const std::string& path) const;
  // `path` is a result of RemovePathPrefix. Fails with kPermissionDenied.
  Status CheckRequest(const boost::beast::http::request_header<>& header,
                      const std::string& path) const;

 private:
  Status CheckHost(const std::string& host) const;
  Status CheckOrigin(const boost::beast::http::request_header<>& header,
                     const std::string& path) const;

  std::string server_name_;
  std::vector<PublicUrl> public_urls_;
};

}  // namespace rpstore
