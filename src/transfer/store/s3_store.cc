#include "transfer/store/s3_store.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <openssl/evp.h>

#include <array>
#include <random>
#include <thread>

#include "base/error.h"
#include "transfer/store/s3_reply.h"

namespace rpstore {
namespace {

constexpr std::uint64_t kMaxReplyBytes = std::uint64_t{16} << 20;
constexpr std::uint64_t kMaxObjectBytes = std::uint64_t{2} << 30;
constexpr std::size_t kMaxMessageBytes = 300;
constexpr std::chrono::milliseconds kFirstRetryDelay{100};
constexpr std::chrono::milliseconds kMaxRetryDelay{20'000};

// Percent-encodes every byte except the unreserved ones of RFC 3986, and `kept_characters`.
std::string EncodeUri(std::string_view text, std::string_view kept_characters = "") {
  std::string encoded;
  for (const char byte : text) {
    if (absl::ascii_isalnum(byte) || byte == '-' || byte == '.' || byte == '_' || byte == '~' ||
        kept_characters.find(byte) != std::string_view::npos) {
      encoded.push_back(byte);
    } else {
      encoded += fmt::format("%{:02X}", static_cast<unsigned char>(byte));
    }
  }
  return encoded;
}

std::string ComputeDigest(const EVP_MD* algorithm, std::string_view bytes) {
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  unsigned int size_bytes = 0;
  EVP_Digest(bytes.data(), bytes.size(), digest.data(), &size_bytes, algorithm, nullptr);
  return {digest.begin(), digest.begin() + size_bytes};
}

StatusCode ClassifyError(int status_code, const std::string& error_code) {
  // These error codes mean that the request's body did not arrive intact.
  if (status_code >= 500 || status_code == 408 || status_code == 429 ||
      error_code == "RequestTimeout" || error_code == "IncompleteBody" ||
      error_code == "BadDigest" || error_code == "XAmzContentSHA256Mismatch") {
    return StatusCode::kUnavailable;
  }
  if (status_code == 401 || status_code == 403 || error_code == "ExpiredToken" ||
      error_code == "InvalidToken" || error_code == "TokenRefreshRequired") {
    return StatusCode::kPermissionDenied;
  }
  if (status_code == 404 && error_code == "NoSuchKey") return StatusCode::kNotFound;
  return status_code == 416 ? StatusCode::kCorruption : StatusCode::kInvalidArgument;
}

Result<std::string> TakeBody(HttpClientResponse response) {
  if (response.status_code / 100 == 2) return std::move(response.body);
  const S3Reply reply = ParseS3Reply(response.body).value_or(S3Reply{});
  const std::string text =
      (reply.error_code + " " + reply.error_message).substr(0, kMaxMessageBytes);
  return MakeError(ClassifyError(response.status_code, reply.error_code), "HTTP {} {}",
                   response.status_code,
                   absl::Utf8SafeCHexEscape(absl::StripAsciiWhitespace(text)));
}

class S3Store final : public ObjectStore {
 public:
  explicit S3Store(S3Options options)
      : options_(std::move(options)), client_(options_.credentials, options_.ca_bundle_path) {}

  Status Write(const std::string& path, std::string_view bytes) override {
    // Some servers, such as SeaweedFS, do not compare the body with its signed SHA-256.
    std::vector<std::string> headers = {
        "Content-MD5: " + absl::Base64Escape(ComputeDigest(EVP_md5(), bytes)),
        "Content-Type: application/octet-stream"};
    const auto body = Send(path, {"PUT", GetUrl(path), std::move(headers), bytes, kMaxReplyBytes});
    return body ? Status::Ok() : body.error();
  }

  Result<Slice> Read(const std::string& path, std::optional<ByteRange> range) override {
    HttpClientRequest request{"GET", GetUrl(path), {}, {}, kMaxObjectBytes};
    if (range) {
      request.headers.push_back(
          fmt::format("Range: bytes={}-{}", range->offset, range->offset + range->size_bytes - 1));
      request.max_response_bytes = std::max(range->size_bytes, kMaxReplyBytes);
    }
    Result<std::string> body = Send(path, std::move(request));
    if (!body) return MakeError(body.error());
    if (!range || body->size() == range->size_bytes) return Slice(std::move(*body));
    return MakeError(StatusCode::kCorruption, "{} has {} bytes at offset {}, not {}",
                     GetLocation(path), body->size(), range->offset, range->size_bytes);
  }

  Result<std::vector<std::string>> List(const std::string& directory) override {
    const std::string prefix = options_.key_prefix + (directory.empty() ? "" : directory + "/");
    std::vector<std::string> names;
    for (std::string token;;) {
      const std::string url = fmt::format(
          "{}/?{}delimiter=%2F&list-type=2&prefix={}", options_.bucket_url,
          token.empty() ? "" : "continuation-token=" + EncodeUri(token) + "&", EncodeUri(prefix));
      const Result<std::string> body = Send(directory, {"GET", url, {}, {}, kMaxReplyBytes});
      if (!body) return MakeError(body.error());
      const std::optional<S3Reply> reply = ParseS3Reply(*body);
      if (!reply || reply->root_name != "ListBucketResult" ||
          (reply->is_truncated &&
           (reply->continuation_token.empty() || reply->continuation_token == token))) {
        return MakeError(StatusCode::kInvalidArgument, "{}: the reply is not an S3 listing",
                         GetLocation(directory));
      }
      for (const std::string& key : reply->keys) {
        if (key.starts_with(prefix)) names.push_back(key.substr(prefix.size()));
      }
      if (!reply->is_truncated) return names;
      token = reply->continuation_token;
    }
  }

  Status Remove(const std::string& path) override {
    // Removals only tidy up, often after the store has failed, so they are not retried.
    const auto body = Send(path, {"DELETE", GetUrl(path), {}, {}, kMaxReplyBytes}, 1);
    return body || body.error().code() == StatusCode::kNotFound ? Status::Ok() : body.error();
  }

  std::string GetLocation(const std::string& path) const override {
    std::string location =
        fmt::format("{}{}/{}{}", kS3Scheme, options_.bucket, options_.key_prefix, path);
    if (path.empty()) location.pop_back();
    return location;
  }

 private:
  std::string GetUrl(const std::string& path) const {
    return options_.bucket_url + "/" + EncodeUri(options_.key_prefix + path, "/");
  }

  // Every request is idempotent. Returns the body of a successful response.
  Result<std::string> Send(const std::string& path, HttpClientRequest request,
                           std::optional<int> max_attempts = std::nullopt) {
    request.headers.push_back("x-amz-content-sha256: " +
                              absl::BytesToHexString(ComputeDigest(EVP_sha256(), request.body)));
    if (!options_.session_token.empty()) {
      request.headers.push_back("x-amz-security-token: " + options_.session_token);
    }
    std::chrono::milliseconds delay = kFirstRetryDelay;
    for (int attempt = 1;; ++attempt, delay = std::min(2 * delay, kMaxRetryDelay)) {
      Result<std::string> body = client_.Send(request).and_then(TakeBody);
      if (body) return body;
      if (body.error().code() != StatusCode::kUnavailable ||
          attempt >= max_attempts.value_or(options_.max_attempts)) {
        return MakeError(body.error().AddContext(request.method + " " + GetLocation(path)));
      }
      // Shards that have failed together retry apart.
      std::this_thread::sleep_for(delay / 2 + delay * (std::random_device()() % 100) / 200);
    }
  }

  const S3Options options_;
  SigningHttpClient client_;
};

}  // namespace

std::unique_ptr<ObjectStore> MakeS3Store(S3Options options) {
  return std::make_unique<S3Store>(std::move(options));
}

}  // namespace rpstore
