// The endpoint GET /v1/records.

#include <boost/asio/post.hpp>

#include <atomic>
#include <mutex>

#include "base/error.h"
#include "base/units.h"
#include "http/counting_call.h"
#include "http/endpoints.h"
#include "http/scan_request.h"
#include "http/scan_response.h"

namespace rpstore {
namespace {

using Clock = std::chrono::steady_clock;

// Keys and values. A response is sent only once it is complete, so it must fit in memory.
constexpr std::size_t kMaxScanBytes = std::size_t{32} << 20;
// A scan that has received nothing for this long yields its memory to waiting requests.
constexpr std::chrono::seconds kStallTime{1};

Status ParseOutputOptions(const Fields& fields, ScanParameters& parameters) {
  const std::string format = FindField(fields, "format").value_or("json");
  if (format != "json" && format != "csv") {
    return MakeStatus(StatusCode::kInvalidArgument, "format \"{}\" is not json or csv", format);
  }
  if (format == "csv") parameters.format = ScanFormat::kCsv;
  bool counts_only = false;
  RP_RETURN_IF_ERROR(ParseBoolean(fields, "count", counts_only));
  if (counts_only) parameters.format = ScanFormat::kCount;
  // `continued` only raises the limit of the header.
  bool is_continued = false;
  RP_RETURN_IF_ERROR(ParseBoolean(fields, "continued", is_continued));
  const std::string cells = FindField(fields, "cells").value_or("typed");
  if (cells != "typed" && cells != "text") {
    return MakeStatus(StatusCode::kInvalidArgument, "cells \"{}\" is not typed or text", cells);
  }
  if (cells == "text") parameters.cells = JsonCells::kText;
  return Status::Ok();
}

// Reserves memory as records arrive. If the budget is exhausted, or the scan stalls while others
// wait, it discards its records and only measures the rest. The server then repeats it with a
// reservation, so a scan of an unavailable range neither holds memory nor waits for any.
class ScanCall : public std::enable_shared_from_this<ScanCall> {
 public:
  ScanCall(ApiCall& call, ScanParameters parameters)
      : bulk_thread_(call.bulk_thread),
        memory_(call.request.memory),
        respond_(call.respond),
        timeout_(parameters.query.options.timeout),
        builder_(std::make_unique<ScanResponseBuilder>(std::move(parameters), *memory_)) {}

  // These two run on the client's I/O thread. Each batch is formatted while the next is fetched.
  bool OnBatch(ScanResult batch) {
    last_batch_time_ = Clock::now();
    admission_status_ = QueueBatch(std::move(batch));
    return admission_status_.ok();
  }

  void OnEnd(const ScanEnd& end) {
    RunFormattingTask([self = shared_from_this(), end] {
      std::unique_lock lock(self->builder_mutex_);
      HttpResponse response = self->BuildResponse(end);
      self->builder_.reset();  // Before the server releases its reservation.
      lock.unlock();
      self->respond_(std::move(response));
    });
  }

  void DiscardIfStalled() {
    if (Clock::now() - last_batch_time_.load() < kStallTime) return;
    boost::asio::post(bulk_thread_, [self = shared_from_this()] {
      const std::lock_guard lock(self->builder_mutex_);
      // Without a builder, the reservation is empty or covers the response.
      if (self->builder_) self->DiscardRecordsLocked();
    });
  }

 private:
  void RunFormattingTask(std::function<void()> task) {
    auto run = [self = shared_from_this(), task = std::move(task)] {
      CatchException(self->respond_, /*is_write=*/false, task);
    };
    if (record_bytes_ <= kMaxInlineBytes) return run();
    boost::asio::post(bulk_thread_, std::move(run));
  }

  Status QueueBatch(ScanResult batch) {
    for (const Record& record : batch.records)
      record_bytes_ += record.key.size() + record.value.size();
    record_count_ += batch.records.size();
    if (record_bytes_ > kMaxScanBytes) return MakeResultSizeError(FormatSize(kMaxScanBytes));
    if (is_discarding_) return Status::Ok();
    // A batch is freed once it is formatted, so its reservation passes to the response.
    if (!memory_->TryGrowTo(GetBatchBytes())) {
      is_discarding_ = true;
      batch = {};
    }
    RunFormattingTask([self = shared_from_this(), batch = std::move(batch)]() mutable {
      const std::lock_guard lock(self->builder_mutex_);
      if (self->is_discarding_ || !self->builder_->AddBatch(std::move(batch)).ok())
        self->DiscardRecordsLocked();
    });
    return Status::Ok();
  }

  void DiscardRecordsLocked() {
    is_discarding_ = true;
    if (builder_) {
      formatted_bytes_ = builder_->required_bytes();
      formatted_input_bytes_ = builder_->input_bytes();
    }
    builder_.reset();
    memory_->ShrinkTo(0);
  }

  std::size_t GetBatchBytes() const { return record_bytes_ + record_count_ * sizeof(Record); }

  HttpResponse BuildResponse(const ScanEnd& end) {
    if (!end.status.ok()) return MakeErrorResponse(end.status);
    if (!admission_status_.ok()) return MakeErrorResponse(admission_status_);
    if (builder_) {
      Result<HttpResponse> response = builder_->Finish();
      if (response) return std::move(*response);
      if (response.error().code() != StatusCode::kOverloaded)
        return MakeErrorResponse(response.error());
      DiscardRecordsLocked();
    }
    if (std::max(GetBatchBytes(), formatted_bytes_) > memory_->GetMaxBytes()) {
      return MakeErrorResponse(MakeResultSizeError());
    }
    // The other records probably expand like the formatted ones. Doubling bounds the attempts if
    // not.
    const std::size_t estimated_bytes =
        formatted_bytes_ * record_bytes_ / std::max<std::size_t>(formatted_input_bytes_, 1);
    const std::size_t size_bytes =
        std::max({GetBatchBytes() * 5 / 4, estimated_bytes * 9 / 8, 2 * formatted_bytes_});
    return {.memory_demand = MemoryDemand{size_bytes, timeout_}};
  }

  boost::asio::thread_pool& bulk_thread_;
  const std::shared_ptr<MemoryReservation> memory_;
  const Responder respond_;
  const std::optional<std::chrono::milliseconds> timeout_;
  // Confined to the I/O thread until OnEnd.
  Status admission_status_;
  std::size_t record_bytes_ = 0;
  std::size_t record_count_ = 0;
  std::atomic<Clock::time_point> last_batch_time_ = Clock::now();
  std::atomic<bool> is_discarding_ = false;
  // Guards the rest. The I/O thread locks it only while the result is small.
  std::mutex builder_mutex_;
  std::unique_ptr<ScanResponseBuilder> builder_;  // Null once discarded, and after the end.
  // Of the discarded builder.
  std::size_t formatted_bytes_ = 0;
  std::size_t formatted_input_bytes_ = 0;
};

}  // namespace

Status ScanRecords(ApiCall& call) {
  ScanParameters parameters;
  RP_RETURN_IF_ERROR(ParseOutputOptions(call.request.parameters, parameters));
  RP_RETURN_IF_ERROR(
      ResolveScanRequest(call.request, parameters.format == ScanFormat::kCount, parameters.query));
  parameters.query.options.stop_token = call.request.stop_token;
  const std::optional<query::TableQuery>& table = parameters.query.table;
  if (parameters.format == ScanFormat::kCount || (table && table->has_groups())) {
    StartCountingCall(call, std::move(parameters));
    return Status::Ok();
  }
  const ScanOptions options = parameters.query.options;
  if (options.limit) parameters.pager.emplace(call.request, options);
  const auto scan = std::make_shared<ScanCall>(call, std::move(parameters));
  call.request.memory->SetReclaimer([weak_scan = std::weak_ptr(scan)] {
    if (const auto running_scan = weak_scan.lock()) running_scan->DiscardIfStalled();
  });
  call.client.ScanStreamAsync(
      options, [scan](ScanResult batch) { return scan->OnBatch(std::move(batch)); },
      [scan](const ScanEnd& end) { scan->OnEnd(end); });
  return Status::Ok();
}

}  // namespace rpstore
