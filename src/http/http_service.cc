#include "http/http_service.h"

#include "base/error.h"
#include "http/api.h"
#include "http/node_monitor.h"
#include "http/static_assets.h"
#include "runtime/address.h"

namespace rpstore {
namespace {

// The shares of the process's memory limit for bodies, and for the replies that they are built
// from.
constexpr std::size_t kMemoryLimitPerBodyByte = 4;
constexpr std::size_t kMemoryLimitPerReplyByte = 32;
constexpr std::size_t kMinReadBudgetBytes = std::size_t{8} << 20;

HttpResponse MakeCheckResponse(const Status& status) {
  return status.ok() ? HttpResponse{.body = "{\"code\":\"ok\"}\n"} : MakeErrorResponse(status);
}

HttpResponse RenderPage(const NodeMonitor& monitor, const HttpRequest& request) {
  if (request.method == "GET") {
    if (request.path == "/metrics") return monitor.RenderMetrics();
    if (request.path == "/healthz") return MakeCheckResponse(monitor.CheckHealth());
    if (request.path == "/readyz") return MakeCheckResponse(monitor.CheckReadiness());
    if (std::optional<HttpResponse> asset = FindStaticAsset(request.path)) return std::move(*asset);
  }
  // Not not_found, which a caller with a wrong base path would read as "the key has no record".
  return MakeErrorResponse(MakeStatus(StatusCode::kInvalidArgument, "there is no page {} {}",
                                      request.method, request.path));
}

}  // namespace

Result<std::unique_ptr<HttpServer>> StartHttpService(const std::string& listen_address,
                                                     const std::string& tls_directory,
                                                     std::size_t memory_limit_bytes,
                                                     const std::vector<const NodeContext*>& nodes) {
  const std::string& node_address = nodes.front()->membership.self().peer.address;
  const Result<NetworkAddress> parsed_address = ParseAddress(node_address);
  if (!parsed_address) return MakeError(parsed_address.error());
  const auto io_thread = IoThread::Start({.tls_directory = tls_directory});
  if (!io_thread) return MakeError(io_thread.error());
  auto client =
      Client::Open({.seeds = {node_address},
                    .read_budget_bytes = std::max(memory_limit_bytes / kMemoryLimitPerReplyByte,
                                                  kMinReadBudgetBytes)},
                   *io_thread);
  if (!client) return MakeError(client.error());
  const auto monitor = std::make_shared<NodeMonitor>(nodes);
  return HttpServer::Start(
      {listen_address, parsed_address->host, tls_directory,
       memory_limit_bytes / kMemoryLimitPerBodyByte},
      [handle_api_request = CreateApiHandler(std::move(*client),
                                             std::bind_front(&NodeMonitor::CheckUpgrade, monitor)),
       monitor](HttpRequest request, Responder respond) {
        if (!request.path.starts_with("/v1/")) return respond(RenderPage(*monitor, request));
        handle_api_request(std::move(request), std::move(respond));
      });
}

}  // namespace rpstore
