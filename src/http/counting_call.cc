#include "http/counting_call.h"

#include <boost/asio/steady_timer.hpp>

#include <atomic>
#include <stop_token>

#include "base/error.h"
#include "base/units.h"
#include "client/client_workers.h"
#include "query/group_counter.h"

namespace rpstore {
namespace {

constexpr std::chrono::seconds kDefaultTimeout{30};
// A scan without progress reaches its own timeout first, whose error names the missing range.
constexpr std::chrono::milliseconds kStopDelay{20};

// The memory of a ValueCounter is bounded but not reserved, so only one call at a time has one.
std::atomic<bool> is_value_counter_in_use = false;

// Used by one thread at a time. If the groups outgrow the memory that is free, the server repeats
// the request with a reservation.
class CountingCall {
 public:
  CountingCall(ApiCall& call, ScanParameters parameters)
      : memory_(call.request.memory),
        respond_(call.respond),
        timeout_(parameters.query.options.timeout),
        forward_stop_(call.request.stop_token,
                      [source = stop_source_]() mutable { source.request_stop(); }),
        timer_(call.bulk_thread, GetTimeout() + kStopDelay) {
    timer_.async_wait([source = stop_source_](const boost::system::error_code& error) mutable {
      if (!error) source.request_stop();
    });
    if (parameters.query.table) {
      groups_.emplace(*parameters.query.table, RunJobsInOrder,
                      std::bind_front(&CountingCall::ReserveGroupMemory, this));
    }
    builder_.emplace(std::move(parameters), *memory_);
    has_value_counter_ =
        groups_ && groups_->value_counter() && !is_value_counter_in_use.exchange(true);
  }

  std::stop_token GetStopToken() const { return stop_source_.get_token(); }
  std::shared_ptr<query::ValueCounter> GetValueCounter() const {
    return has_value_counter_ ? groups_->value_counter() : nullptr;
  }

  bool OnBatch(ScanResult batch) {
    status_ = {StatusCode::kUnavailable, ""};  // After an exception.
    CatchException(respond_, /*is_write=*/false, [&] { status_ = CountBatch(std::move(batch)); });
    return status_.ok();
  }

  void OnEnd(const ScanEnd& end) {
    timer_.cancel();
    HttpResponse response;
    CatchException(respond_, /*is_write=*/false, [&] {
      response = end.status.ok() ? BuildResponse() : MakeScanErrorResponse(end.status);
    });
    // Before the server releases the reservation.
    builder_.reset();
    groups_.reset();
    if (has_value_counter_) is_value_counter_in_use = false;
    respond_(std::move(response));
  }

 private:
  std::chrono::milliseconds GetTimeout() const { return timeout_.value_or(kDefaultTimeout); }

  HttpResponse MakeScanErrorResponse(const Status& status) const {
    if (!stop_source_.stop_requested()) return MakeErrorResponse(status);
    return MakeErrorResponse(status.AddContext(
        fmt::format("counting the records takes over {}; narrow the range or raise timeout",
                    FormatDuration(GetTimeout()))));
  }

  Status CountBatch(ScanResult batch) {
    return groups_ ? groups_->AddBatch(batch) : builder_->AddBatch(std::move(batch));
  }

  Status ReserveGroupMemory(std::size_t total_bytes) {
    group_bytes_ = total_bytes;
    return memory_->TryGrowTo(group_bytes_) ? Status::Ok() : Status(StatusCode::kOverloaded, "");
  }

  Result<HttpResponse> FormatResult() {
    if (status_.ok() && groups_) {
      const Result<std::vector<query::CellTable>> tables = groups_->Finish();
      status_ =
          tables ? builder_->AddGroups(groups_->names(), *tables, group_bytes_) : tables.error();
    }
    return status_.ok() ? builder_->Finish() : MakeError(status_);
  }

  HttpResponse BuildResponse() {
    Result<HttpResponse> response = FormatResult();
    if (response) return std::move(*response);
    if (response.error().code() != StatusCode::kOverloaded)
      return MakeErrorResponse(response.error());
    const std::size_t required_bytes = std::max(group_bytes_, builder_->required_bytes());
    if (required_bytes > memory_->GetMaxBytes()) return MakeErrorResponse(MakeResultSizeError());
    return {.memory_demand = MemoryDemand{2 * required_bytes, timeout_}};
  }

  const std::shared_ptr<MemoryReservation> memory_;
  const Responder respond_;
  const std::optional<std::chrono::milliseconds> timeout_;
  std::stop_source stop_source_;
  std::stop_callback<std::function<void()>> forward_stop_;
  boost::asio::steady_timer timer_;
  bool has_value_counter_ = false;
  std::optional<query::GroupCounter> groups_;
  std::optional<ScanResponseBuilder> builder_;
  std::size_t group_bytes_ = 0;
  Status status_;
};

}  // namespace

void StartCountingCall(ApiCall& call, ScanParameters parameters) {
  ScanOptions options = parameters.query.options;
  const auto counting = std::make_shared<CountingCall>(call, std::move(parameters));
  options.stop_token = counting->GetStopToken();
  ClientWorkers::ScanStreamAsync(call.client, std::move(options),
                                 {.consume = std::bind_front(&CountingCall::OnBatch, counting),
                                  .finish = std::bind_front(&CountingCall::OnEnd, counting),
                                  .counter = counting->GetValueCounter()});
}

Status MakeResultSizeError(std::string_view limit) {
  return MakeStatus(StatusCode::kInvalidArgument,
                    "the result exceeds {}; narrow the range or set a limit", limit);
}

}  // namespace rpstore
