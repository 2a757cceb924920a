#include "http/http_service.h"

#include <prometheus/text_serializer.h>

#include <absl/algorithm/container.h>

#include "base/error.h"
#include "base/metrics.h"
#include "http/api.h"
#include "http/static_assets.h"

namespace rpstore {
namespace {

using Clock = std::chrono::steady_clock;

// The client's budget for the replies from which bodies are built.
constexpr std::size_t kBodyBytesPerReplyByte = 8;
constexpr std::size_t kMinReadBudgetBytes = std::size_t{8} << 20;

HttpResponse MakeCheckResponse(const Status& status) {
  return status.ok() ? HttpResponse{.body = "{\"code\":\"ok\"}\n"} : MakeErrorResponse(status);
}

class HttpService {
 public:
  HttpService(std::unique_ptr<Client> client, const MonitorFactory& create_monitor)
      : monitor_(create_monitor(*client)),
        handle_api_request_(CreateApiHandler(
            std::move(client), std::bind_front(&ServiceMonitor::CheckUpgrade, monitor_.get()))) {}
  ~HttpService() { monitor_ = nullptr; }  // Before the client.

  void HandleRequest(HttpRequest request, Responder respond) {
    if (!request.path.starts_with("/v1/")) return respond(RenderPage(request));
    if (const Status status = monitor_->CheckRevocationsAreCurrent(); !status.ok()) {
      return respond(MakeErrorResponse(status));
    }
    prometheus::Histogram& duration = SelectHistogram(request);
    handle_api_request_(std::move(request), [this, &duration, start_time = Clock::now(),
                                             respond = std::move(respond)](HttpResponse response) {
      if (!response.memory_demand) {
        duration.Observe(std::chrono::duration<double>(Clock::now() - start_time).count());
        if (response.status == 429 || response.status >= 500) failure_count_.Increment();
      }
      respond(std::move(response));
    });
  }

 private:
  prometheus::Histogram& RegisterHistogram(const std::string& kind) {
    return metrics_.GetLatencyHistogram(
        "http_request_duration_seconds",
        "Time from the dispatch of an HTTP request under /v1/ until its response is built.",
        {{"kind", kind}});
  }

  prometheus::Histogram& SelectHistogram(const HttpRequest& request) {
    if (request.method != "GET") return write_duration_;
    return request.path == "/v1/records" ? scan_duration_ : other_duration_;
  }

  HttpResponse RenderPage(const HttpRequest& request) const {
    if (request.method == "GET") {
      if (request.path == "/healthz") return MakeCheckResponse(monitor_->CheckHealth());
      if (request.path == "/readyz") return MakeCheckResponse(monitor_->CheckReadiness());
      const Status status = CheckPermission(request.caller.role, Permission::kRead);
      if (!status.ok() && request.path != "/openapi.yaml") return MakeErrorResponse(status);
      if (request.path == "/metrics") return RenderMetrics();
      if (auto asset = FindStaticAsset(request.path)) return std::move(*asset);
    }
    // Not not_found, which a caller with a wrong base path would read as "the key has no record".
    return MakeErrorResponse(MakeStatus(StatusCode::kInvalidArgument, "there is no page {} {}",
                                        request.method, request.path));
  }

  HttpResponse RenderMetrics() const {
    std::vector<prometheus::MetricFamily> families = monitor_->CollectMetrics();
    absl::c_move(metrics_.registry().Collect(), std::back_inserter(families));
    return {.content_type = "text/plain; version=0.0.4",
            .body = prometheus::TextSerializer().Serialize(families)};
  }

  std::unique_ptr<const ServiceMonitor> monitor_;
  Metrics metrics_;
  prometheus::Histogram& scan_duration_ = RegisterHistogram("scan");
  prometheus::Histogram& write_duration_ = RegisterHistogram("write");
  prometheus::Histogram& other_duration_ = RegisterHistogram("other");
  prometheus::Counter& failure_count_ = metrics_.GetCounter(
      "http_failures_total", "HTTP requests under /v1/ that were executed and got 429 or 5xx.");
  const HttpServer::Handler handle_api_request_;  // Its responders use the members above.
};

}  // namespace

Result<std::unique_ptr<HttpServer>> StartHttpService(HttpServiceOptions options,
                                                     const MonitorFactory& create_monitor) {
  options.server.memory_budget_bytes = options.body_memory_bytes;
  options.client.read_budget_bytes =
      std::max(options.body_memory_bytes / kBodyBytesPerReplyByte, kMinReadBudgetBytes);
  const auto io_thread = IoThread::Start({.tls_directory = options.server.tls_directory});
  if (!io_thread) return MakeError(io_thread.error());
  auto client = Client::Open(std::move(options.client), *io_thread);
  if (!client) return MakeError(client.error());
  return HttpServer::Start(
      options.server,
      std::bind_front(&HttpService::HandleRequest,
                      std::make_shared<HttpService>(std::move(*client), create_monitor)));
}

}  // namespace rpstore
