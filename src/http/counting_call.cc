#include "http/counting_call.h"

#include "base/error.h"
#include "base/units.h"
#include "client/client_workers.h"
#include "query/group_counter.h"

namespace rpstore {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kDefaultTimeout{30};

// Used by one thread at a time. If the groups outgrow the memory that is free, the server repeats
// the request with a reservation.
class CountingCall {
 public:
  CountingCall(ApiCall& call, ScanParameters parameters)
      : memory_(call.request.memory),
        respond_(call.respond),
        timeout_(parameters.query.options.timeout) {
    if (parameters.query.table) groups_.emplace(*parameters.query.table, RunJobsInOrder);
    builder_.emplace(std::move(parameters), *memory_);
  }

  bool OnBatch(ScanResult batch) {
    status_ = CountBatch(std::move(batch));
    return status_.ok();
  }

  void OnEnd(const ScanEnd& end) {
    HttpResponse response = end.status.ok() ? BuildResponse() : MakeErrorResponse(end.status);
    // Before the server releases the reservation.
    builder_.reset();
    groups_.reset();
    respond_(std::move(response));
  }

 private:
  Status CountBatch(ScanResult batch) {
    const Clock::duration timeout = timeout_.value_or(kDefaultTimeout);
    if (Clock::now() - start_time_ > timeout) {
      return MakeStatus(StatusCode::kUnavailable,
                        "counting the records takes over {}; narrow the range or raise timeout",
                        FormatDuration(timeout));
    }
    if (!groups_) return builder_->AddBatch(std::move(batch));
    RP_RETURN_IF_ERROR(groups_->AddBatch(batch));
    group_bytes_ = groups_->EstimateMemoryBytes();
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
  const Clock::time_point start_time_ = Clock::now();
  std::optional<query::GroupCounter> groups_;
  std::optional<ScanResponseBuilder> builder_;
  std::size_t group_bytes_ = 0;
  Status status_;
};

}  // namespace

void StartCountingCall(ApiCall& call, ScanParameters parameters) {
  ScanOptions options = parameters.query.options;
  const auto counting = std::make_shared<CountingCall>(call, std::move(parameters));
  ClientWorkers::ScanStreamAsync(call.client, std::move(options),
                                 {.consume = std::bind_front(&CountingCall::OnBatch, counting),
                                  .finish = std::bind_front(&CountingCall::OnEnd, counting)});
}

Status MakeResultSizeError(std::string_view limit) {
  return MakeStatus(StatusCode::kInvalidArgument,
                    "the result exceeds {}; narrow the range or set a limit", limit);
}

}  // namespace rpstore
