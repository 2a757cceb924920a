#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "rpstore/status.h"

namespace rpstore {

struct SigningCredentials {
  std::string access_key_id;
  std::string secret_access_key;
  std::string region;
};

struct HttpClientRequest {
  std::string method;
  std::string url;  // In the canonical form of Signature Version 4, since libcurl signs it as is.
  std::vector<std::string> headers;
  std::string_view body;  // Sent with PUT.
  std::uint64_t max_response_bytes = 0;
};

struct HttpClientResponse {
  int status_code = 0;
  std::string body;
};

// Sends requests with libcurl, signed for S3, and reuses connections. It follows no redirect.
// Thread-safe.
class SigningHttpClient {
 public:
  // `ca_bundle_path` is empty for the system's certificates.
  SigningHttpClient(SigningCredentials credentials, std::string ca_bundle_path)
      : credentials_(std::move(credentials)), ca_bundle_path_(std::move(ca_bundle_path)) {}

  // Returns kUnavailable if there is no whole response and another attempt may get one.
  Result<HttpClientResponse> Send(const HttpClientRequest& request);

 private:
  using Handle = std::unique_ptr<void, void (*)(void*)>;

  const SigningCredentials credentials_;
  const std::string ca_bundle_path_;
  std::mutex mutex_;
  std::vector<Handle> idle_handles_;
};

}  // namespace rpstore
