#include "http/http_message.h"

#include <absl/algorithm/container.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <boost/url.hpp>
#include <boost/url/src.hpp>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/logger.h"
#include "protocol/json_bytes.h"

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

std::optional<std::string> FindField(const Fields& fields, const std::string& name) {
  const auto field = fields.find(name);
  return field == fields.end() ? std::nullopt : std::optional(field->second);
}

Status ParseBoolean(const Fields& fields, const std::string& name, bool& value) {
  if (!fields.contains(name) || absl::SimpleAtob(fields.at(name), &value)) return Status::Ok();
  return MakeStatus(StatusCode::kInvalidArgument, "{} \"{}\" is not true or false", name,
                    fields.at(name));
}

Status NormalizeFields(Fields& fields, const std::vector<std::string>& known_names) {
  for (auto& [given_name, value] : std::exchange(fields, {})) {
    const std::string name(absl::StripSuffix(given_name, kBase64Suffix));
    if (name != given_name) {
      Result<std::string> bytes = DecodeBase64Field(name, value);
      if (!bytes) return bytes.error();
      value = std::move(*bytes);
    }
    if (!absl::c_linear_search(known_names, name) ||
        !fields.emplace(name, std::move(value)).second) {
      return MakeStatus(StatusCode::kInvalidArgument,
                        "\"{}\" is unknown or repeated; the accepted names are [{}]", given_name,
                        absl::StrJoin(known_names, ", "));
    }
  }
  return Status::Ok();
}

HttpResponse MakeJsonResponse(const std::string& json) { return {.body = json + '\n'}; }

std::string FormatStatusMembers(const Status& status) {
  return fmt::format(R"("code":"{}","message":{})", GetStatusCodeName(status.code()),
                     nlohmann::json(status.message())
                         .dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
}

HttpResponse MakeErrorResponse(const Status& status) {
  return {.status = GetHttpStatus(status.code()),
          .body = "{" + FormatStatusMembers(status) + "}\n"};
}

void CatchException(const Responder& respond, bool is_write, const std::function<void()>& step) {
  try {
    step();
  } catch (const std::exception& error) {
    GetLogger().error("an HTTP request failed with the exception: {}", error.what());
    respond(MakeErrorResponse(
        MakeStatus(is_write ? StatusCode::kOutcomeUnknown : StatusCode::kUnavailable,
                   "internal error: {}", error.what())));
  }
}

Status ParseTarget(const std::string& target, HttpRequest& request) {
  const auto url = boost::urls::parse_origin_form(target);
  if (!url)
    return MakeStatus(StatusCode::kInvalidArgument,
                      "malformed URL ({}); percent-encode its parameters", url.error().message());
  request.path = url->path();
  request.query = std::string(url->encoded_query());
  boost::urls::encoding_opts form_encoding;
  form_encoding.space_as_plus = true;
  for (const auto& parameter : url->encoded_params()) {
    const std::string name = parameter.key.decode(form_encoding);
    const std::string value = parameter.value.decode(form_encoding);
    if (!name.empty() && !request.parameters.emplace(name, value).second) {
      request.repeated_parameters.emplace_back(name, value);
    }
  }
  return Status::Ok();
}

Status ExtractListParameters(HttpRequest& request, const std::vector<std::string>& list_names) {
  const auto is_list = [&](const std::string& name) {
    return absl::c_linear_search(list_names, absl::StripSuffix(name, kBase64Suffix));
  };
  std::vector<std::pair<std::string, std::string>> elements;
  absl::c_copy_if(request.parameters, std::back_inserter(elements),
                  [&](const auto& parameter) { return is_list(parameter.first); });
  absl::c_move(request.repeated_parameters, std::back_inserter(elements));
  request.repeated_parameters.clear();
  for (const auto& [name, text] : elements) {
    if (!is_list(name)) {
      return MakeStatus(StatusCode::kInvalidArgument, "parameter \"{}\" is repeated", name);
    }
    const std::string list_name(absl::StripSuffix(name, kBase64Suffix));
    Result<std::string> value = name == list_name ? text : DecodeBase64Field(list_name, text);
    if (!value) return value.error();
    request.lists[list_name].push_back(std::move(*value));
    request.parameters.erase(name);
  }
  return Status::Ok();
}

std::string RemoveQueryParameters(const std::string& query, const std::vector<std::string>& names) {
  std::vector<std::string> parameters = absl::StrSplit(query, '&', absl::SkipEmpty());
  std::erase_if(parameters, [&](const std::string& parameter) {
    const std::string encoded_name = parameter.substr(0, parameter.find('='));
    const std::string name = boost::urls::pct_string_view(encoded_name).decode();
    return absl::c_linear_search(names, absl::StripSuffix(name, kBase64Suffix));
  });
  return absl::StrJoin(parameters, "&");
}

void AppendQueryParameter(std::string_view name, std::string_view value, std::string& query) {
  constexpr auto kLiteralCharacters = boost::urls::unreserved_chars + "/:,";
  if (!query.empty()) query += '&';
  query.append(name).append("=").append(
      boost::urls::encode({value.data(), value.size()}, kLiteralCharacters));
}

}  // namespace rpstore
