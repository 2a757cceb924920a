#include "call_queue.h"

#include <sys/eventfd.h>
#include <unistd.h>

#include <chrono>
#include <deque>
#include <list>
#include <map>
#include <mutex>
#include <stop_token>

#include "client/client_memory_control.h"
#include "client_handle.h"
#include "conversions.h"
#include "rpstore/client.h"

namespace rpstore {
namespace {

namespace py = pybind11;
using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;
using Deadline = std::chrono::time_point<Clock, Seconds>;

// The conversion of a larger outcome blocks the event loop for milliseconds.
constexpr std::size_t kMaxSmallOutcomeBytes = kMaxValueBytes;

// These return the approximate memory of an outcome, or 0 if it does not belong to a read.
template <typename Outcome>
std::size_t EstimateReadBytes(const Outcome& /*outcome*/) {
  return 0;
}

std::size_t EstimateReadBytes(const std::string& value) { return value.size(); }

std::size_t EstimateReadBytes(const ScanResult& result) {
  // Even one record keeps its whole decoded block.
  constexpr std::size_t kTypicalBlockBytes = std::size_t{64} << 10;
  return std::max(CountRecordBytes(result) + result.records.size() * sizeof(Record),
                  result.buffers.size() * kTypicalBlockBytes);
}

std::size_t EstimateReadBytes(const RecordBatch& batch) { return EstimateReadBytes(batch.result); }

std::size_t EstimateReadBytes(const QueryResult& result) {
  std::size_t size_bytes = 0;
  for (const ColumnBatch& batch : result.batches) size_bytes += batch.buffer_bytes;
  return size_bytes;
}

std::size_t EstimateReadBytes(const ChangeOutcome& outcome) { return outcome.page.size_bytes(); }

template <typename T>
std::size_t EstimateReadBytes(const Result<T>& result) {
  return result ? EstimateReadBytes(*result) : 0;
}

class CallQueue : public std::enable_shared_from_this<CallQueue> {
 public:
  CallQueue() {
    if (descriptor_ >= 0) return;
    PyErr_SetFromErrno(PyExc_OSError);
    throw py::error_already_set();
  }
  ~CallQueue() { close(descriptor_); }

  // Readable while TakeReadyIds may return something.
  int descriptor() const { return descriptor_; }

  // Returns a callback for `client` that queues an outcome of the call `call_id`. A read's outcome
  // counts against the client's read budget until it is converted or discarded. A large one that
  // still waits behind others at `deadline` is replaced by an error.
  auto MakeCallback(std::uint64_t call_id, Client& client, Deadline deadline = Deadline::max()) {
    const std::lock_guard lock(mutex_);
    outcomes_.try_emplace(call_id);
    // A cancelled call must not keep the queue's descriptor open.
    return [queue = weak_from_this(), call_id, &client, deadline](auto outcome) {
      const std::shared_ptr<CallQueue> self = queue.lock();
      if (!self) return false;
      const std::size_t size_bytes = EstimateReadBytes(outcome);
      return self->AddOutcome({call_id, deadline}, /*is_large=*/size_bytes > kMaxSmallOutcomeBytes,
                              {MakeConverter(std::move(outcome)),
                               size_bytes > 0 ? client.ReserveReadBudget(size_bytes) : nullptr});
    };
  }

  // Returns a callback that ends the call `call_id` with None, and uses no client.
  std::function<void()> MakeEndCallback(std::uint64_t call_id) {
    const std::lock_guard lock(mutex_);
    outcomes_.try_emplace(call_id);
    return [queue = weak_from_this(), call_id] {
      if (const std::shared_ptr<CallQueue> self = queue.lock())
        self->AddOutcome({call_id, Deadline::max()}, /*is_large=*/false,
                         {MakeConverter(Status::Ok())});
    };
  }

  // Returns a token whose stop DiscardCall requests.
  std::stop_token MakeStopToken(std::uint64_t call_id) {
    return stop_sources_[call_id].get_token();
  }

  // Returns the id of a call once for each outcome to take in this iteration of the event loop. At
  // most one of them is large, so that the loop can resume the other callers in time.
  std::vector<std::uint64_t> TakeReadyIds() {
    const std::lock_guard lock(mutex_);
    is_loop_stopped_ = false;
    if (!large_backlog_.empty()) {
      ready_ids_.push_back(large_backlog_.front().id);
      large_backlog_.pop_front();
      ExpireBacklog();
    }
    eventfd_t ignored = 0;
    if (large_backlog_.empty()) eventfd_read(descriptor_, &ignored);
    return std::exchange(ready_ids_, {});
  }

  // Call it if the ids from TakeReadyIds were lost. It then returns those of the outcomes not
  // taken.
  void RestoreReadyIds() {
    const std::lock_guard lock(mutex_);
    ready_ids_.clear();
    for (const auto& [call_id, outcomes] : outcomes_) {
      const std::size_t large_count = std::ranges::count(large_backlog_, call_id, &Call::id);
      ready_ids_.insert(ready_ids_.end(), outcomes.size() - large_count, call_id);
    }
    eventfd_write(descriptor_, 1);
  }

  // Returns the oldest outcome of a call that is not discarded, or throws its exception.
  py::object TakeOutcome(std::uint64_t call_id) {
    std::unique_lock lock(mutex_);
    std::list<QueuedOutcome>& outcomes = outcomes_.at(call_id);
    const QueuedOutcome outcome = std::move(outcomes.front());
    outcomes.pop_front();
    lock.unlock();
    return outcome.convert();
  }

  // Stops a read, and drops the queued and future outcomes of a call. Every call needs this.
  void DiscardCall(std::uint64_t call_id) {
    if (auto entry = stop_sources_.extract(call_id)) entry.mapped().request_stop();
    const std::lock_guard lock(mutex_);
    outcomes_.erase(call_id);
  }

  // Call while the event loop is stopped. The queued outcomes then no longer count against the read
  // budget, nor do later ones of a bounded size, which have no deadline, until the loop runs again.
  void ReleaseReadBudget() {
    const std::lock_guard lock(mutex_);
    is_loop_stopped_ = true;
    for (auto& [call_id, outcomes] : outcomes_) {
      for (QueuedOutcome& outcome : outcomes) outcome.reservation = nullptr;
    }
  }

 private:
  using Converter = std::function<py::object()>;
  struct QueuedOutcome {
    Converter convert;
    std::shared_ptr<const void> reservation;
  };
  struct Call {
    std::uint64_t id = 0;
    Deadline deadline;
  };

  static Converter MakeConverter(auto outcome) {
    return [outcome = std::move(outcome)]() mutable { return ConvertOutcome(std::move(outcome)); };
  }

  // Returns false if the call is discarded.
  bool AddOutcome(Call call, bool is_large, QueuedOutcome outcome) {
    const std::lock_guard lock(mutex_);
    const auto entry = outcomes_.find(call.id);
    if (entry == outcomes_.end()) return false;
    if (is_loop_stopped_ && call.deadline == Deadline::max()) outcome.reservation = nullptr;
    entry->second.push_back(std::move(outcome));
    if (ready_ids_.empty() && large_backlog_.empty()) eventfd_write(descriptor_, 1);
    if (is_large) {
      large_backlog_.push_back(call);
    } else {
      ready_ids_.push_back(call.id);
    }
    return true;
  }

  // Requires `mutex_`.
  void ExpireBacklog() {
    const Deadline now = Clock::now();
    const auto is_expired = [now](const Call& call) { return call.deadline <= now; };
    for (const Call& call : large_backlog_) {
      if (!is_expired(call) || !outcomes_.contains(call.id)) continue;
      outcomes_.at(call.id).front() = {MakeConverter(
          Status(StatusCode::kOverloaded,
                 "the event loop did not take the result of the scan before the timeout"))};
      ready_ids_.push_back(call.id);
    }
    std::erase_if(large_backlog_, is_expired);
  }

  const int descriptor_ = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  std::map<std::uint64_t, std::stop_source> stop_sources_;  // Guarded by the GIL.
  std::mutex mutex_;
  std::map<std::uint64_t, std::list<QueuedOutcome>> outcomes_;
  // Each outcome has an element in one of these, until TakeReadyIds returns it.
  std::vector<std::uint64_t> ready_ids_;
  std::deque<Call> large_backlog_;
  bool is_loop_stopped_ = false;
};

// Returns the callback that ends the call `call_id`.
auto MakeCompletion(CallQueue& queue, std::uint64_t call_id, ClientHandle& handle,
                    Deadline deadline = Deadline::max()) {
  return handle.TrackCall(queue.MakeCallback(call_id, *handle.GetClient(), deadline));
}

template <auto Method, typename... Arguments>
void StartCall(CallQueue& queue, std::uint64_t call_id, ClientHandle& handle,
               Arguments... arguments) {
  (*handle.GetClient().*Method)(std::move(arguments)..., MakeCompletion(queue, call_id, handle));
}

void StartWrite(CallQueue& queue, std::uint64_t call_id, ClientHandle& handle,
                MutationTuples tuples) {
  handle.GetClient()->WriteAsync(ConvertMutations(std::move(tuples)),
                                 MakeCompletion(queue, call_id, handle));
}

void StartGet(CallQueue& queue, std::uint64_t call_id, ClientHandle& handle, std::string key) {
  ClientMemoryControl::GetAsync(*handle.GetClient(), std::move(key), queue.MakeStopToken(call_id),
                                MakeCompletion(queue, call_id, handle));
}

void StartQuery(CallQueue& queue, std::uint64_t call_id, ClientHandle& handle,
                QueryOptions options) {
  options.scan.stop_token = queue.MakeStopToken(call_id);
  handle.GetClient()->QueryAsync(std::move(options), MakeCompletion(queue, call_id, handle));
}

void StartScan(CallQueue& queue, std::uint64_t call_id, ClientHandle& handle, ScanOptions options,
               double timeout_seconds) {
  options.stop_token = queue.MakeStopToken(call_id);
  handle.GetClient()->ScanAsync(
      std::move(options),
      MakeCompletion(queue, call_id, handle, Clock::now() + Seconds(timeout_seconds)));
}

// Each batch is an outcome of its own, since partial pages that held the read budget could wait for
// each other. The last outcome is the ScanEnd.
void StartScanPage(CallQueue& queue, std::uint64_t call_id, ClientHandle& handle,
                   ScanOptions options) {
  Client& client = *handle.GetClient();
  const auto add_outcome = queue.MakeCallback(call_id, client);
  options.stop_token = queue.MakeStopToken(call_id);
  client.ScanStreamAsync(
      std::move(options),
      [add_outcome, page_bytes = std::size_t{0}](ScanResult batch) mutable {
        // A queued batch keeps its blocks, which may also hold overwritten values.
        page_bytes += std::max(EstimateConvertedBytes(batch), EstimateReadBytes(batch));
        return add_outcome(RecordBatch{std::move(batch)}) && page_bytes <= kPageBytes;
      },
      handle.TrackCall(add_outcome));
}

void StartChangePage(CallQueue& queue, std::uint64_t call_id, ClientHandle& handle,
                     ChangeOptions options) {
  const auto outcome = std::make_shared<ChangeOutcome>();
  options.stop_token = queue.MakeStopToken(call_id);
  handle.GetClient()->ReadChangesAsync(
      std::move(options),
      [outcome](ChangeBatch batch) { return outcome->page.AddBatch(std::move(batch)); },
      [outcome, done = MakeCompletion(queue, call_id, handle)](ChangeEnd end) mutable {
        outcome->end = std::move(end);
        done(std::move(*outcome));
      });
}

void StartClose(CallQueue& queue, std::uint64_t call_id, ClientHandle& handle) {
  handle.CloseInBackground(queue.MakeEndCallback(call_id));
}

}  // namespace

void BindCallQueue(py::module_& module) {
  using std::string;
  py::class_<RecordBatch>(module, "RecordBatch").def("take_records", &RecordBatch::TakeRecords);
  py::class_<CallQueue, std::shared_ptr<CallQueue>>(module, "CallQueue")
      .def(py::init())
      .def("fileno", &CallQueue::descriptor)
      .def("take_ready_ids", &CallQueue::TakeReadyIds)
      .def("restore_ready_ids", &CallQueue::RestoreReadyIds)
      .def("discard_call", &CallQueue::DiscardCall)
      .def("release_read_budget", &CallQueue::ReleaseReadBudget)
      .def("take_outcome", &CallQueue::TakeOutcome)
      .def("insert", &StartCall<&Client::InsertAsync, string, string>)
      .def("put", &StartCall<&Client::PutAsync, string, string>)
      .def("erase", &StartCall<&Client::EraseAsync, string>)
      .def("erase_range", &StartCall<&Client::EraseRangeAsync, string, std::optional<string>>)
      .def("write", &StartWrite)
      .def("get", &StartGet)
      .def("locate", &StartCall<&Client::LocateAsync, string>)
      .def("query", &StartQuery)
      .def("read_changes", &StartChangePage)
      .def("scan", &StartScan)
      .def("close", &StartClose)
      .def("scan_page", &StartScanPage);
}

}  // namespace rpstore
