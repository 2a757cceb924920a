#include "conversions.h"

#include <span>

#include "gil.h"

namespace rpstore {
namespace {

namespace py = pybind11;

py::object MakeException(const Status& status) {
  const std::string code_name(GetStatusCodeName(status.code()));
  const py::bytes message(status.message());
  PyObject* const exception = CallInterpreter([&]() -> PyObject* {
    PyObject* const module = PyImport_ImportModule("rpstore.errors");
    if (module == nullptr) return nullptr;
    PyObject* const result =
        PyObject_CallMethod(module, "create_error", "sO", code_name.c_str(), message.ptr());
    Py_DECREF(module);
    return result;
  });
  if (exception == nullptr) throw py::error_already_set();
  return py::reinterpret_steal<py::object>(exception);
}

void AppendRecords(std::span<const Record> source, py::list& records) {
  for (const Record& record : source) {
    py::tuple pair = py::make_tuple(py::bytes(record.key), py::bytes(record.value));
    // A tuple of bytes cannot be part of a cycle, so the collector need not traverse it.
    PyObject_GC_UnTrack(pair.ptr());
    records.append(std::move(pair));
  }
}

py::object ConvertBound(const std::optional<std::string>& bound) {
  return bound ? py::object(py::bytes(*bound)) : py::none();
}

py::list ConvertIntervals(const std::vector<KeyInterval>& intervals) {
  py::list pairs;
  for (const KeyInterval& interval : intervals)
    pairs.append(py::make_tuple(py::bytes(interval.from), ConvertBound(interval.to)));
  return pairs;
}

}  // namespace

void RaiseOnError(const Status& status) {
  if (status.ok()) return;
  const py::object exception = MakeException(status);
  PyErr_SetObject(exception.get_type().ptr(), exception.ptr());
  throw py::error_already_set();
}

std::vector<Mutation> ConvertMutations(MutationTuples&& tuples) {
  std::vector<Mutation> mutations;
  mutations.reserve(tuples.size());
  for (auto& [kind, key, value] : tuples)
    mutations.push_back({kind, std::move(key), std::move(value)});
  return mutations;
}

std::size_t CountRecordBytes(const ScanResult& result) {
  std::size_t size_bytes = 0;
  for (const Record& record : result.records) size_bytes += record.key.size() + record.value.size();
  return size_bytes;
}

std::size_t EstimateConvertedBytes(const ScanResult& result) {
  constexpr std::size_t kRecordOverheadBytes = 150;  // A tuple, two bytes objects and a list slot.
  return CountRecordBytes(result) + result.records.size() * kRecordOverheadBytes;
}

bool ScanPage::AddBatch(ScanResult batch) {
  size_bytes += EstimateConvertedBytes(batch);
  batches.push_back(std::move(batch));
  return size_bytes <= kPageBytes;
}

py::list RecordBatch::TakeRecords() {
  constexpr std::size_t kMaxRecordCount = 256;
  const std::size_t count = std::min(kMaxRecordCount, result.records.size() - taken_count);
  py::list records;
  AppendRecords(std::span(result.records).subspan(taken_count, count), records);
  taken_count += count;
  return records;
}

py::object ConvertOutcome(RecordBatch batch) { return py::cast(std::move(batch)); }

py::object ConvertOutcome(const Status& status) {
  RaiseOnError(status);
  return py::none();
}

py::object ConvertOutcome(const std::vector<Status>& statuses) {
  py::list outcomes;
  for (const Status& status : statuses)
    outcomes.append(status.ok() ? py::none() : MakeException(status));
  return outcomes;
}

py::object ConvertOutcome(Result<std::string> value) {
  return py::bytes(GetValueOrRaise(std::move(value)));
}

py::object ConvertOutcome(Result<ScanResult> result) {
  py::list records;
  AppendRecords(GetValueOrRaise(std::move(result)).records, records);
  return records;
}

py::object ConvertOutcome(Result<QueryResult> result) {
  return py::cast(GetValueOrRaise(std::move(result)));
}

py::object ConvertOutcome(Result<Location> result) {
  const Location location = GetValueOrRaise(std::move(result));
  return py::make_tuple(py::bytes(location.low), ConvertBound(location.high), location.epoch,
                        location.group, location.replicas);
}

py::object ConvertOutcome(ChangeOutcome outcome) {
  RaiseOnError(outcome.page.Finish(std::move(outcome.end)));
  const ChangeBatch& batch = outcome.page.batch();
  py::list records;
  AppendRecords(batch.records, records);
  return py::make_tuple(ConvertIntervals(batch.erased), ConvertIntervals(batch.lost), records,
                        batch.cursor, outcome.page.is_complete());
}

py::object ConvertOutcome(const ScanEnd& end) {
  RaiseOnError(end.status);
  return py::cast(end.resume);
}

py::object ConvertOutcome(const ScanPage& page) {
  const py::object resume = ConvertOutcome(page.end);
  py::list records;
  for (const ScanResult& batch : page.batches) AppendRecords(batch.records, records);
  return py::make_tuple(records, resume);
}

}  // namespace rpstore
