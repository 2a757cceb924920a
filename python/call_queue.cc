#include "call_queue.h"

#include <sys/eventfd.h>
#include <unistd.h>

#include <map>
#include <mutex>

#include "conversions.h"
#include "rpstore/client.h"

namespace rpstore {
namespace {

namespace py = pybind11;

class CallQueue : public std::enable_shared_from_this<CallQueue> {
 public:
  CallQueue() {
    if (descriptor_ >= 0) return;
    PyErr_SetFromErrno(PyExc_OSError);
    throw py::error_already_set();
  }
  ~CallQueue() { close(descriptor_); }

  // Readable while TakeCompletedIds may return something.
  int descriptor() const { return descriptor_; }

  // Returns the callback that completes the call `call_id`.
  auto MakeCallback(std::uint64_t call_id) {
    return [self = shared_from_this(), call_id](auto outcome) {
      self->AddOutcome(call_id, [outcome = std::move(outcome)]() mutable {
        return ConvertOutcome(std::move(outcome));
      });
    };
  }

  std::vector<std::uint64_t> TakeCompletedIds() {
    const std::lock_guard lock(mutex_);
    eventfd_t ignored = 0;
    eventfd_read(descriptor_, &ignored);
    return std::exchange(completed_ids_, {});
  }

  // Returns the result of a completed call, or throws its exception.
  py::object TakeOutcome(std::uint64_t call_id) {
    std::unique_lock lock(mutex_);
    const Converter convert = std::move(outcomes_.at(call_id));
    outcomes_.erase(call_id);
    lock.unlock();
    return convert();
  }

 private:
  using Converter = std::function<py::object()>;

  void AddOutcome(std::uint64_t call_id, Converter convert) {
    const std::lock_guard lock(mutex_);
    outcomes_.emplace(call_id, std::move(convert));
    if (completed_ids_.empty()) eventfd_write(descriptor_, 1);
    completed_ids_.push_back(call_id);
  }

  const int descriptor_ = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  std::mutex mutex_;
  std::map<std::uint64_t, Converter> outcomes_;
  std::vector<std::uint64_t> completed_ids_;
};

template <auto Method, typename... Arguments>
void StartCall(CallQueue& queue, std::uint64_t call_id, Client& client, Arguments... arguments) {
  (client.*Method)(std::move(arguments)..., queue.MakeCallback(call_id));
}

void StartWrite(CallQueue& queue, std::uint64_t call_id, Client& client, MutationTuples tuples) {
  client.WriteAsync(ConvertMutations(std::move(tuples)), queue.MakeCallback(call_id));
}

void StartScanPage(CallQueue& queue, std::uint64_t call_id, Client& client, ScanOptions options) {
  const auto page = std::make_shared<ScanPage>();
  client.ScanStreamAsync(
      std::move(options), [page](ScanResult batch) { return page->AddBatch(std::move(batch)); },
      [page, done = queue.MakeCallback(call_id)](ScanEnd end) {
        page->end = std::move(end);
        done(std::move(*page));
      });
}

}  // namespace

void BindCallQueue(py::module_& module) {
  using std::string;
  py::class_<CallQueue, std::shared_ptr<CallQueue>>(module, "CallQueue")
      .def(py::init())
      .def("fileno", &CallQueue::descriptor)
      .def("take_completed_ids", &CallQueue::TakeCompletedIds)
      .def("take_outcome", &CallQueue::TakeOutcome)
      .def("insert", &StartCall<&Client::InsertAsync, string, string>)
      .def("put", &StartCall<&Client::PutAsync, string, string>)
      .def("erase", &StartCall<&Client::EraseAsync, string>)
      .def("erase_range", &StartCall<&Client::EraseRangeAsync, string, std::optional<string>>)
      .def("write", &StartWrite)
      .def("get", &StartCall<&Client::GetAsync, string>)
      .def("scan", &StartCall<&Client::ScanAsync, ScanOptions>)
      .def("scan_page", &StartScanPage);
}

}  // namespace rpstore
