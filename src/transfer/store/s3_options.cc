#include "transfer/store/s3_options.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <vector>

#include "base/error.h"

namespace rpstore {
namespace {

bool IsName(std::string_view text) {
  return !text.empty() && absl::ascii_isalnum(text.front()) &&
         std::ranges::all_of(text, [](char byte) {
           return absl::ascii_isalnum(byte) || byte == '-' || byte == '.' || byte == '_';
         });
}

bool IsToken(std::string_view text) { return std::ranges::all_of(text, absl::ascii_isgraph); }

Status ParseUrl(std::string_view url, S3Options& options) {
  const std::vector<std::string> segments =
      absl::StrSplit(std::string(url.substr(std::min(url.size(), kS3Scheme.size()))), '/');
  options.bucket = segments.front();
  bool is_valid = url.starts_with(kS3Scheme) && IsName(options.bucket);
  for (std::size_t index = 1; index < segments.size(); ++index) {
    const std::string& segment = segments[index];
    if (segment == "." || segment == ".." || std::ranges::any_of(segment, absl::ascii_iscntrl)) {
      is_valid = false;
    }
    if (!segment.empty()) options.key_prefix += segment + "/";
  }
  if (is_valid) return Status::Ok();
  return MakeStatus(StatusCode::kInvalidArgument,
                    "the target is \"{}\", not s3://BUCKET/PREFIX without . and .. in the prefix",
                    url);
}

Status SetBucketUrl(std::string endpoint, S3Options& options) {
  const std::string& region = options.credentials.region;
  if (endpoint.empty()) {
    // Amazon's certificates do not cover a host name with a bucket that has a dot.
    options.bucket_url =
        options.bucket.find('.') == std::string::npos
            ? fmt::format("https://{}.s3.{}.amazonaws.com", options.bucket, region)
            : fmt::format("https://s3.{}.amazonaws.com/{}", region, options.bucket);
    return Status::Ok();
  }
  while (endpoint.ends_with('/')) endpoint.pop_back();
  if (!(endpoint.starts_with("http://") || endpoint.starts_with("https://")) ||
      !IsToken(endpoint) || endpoint.find_first_of("?#@") != std::string::npos) {
    return {StatusCode::kInvalidArgument,
            "AWS_ENDPOINT_URL must be http://HOST[:PORT] or https://HOST[:PORT]"};
  }
  options.bucket_url = endpoint + "/" + options.bucket;
  return Status::Ok();
}

}  // namespace

Result<S3Options> ParseS3Options(std::string_view url,
                                 const std::function<std::string(const char*)>& get_variable) {
  const auto get_either = [&](const char* name, const char* fallback_name) {
    const std::string value = get_variable(name);
    return value.empty() ? get_variable(fallback_name) : value;
  };
  S3Options options{
      .credentials = {get_variable("AWS_ACCESS_KEY_ID"), get_variable("AWS_SECRET_ACCESS_KEY"),
                      get_either("AWS_REGION", "AWS_DEFAULT_REGION")},
      .session_token = get_variable("AWS_SESSION_TOKEN"),
      .ca_bundle_path = get_variable("AWS_CA_BUNDLE")};
  if (Status status = ParseUrl(url, options); !status.ok()) return MakeError(std::move(status));
  auto& [access_key_id, secret_access_key, region] = options.credentials;
  if (access_key_id.empty() || secret_access_key.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "an s3:// target needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
  }
  if (!IsToken(access_key_id) || !IsToken(options.session_token)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "AWS_ACCESS_KEY_ID or AWS_SESSION_TOKEN has a space or a control character");
  }
  if (region.empty()) region = "us-east-1";
  if (!IsName(region)) {
    return MakeError(StatusCode::kInvalidArgument, "AWS_REGION is \"{}\", not a region", region);
  }
  const std::string attempts = get_variable("AWS_MAX_ATTEMPTS");
  if (!attempts.empty() &&
      (!absl::SimpleAtoi(attempts, &options.max_attempts) || options.max_attempts < 1)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "AWS_MAX_ATTEMPTS is \"{}\", not a positive number", attempts);
  }
  Status status = SetBucketUrl(get_either("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"), options);
  if (!status.ok()) return MakeError(std::move(status));
  return options;
}

}  // namespace rpstore
