#include "http/api.h"

#include <absl/algorithm/container.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/strip.h>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "protocol/json_bytes.h"
#include "runtime/audit_log.h"
#include "transfer/json_object_parser.h"
#include "transfer/record_input.h"
#include "transfer/record_output.h"
#include "transfer/scan_query.h"

namespace rpstore {
namespace {

using nlohmann::json;
using Fields = std::map<std::string, std::string>;

// A response is sent only once it is complete, so it must fit in memory.
constexpr std::size_t kMaxScanBytes = std::size_t{32} << 20;
constexpr std::size_t kBodyPartBytes = std::size_t{120} << 10;

HttpResponse MakeJsonResponse(const std::string& text) { return {.body = text + '\n'}; }

std::optional<std::string> FindField(const Fields& fields, const std::string& name) {
  const auto field = fields.find(name);
  return field == fields.end() ? std::nullopt : std::optional(field->second);
}

// Decodes each field NAME_base64 into NAME, and refuses names that are not in `known_names`.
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

std::string DumpJson(const json& value) {
  return value.dump(-1, ' ', false, json::error_handler_t::replace);
}

// `value` is set for a write, and then provides the default id.
Result<std::string> ResolveKey(const Fields& fields, std::optional<std::string_view> value) {
  if (fields.contains("key") && fields.size() == 1) return fields.at("key");
  if (fields.contains("key") || !fields.contains("route") || !fields.contains("time") ||
      !(value || fields.contains("id"))) {
    return MakeError(StatusCode::kInvalidArgument, "give either key, or route, time and id");
  }
  const std::string id = fields.contains("id") ? fields.at("id") : ComputeDefaultId(*value);
  return MakeCodecRecord({fields.at("route"), fields.at("time"), id}, "", {.suggests_flags = false})
      .map([](const InputRecord& record) { return record.key; });
}

Result<HttpResponse> AccessRecord(Client& client, HttpRequest& request) {
  std::optional<std::string_view> new_value;
  if (request.method == "POST" || request.method == "PUT") new_value = request.body;
  const Result<std::string> key = ResolveKey(request.parameters, new_value);
  if (!key) return MakeError(key.error());
  std::string output;
  if (request.method == "GET") {
    const Result<std::string> value = client.Get(*key);
    if (!value) return MakeError(value.error());
    AppendJsonRecord({*key, *value}, output);
    return MakeJsonResponse(output);
  }
  if (request.method == "DELETE") LogKeyErasure(request.caller, {{std::string_view(*key)}});
  const auto store = request.method == "PUT" ? &Client::Put : &Client::Insert;
  const Status status = request.method == "DELETE" ? client.Erase(*key)
                                                   : (client.*store)(*key, std::move(request.body));
  if (!status.ok()) return MakeError(status);
  AppendJsonMember("key", *key, output);
  return MakeJsonResponse("{" + output + "}");
}

Result<ScanOptions> ResolveScanOptions(const Fields& fields) {
  ScanQuery query{.from = FindField(fields, "from"),
                  .to = FindField(fields, "to"),
                  .prefix = FindField(fields, "prefix"),
                  .route = FindField(fields, "route"),
                  .since = FindField(fields, "since"),
                  .until = FindField(fields, "until"),
                  .time_zone = FindField(fields, "time_zone").value_or("UTC"),
                  .suggests_flags = false};
  if (fields.contains("limit") && !absl::SimpleAtoi(fields.at("limit"), &query.limit.emplace())) {
    return MakeError(StatusCode::kInvalidArgument, "limit \"{}\" is not a non-negative integer",
                     fields.at("limit"));
  }
  if (fields.contains("reverse") && !absl::SimpleAtob(fields.at("reverse"), &query.reverse)) {
    return MakeError(StatusCode::kInvalidArgument, "reverse \"{}\" is not true or false",
                     fields.at("reverse"));
  }
  const auto now = std::chrono::time_point_cast<Timestamp::duration>(Timestamp::clock::now());
  return ResolveScanQuery(query, now).map([](const ResolvedScanQuery& resolved) {
    return resolved.options;
  });
}

Result<HttpResponse> ScanRecords(Client& client, HttpRequest& request) {
  const Result<ScanOptions> options = ResolveScanOptions(request.parameters);
  if (!options) return MakeError(options.error());
  HttpResponse response{.body = "{"};
  std::string* output = &response.body;
  AppendJsonMember("from", options->from, *output);
  if (options->to) AppendJsonMember("to", *options->to, *output += ',');
  *output += ",\"records\":[";
  std::size_t record_count = 0;
  std::size_t size_bytes = 0;
  // Each batch is formatted while the next ones are fetched and decoded.
  const ScanEnd end = client.ScanStream(*options, [&](const ScanResult& batch) {
    for (const Record& record : batch.records) {
      size_bytes += record.key.size() + record.value.size();
      if (size_bytes > kMaxScanBytes) return false;
      if (output->size() >= kBodyPartBytes) {
        output = &response.further_body_parts.emplace_back();
        output->reserve(kBodyPartBytes + kBodyPartBytes / 16);
      }
      *output += record_count++ == 0 ? "\n" : ",\n";
      AppendJsonRecord(record, *output);
    }
    return true;
  });
  if (!end.status.ok()) return MakeError(end.status);
  if (size_bytes > kMaxScanBytes) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the result exceeds {} MiB; read it in pages with limit and from",
                     kMaxScanBytes >> 20);
  }
  *output += fmt::format("\n],\"count\":{}}}\n", record_count);
  return response;
}

Result<HttpResponse> EraseRecords(Client& client, HttpRequest& request) {
  const KeyRange range{request.parameters["from"], request.parameters["to"]};
  if (range.low.empty() || range.high.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "both from and to are required, and neither may be empty");
  }
  LogRangeErasure(request.caller, range);
  const Status status = client.EraseRange(range.low, range.high);
  if (!status.ok()) return MakeError(status);
  return MakeJsonResponse("{}");
}

Result<Mutation> ParseMutation(std::span<const JsonMember> members) {
  static const std::map<std::string, Mutation::Kind> kKinds = {{"insert", Mutation::Kind::kInsert},
                                                               {"put", Mutation::Kind::kPut},
                                                               {"erase", Mutation::Kind::kErase}};
  static const std::vector<std::string> kNames = {"operation", "key", "route",
                                                  "time",      "id",  "value"};
  Fields fields;
  for (const auto& [name, type, text] : members) {
    // As on import, a value may be any JSON, and a part of a key may be a number.
    if (type == JsonMember::Type::kOther && (name != "value" || text == "null")) {
      return MakeError(StatusCode::kInvalidArgument, "\"{}\" cannot be {:.40}", name, text);
    }
    if (!fields.emplace(name, text).second) {
      return MakeError(StatusCode::kInvalidArgument, "\"{}\" is repeated", name);
    }
  }
  if (const Status status = NormalizeFields(fields, kNames); !status.ok()) return MakeError(status);
  const auto kind = kKinds.find(FindField(fields, "operation").value_or("insert"));
  if (kind == kKinds.end())
    return MakeError(StatusCode::kInvalidArgument, "operation must be insert, put or erase");
  const std::optional<std::string> value = FindField(fields, "value");
  if (value.has_value() == (kind->second == Mutation::Kind::kErase)) {
    return MakeError(StatusCode::kInvalidArgument, "insert and put take a value; erase takes none");
  }
  fields.erase("operation");
  fields.erase("value");
  return ResolveKey(fields, value).map([&](std::string key) {
    return Mutation{kind->second, std::move(key), value.value_or("")};
  });
}

// The node's own client executes `mutations` with the role node, so only this check applies.
Status AuthorizeMutations(const Caller& caller, const std::vector<Mutation>& mutations) {
  std::vector<std::string_view> erased_keys;
  for (const Mutation& mutation : mutations) {
    if (mutation.kind != Mutation::Kind::kInsert && caller.role < Role::kWriter) {
      return MakeRoleError(caller.role, Role::kWriter);
    }
    if (mutation.kind == Mutation::Kind::kErase) erased_keys.emplace_back(mutation.key);
  }
  if (!erased_keys.empty()) LogKeyErasure(caller, erased_keys);
  return Status::Ok();
}

Result<HttpResponse> WriteRecords(Client& client, HttpRequest& request) {
  std::vector<Mutation> mutations;
  JsonObjectParser parser;
  const Status parse_status = parser.ParseArray(TrimCell(request.body), [&] {
    Result<Mutation> mutation = ParseMutation(parser.GetMembers());
    if (!mutation) return mutation.error().AddContext(fmt::format("element {}", mutations.size()));
    mutations.push_back(std::move(*mutation));
    return Status::Ok();
  });
  if (!parse_status.ok()) return MakeError(parse_status);
  if (const Status status = AuthorizeMutations(request.caller, mutations); !status.ok()) {
    return MakeError(status);
  }
  json failures = json::array();
  const std::vector<Status> statuses = client.Write(std::move(mutations));
  for (std::size_t index = 0; index < statuses.size(); ++index) {
    const Status& status = statuses[index];
    if (!status.ok())
      failures.push_back({{"index", index},
                          {"code", GetStatusCodeName(status.code())},
                          {"message", status.message()}});
  }
  return MakeJsonResponse(
      DumpJson({{"stored", statuses.size() - failures.size()}, {"failures", failures}}));
}

Result<HttpResponse> InspectCluster(Client& client, HttpRequest& request) {
  json arguments = json::object();
  for (const auto& [name, value] : request.parameters) SetBytesField(arguments, name, value);
  return client.Administer(request.path.substr(request.path.rfind('/') + 1), arguments.dump())
      .map(MakeJsonResponse);
}

struct Endpoint {
  std::string method;
  std::string path;
  Role required_role;
  std::vector<std::string> parameter_names;
  Result<HttpResponse> (*handle)(Client&, HttpRequest&);
};

const std::vector<Endpoint>& GetEndpoints() {
  static const std::vector<std::string> kKeyNames = {"key", "route", "time", "id"};
  static const std::vector<Endpoint> kEndpoints = {
      {"GET", "/v1/record", Role::kReader, kKeyNames, AccessRecord},
      {"POST", "/v1/record", Role::kInserter, kKeyNames, AccessRecord},
      {"PUT", "/v1/record", Role::kWriter, kKeyNames, AccessRecord},
      {"DELETE", "/v1/record", Role::kWriter, kKeyNames, AccessRecord},
      {"GET",
       "/v1/records",
       Role::kReader,
       {"from", "to", "prefix", "route", "since", "until", "time_zone", "limit", "reverse"},
       ScanRecords},
      {"POST", "/v1/records", Role::kInserter, {}, WriteRecords},
      {"DELETE", "/v1/records", Role::kAdmin, {"from", "to"}, EraseRecords},
      {"GET", "/v1/status", Role::kReader, {}, InspectCluster},
      {"GET", "/v1/buckets", Role::kReader, {"low", "high"}, InspectCluster},
  };
  return kEndpoints;
}

}  // namespace

HttpResponse HandleApiRequest(Client& client, HttpRequest request) {
  for (const Endpoint& endpoint : GetEndpoints()) {
    if (endpoint.method != request.method || endpoint.path != request.path) continue;
    if (request.caller.role < endpoint.required_role)
      return MakeErrorResponse(MakeRoleError(request.caller.role, endpoint.required_role));
    if (const Status status = NormalizeFields(request.parameters, endpoint.parameter_names);
        !status.ok())
      return MakeErrorResponse(status);
    Result<HttpResponse> response = endpoint.handle(client, request);
    return response ? std::move(*response) : MakeErrorResponse(response.error());
  }
  // Not not_found, which would read as "the key has no record".
  return MakeErrorResponse(MakeStatus(StatusCode::kInvalidArgument,
                                      "there is no endpoint {} {}; see /openapi.yaml",
                                      request.method, request.path));
}

}  // namespace rpstore
