#include "http/http_message.h"

#include <boost/url.hpp>
#include <boost/url/src.hpp>
#include <nlohmann/json.hpp>

#include "base/error.h"

namespace rpstore {
namespace {

unsigned GetHttpStatus(StatusCode code) {
  switch (code) {
    case StatusCode::kInvalidArgument:
      return 400;
    case StatusCode::kPermissionDenied:
      return 403;
    case StatusCode::kNotFound:
      return 404;
    case StatusCode::kAlreadyExists:
      return 409;
    case StatusCode::kOverloaded:
      return 429;
    case StatusCode::kOutcomeUnknown:
      return 504;
    case StatusCode::kDiskFull:
      return 507;
    default:
      return 503;
  }
}

}  // namespace

HttpResponse MakeErrorResponse(const Status& status) {
  const nlohmann::json body = {{"code", GetStatusCodeName(status.code())},
                               {"message", status.message()}};
  return {.status = GetHttpStatus(status.code()),
          .body = body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + '\n'};
}

Status ParseTarget(const std::string& target, HttpRequest& request) {
  const auto url = boost::urls::parse_origin_form(target);
  if (!url)
    return MakeStatus(StatusCode::kInvalidArgument,
                      "malformed URL ({}); percent-encode its parameters", url.error().message());
  request.path = url->path();
  boost::urls::encoding_opts form_encoding;
  form_encoding.space_as_plus = true;
  for (const auto& parameter : url->encoded_params()) {
    const std::string name = parameter.key.decode(form_encoding);
    if (!name.empty() &&
        !request.parameters.emplace(name, parameter.value.decode(form_encoding)).second) {
      return MakeStatus(StatusCode::kInvalidArgument, "parameter \"{}\" is repeated", name);
    }
  }
  return Status::Ok();
}

Status CheckSameOrigin(const std::string& host, const std::string& origin,
                       const std::string& fetch_site, const std::string& server_name) {
  if ((!origin.empty() && origin != "http://" + host && origin != "https://" + host) ||
      fetch_site == "cross-site" || fetch_site == "same-site") {
    return {StatusCode::kPermissionDenied, "requests from a page of another origin are refused"};
  }
  if (server_name.empty()) return Status::Ok();
  const auto authority = boost::urls::parse_authority(host);
  if (authority && (authority->host_type() != boost::urls::host_type::name ||
                    authority->host() == "localhost" || authority->host() == server_name)) {
    return Status::Ok();
  }
  return MakeStatus(
      StatusCode::kPermissionDenied,
      "Host header \"{}\" is refused; without TLS it must be an IP address, localhost or {}", host,
      server_name);
}

}  // namespace rpstore
