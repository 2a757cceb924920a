#include "transfer/store/http_client.h"

#include <curl/curl.h>
#include <dlfcn.h>

#include <array>

#include "base/error.h"

namespace rpstore {
namespace {

using CurlInteger = long;  // NOLINT(google-runtime-int): the type of libcurl's integer options.

constexpr CurlInteger kConnectTimeoutSeconds = 10;
constexpr CurlInteger kStallTimeoutSeconds = 30;

// libcurl is loaded on first use. Linking it would load its dependencies at the start of every
// command; see journal/backup-chains.md.
struct CurlLibrary {
  void* module = dlopen("libcurl.so.4", RTLD_NOW);

  template <typename Function>
  Function* FindFunction(const char* name) const {
    return module == nullptr ? nullptr : reinterpret_cast<Function*>(dlsym(module, name));
  }

// NOLINTBEGIN(bugprone-macro-parentheses): it declares a member.
#define RP_CURL_FUNCTION(name) \
  decltype(curl_##name)* name = FindFunction<decltype(curl_##name)>("curl_" #name)
  // NOLINTEND(bugprone-macro-parentheses)
  RP_CURL_FUNCTION(global_init);
  RP_CURL_FUNCTION(easy_init);
  RP_CURL_FUNCTION(easy_reset);
  RP_CURL_FUNCTION(easy_setopt);
  RP_CURL_FUNCTION(easy_perform);
  RP_CURL_FUNCTION(easy_getinfo);
  RP_CURL_FUNCTION(easy_strerror);
  RP_CURL_FUNCTION(easy_cleanup);
  RP_CURL_FUNCTION(slist_append);
  RP_CURL_FUNCTION(slist_free_all);
#undef RP_CURL_FUNCTION

  bool is_loaded = module != nullptr && global_init(CURL_GLOBAL_DEFAULT) == CURLE_OK;
};

const CurlLibrary& GetCurl() {
  static const CurlLibrary kLibrary;
  return kLibrary;
}

// The state of one request, to which the handle's options point.
struct Transfer {
  const HttpClientRequest& request;
  std::unique_ptr<curl_slist, void (*)(curl_slist*)> headers{nullptr, GetCurl().slist_free_all};
  std::array<char, CURL_ERROR_SIZE> error_text{};
  HttpClientResponse response;
};

std::size_t AppendResponseBytes(char* data, std::size_t /*item_bytes*/, std::size_t size_bytes,
                                void* context) {
  Transfer& transfer = *static_cast<Transfer*>(context);
  if (transfer.response.body.size() + size_bytes > transfer.request.max_response_bytes) return 0;
  transfer.response.body.append(data, size_bytes);
  return size_bytes;
}

CURLcode PerformTransfer(CURL* handle, const SigningCredentials& credentials,
                         const std::string& ca_bundle_path, Transfer& transfer) {
  const CurlLibrary& curl = GetCurl();
  const HttpClientRequest& request = transfer.request;
  for (const std::string& header : request.headers) {
    transfer.headers.reset(curl.slist_append(transfer.headers.release(), header.c_str()));
  }
  CURLcode code = CURLE_OK;
  const auto set_option = [&](CURLoption option, auto value) {
    if (code == CURLE_OK) code = curl.easy_setopt(handle, option, value);
  };
  set_option(CURLOPT_ERRORBUFFER, transfer.error_text.data());
  set_option(CURLOPT_URL, request.url.c_str());
  set_option(CURLOPT_CUSTOMREQUEST, request.method.c_str());
  set_option(CURLOPT_HTTPHEADER, transfer.headers.get());
  set_option(CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", credentials.region).c_str());
  set_option(CURLOPT_USERNAME, credentials.access_key_id.c_str());
  set_option(CURLOPT_PASSWORD, credentials.secret_access_key.c_str());
  if (!ca_bundle_path.empty()) {
    set_option(CURLOPT_CAINFO, ca_bundle_path.c_str());
    set_option(CURLOPT_CAPATH, static_cast<const char*>(nullptr));  // The default is the system's.
  }
  set_option(CURLOPT_NOSIGNAL, CurlInteger{1});
  set_option(CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
  set_option(CURLOPT_LOW_SPEED_LIMIT, CurlInteger{1});
  set_option(CURLOPT_LOW_SPEED_TIME, kStallTimeoutSeconds);
  set_option(CURLOPT_WRITEFUNCTION, &AppendResponseBytes);
  set_option(CURLOPT_WRITEDATA, &transfer);
  if (request.method == "PUT") {
    set_option(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
    set_option(CURLOPT_POSTFIELDS, request.body.empty() ? "" : request.body.data());
  }
  if (code == CURLE_OK) code = curl.easy_perform(handle);
  CurlInteger status_code = 0;
  if (code == CURLE_OK) code = curl.easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &status_code);
  transfer.response.status_code = static_cast<int>(status_code);
  curl.easy_reset(handle);
  return code;
}

bool IsPermanentError(CURLcode code) {
  return code == CURLE_URL_MALFORMAT || code == CURLE_PEER_FAILED_VERIFICATION ||
         code == CURLE_SSL_CACERT_BADFILE || code == CURLE_UNKNOWN_OPTION ||
         code == CURLE_WRITE_ERROR;
}

}  // namespace

Result<HttpClientResponse> SigningHttpClient::Send(const HttpClientRequest& request) {
  const CurlLibrary& curl = GetCurl();
  if (!curl.is_loaded) {
    return MakeError(StatusCode::kInvalidArgument, "an s3:// target needs libcurl.so.4");
  }
  std::unique_lock lock(mutex_);
  if (idle_handles_.empty()) idle_handles_.emplace_back(curl.easy_init(), curl.easy_cleanup);
  Handle handle = std::move(idle_handles_.back());
  idle_handles_.pop_back();
  lock.unlock();
  Transfer transfer{request};
  const CURLcode code = PerformTransfer(handle.get(), credentials_, ca_bundle_path_, transfer);
  lock.lock();
  idle_handles_.push_back(std::move(handle));
  if (code == CURLE_OK) return std::move(transfer.response);
  std::string_view message = transfer.error_text.data();
  if (message.empty()) message = curl.easy_strerror(code);
  if (code == CURLE_WRITE_ERROR) message = "the response is larger than expected";
  return MakeError(IsPermanentError(code) ? StatusCode::kInvalidArgument : StatusCode::kUnavailable,
                   "{}", message);
}

}  // namespace rpstore
