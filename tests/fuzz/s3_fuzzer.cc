// Parses arbitrary bytes as a reply of S3, as a target, and as each AWS_* variable.

#include <string_view>

#include "base/error.h"
#include "transfer/store/s3_options.h"
#include "transfer/store/s3_reply.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string bytes(data, data + size);
  const auto reply = rpstore::ParseS3Reply(bytes);
  RP_CHECK(!reply || !reply->root_name.empty());
  for (const std::string_view fuzzed_name :
       {"", "AWS_REGION", "AWS_ENDPOINT_URL", "AWS_SESSION_TOKEN", "AWS_MAX_ATTEMPTS"}) {
    const auto options = rpstore::ParseS3Options(
        "s3://" + (fuzzed_name.empty() ? bytes : "bucket"), [&](std::string_view name) {
          if (name == fuzzed_name) return std::string(data, data + size);
          return std::string(name.find("ACCESS_KEY") == std::string_view::npos ? "" : "key");
        });
    if (!options) continue;
    RP_CHECK(options->bucket_url.starts_with("http"));
    RP_CHECK(options->bucket_url.find_first_of("\r\n ?#@") == std::string::npos);
    RP_CHECK(options->session_token.find_first_of("\r\n") == std::string::npos);
  }
  return 0;
}
