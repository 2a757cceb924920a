#pragma once

#include <map>
#include <string>
#include <vector>

#include "runtime/role.h"

namespace rpstore {

struct HttpRequest {
  std::string method;
  std::string path;
  std::map<std::string, std::string> parameters;  // The decoded query string.
  std::string body;
  Caller caller;
};

struct HttpResponse {
  unsigned status = 200;
  std::string content_type = "application/json";
  std::string body;
  // Continues `body`. The allocator reuses small parts, but maps a large string anew each time.
  std::vector<std::string> further_body_parts;
};

// Returns the response that reports `status`, which is not ok.
HttpResponse MakeErrorResponse(const Status& status);

// Fills the path and parameters of `request` from a request target.
Status ParseTarget(const std::string& target, HttpRequest& request);

// Refuses a request that a web page of another origin may have caused. `host`, `origin` and
// `fetch_site` are the Host, Origin and Sec-Fetch-Site headers. If `server_name` is not empty,
// `host` must be that name, localhost or an IP address, which defeats DNS rebinding.
Status CheckSameOrigin(const std::string& host, const std::string& origin,
                       const std::string& fetch_site, const std::string& server_name);

}  // namespace rpstore
