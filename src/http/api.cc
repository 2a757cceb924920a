#include "http/api.h"

#include <absl/algorithm/container.h>
#include <boost/asio/post.hpp>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "client/client_workers.h"
#include "http/endpoints.h"
#include "protocol/json_bytes.h"

namespace rpstore {
namespace {

constexpr std::size_t kBlockingThreadCount = 8;

// The only endpoint that blocks its thread. Its timeout includes the wait for one.
Status InspectCluster(ApiCall& call) {
  const HttpRequest& request = call.request;
  nlohmann::json arguments = nlohmann::json::object();
  for (const auto& [name, value] : request.parameters) SetBytesField(arguments, name, value);
  bool is_continued = false;
  RP_RETURN_IF_ERROR(ParseBoolean(request.parameters, "continued", is_continued));
  if (arguments.contains("continued")) arguments["continued"] = is_continued;
  const Result<std::string> json = ClientWorkers::Administer(
      call.client, request.path.substr(request.path.rfind('/') + 1), arguments.dump(),
      std::chrono::steady_clock::now() - call.start_time);
  if (!json) return json.error();
  call.respond(MakeJsonResponse(*json));
  return Status::Ok();
}

struct Endpoint {
  std::string method;
  std::string path;
  Permission permission;
  std::vector<std::string> parameter_names;
  Status (*handle)(ApiCall&);
  std::vector<std::string> list_parameter_names;  // Those that may be repeated.
};

const std::vector<Endpoint>& GetEndpoints() {
  static const std::vector<std::string> kKeyNames = {"key", "route", "time", "id"};
  static const std::vector<std::string> kWriteNames = {"key", "route", "time", "id", "deadline"};
  static const std::vector<std::string> kScanNames = {
      "from",       "to",       "prefix",    "route",   "since",    "until",    "time_zone",
      "limit",      "reverse",  "format",    "columns", "count",    "timeout",  "require_time",
      "from_route", "to_route", "continued", "where",   "group_by", "interval", "cells"};
  static const std::vector<std::string> kChangeNames = {
      "from",  "to",    "prefix",    "route",   "from_route", "to_route",
      "since", "until", "time_zone", "timeout", "shard",      "cursor"};
  static const std::vector<Endpoint> kEndpoints = {
      {"GET", "/v1/record", Permission::kRead, kKeyNames, GetRecord},
      {"POST", "/v1/record", Permission::kInsert, kWriteNames, WriteRecord},
      {"PUT", "/v1/record", Permission::kOverwrite, kWriteNames, WriteRecord},
      {"DELETE", "/v1/record", Permission::kOverwrite, kWriteNames, WriteRecord},
      {"GET", "/v1/records", Permission::kRead, kScanNames, ScanRecords, {"route", "where"}},
      {"POST", "/v1/records", Permission::kInsert, {"deadline"}, WriteRecords},
      {"DELETE", "/v1/records", Permission::kAdminister, {"from", "to", "deadline"}, EraseRecords},
      {"GET", "/v1/changes", Permission::kRead, kChangeNames, ReadChanges, {"route"}},
      {"GET", "/v1/status", Permission::kRead, {}, InspectCluster},
      {"GET", "/v1/buckets", Permission::kRead, {"low", "high", "continued"}, InspectCluster},
  };
  return kEndpoints;
}

// Also checks the caller's role and normalizes the parameters.
Result<const Endpoint*> ResolveEndpoint(HttpRequest& request) {
  const auto endpoint = absl::c_find_if(GetEndpoints(), [&](const Endpoint& candidate) {
    return candidate.method == request.method && candidate.path == request.path;
  });
  if (endpoint == GetEndpoints().end()) {
    // Not not_found, which would read as "the key has no record".
    return MakeError(StatusCode::kInvalidArgument, "there is no endpoint {} {}; see /openapi.yaml",
                     request.method, request.path);
  }
  Status status = CheckPermission(request.caller.role, endpoint->permission);
  if (status.ok()) status = ExtractListParameters(request, endpoint->list_parameter_names);
  if (status.ok()) status = NormalizeFields(request.parameters, endpoint->parameter_names);
  if (!status.ok()) return MakeError(status);
  return &*endpoint;
}

// A request that waits for the cluster holds no thread, so an unavailable range delays no other.
class Api {
 public:
  Api(std::unique_ptr<Client> client, UpgradeCheck check_upgrade)
      : client_(std::move(client)), check_upgrade_(std::move(check_upgrade)) {}
  ~Api() {
    bulk_thread_.join();
    blocking_threads_.join();
  }

  void HandleRequest(HttpRequest request, Responder respond) {
    const Result<const Endpoint*> endpoint = ResolveEndpoint(request);
    if (!endpoint) return respond(MakeErrorResponse(endpoint.error()));
    // Compatibility with 0.7.0: until it is finalized, it may forward to a leader without
    // deadlines.
    if (request.parameters.contains("deadline")) {
      const Status status = check_upgrade_(ClusterVersion::kRelease07, "the parameter `deadline`");
      if (!status.ok()) return respond(MakeErrorResponse(status));
    }
    const auto handle = (*endpoint)->handle;
    const bool is_large = request.body.size() > kMaxInlineBytes;
    auto run = [handle, call = ApiCall{*client_, bulk_thread_, std::move(request),
                                       std::move(respond)}]() mutable {
      if (call.request.stop_token.stop_requested() ||
          (call.request.abandonment_flag && *call.request.abandonment_flag)) {
        return call.respond(MakeErrorResponse(
            {StatusCode::kUnavailable, "not executed: the caller has closed its connection"}));
      }
      CatchException(call.respond, /*is_write=*/call.request.method != "GET", [&] {
        if (const Status status = handle(call); !status.ok())
          call.respond(MakeErrorResponse(status));
      });
    };
    if (handle == InspectCluster) return boost::asio::post(blocking_threads_, std::move(run));
    if (is_large) return boost::asio::post(bulk_thread_, std::move(run));
    run();
  }

 private:
  // The allocator keeps the memory of a large body for each thread that has handled one.
  boost::asio::thread_pool bulk_thread_{1};
  boost::asio::thread_pool blocking_threads_{kBlockingThreadCount};
  const std::unique_ptr<Client> client_;  // Its callbacks post to `bulk_thread_`.
  const UpgradeCheck check_upgrade_;
};

}  // namespace

HttpServer::Handler CreateApiHandler(std::unique_ptr<Client> client, UpgradeCheck check_upgrade) {
  return std::bind_front(&Api::HandleRequest,
                         std::make_shared<Api>(std::move(client), std::move(check_upgrade)));
}

}  // namespace rpstore
