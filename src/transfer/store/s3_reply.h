#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace rpstore {

// The fields that are needed of S3's XML documents ListBucketResult and Error.
struct S3Reply {
  std::string root_name;
  std::vector<std::string> keys;
  bool is_truncated = false;
  std::string continuation_token;
  std::string error_code;
  std::string error_message;
};

// Returns nothing unless `xml` is well-formed and has no document type declaration.
std::optional<S3Reply> ParseS3Reply(std::string_view xml);

}  // namespace rpstore
