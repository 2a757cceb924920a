#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "transfer/store/http_client.h"

namespace rpstore {

inline constexpr std::string_view kS3Scheme = "s3://";

struct S3Options {
  std::string bucket;
  std::string key_prefix;  // Empty, or it ends in '/'.
  std::string bucket_url;  // Without a final '/'.
  SigningCredentials credentials;
  std::string session_token;
  std::string ca_bundle_path;
  int max_attempts = 10;
};

// Parses "s3://BUCKET/PREFIX" and the AWS_* variables, for which `get_variable` returns an empty
// string if they are not set. No other source of credentials is used. Errors are kInvalidArgument.
Result<S3Options> ParseS3Options(std::string_view url,
                                 const std::function<std::string(const char*)>& get_variable);

}  // namespace rpstore
