// The extension module rpstore._native: the C++ client, with the GIL released during every call.

#include <pybind11/chrono.h>
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>
#include <unistd.h>

#include "client/bounded_scan.h"

namespace rpstore {
namespace {

namespace py = pybind11;

py::object MakeException(const Status& status) {
  return py::module_::import("rpstore.errors")
      .attr("create_error")(GetStatusCodeName(status.code()), py::bytes(status.message()));
}

void RaiseOnError(const Status& status) {
  if (status.ok()) return;
  const py::object exception = MakeException(status);
  PyErr_SetObject(exception.get_type().ptr(), exception.ptr());
  throw py::error_already_set();
}

template <typename T>
T GetValueOrRaise(Result<T> result) {
  if (!result) RaiseOnError(result.error());
  return std::move(*result);
}

template <typename Function>
auto RunWithoutGil(Function function) {
  const py::gil_scoped_release release;
  return function();
}

template <typename... Args>
auto BindWrite(Status (Client::*method)(Args...)) {
  return [method](Client& client, Args... args) {
    RaiseOnError(RunWithoutGil([&] { return (client.*method)(std::move(args)...); }));
  };
}

py::object ConvertOptionalBytes(const std::optional<std::string>& bytes) {
  return bytes ? py::object(py::bytes(*bytes)) : py::none();
}

void AppendRecords(const ScanResult& result, py::list& records) {
  for (const Record& record : result.records) {
    py::tuple pair = py::make_tuple(py::bytes(record.key), py::bytes(record.value));
    // A tuple of bytes cannot be part of a cycle, so the collector need not traverse it.
    PyObject_GC_UnTrack(pair.ptr());
    records.append(std::move(pair));
  }
}

py::list ScanAll(Client& client, const ScanOptions& options) {
  py::list records;
  AppendRecords(GetValueOrRaise(RunWithoutGil([&] { return client.Scan(options); })), records);
  return records;
}

// Returns the first records of the scan, and the options that scan the rest or None.
py::tuple ScanPage(Client& client, const ScanOptions& options) {
  constexpr std::size_t kPageBytes = std::size_t{16} << 20;
  const BoundedScan page = RunWithoutGil([&] { return ScanUpTo(client, options, kPageBytes); });
  RaiseOnError(page.end.status);
  py::list records;
  for (const ScanResult& batch : page.batches) AppendRecords(batch, records);
  return py::make_tuple(records, page.end.resume);
}

py::list WriteBatch(Client& client,
                    std::vector<std::tuple<Mutation::Kind, std::string, std::string>>&& items) {
  std::vector<Mutation> mutations;
  mutations.reserve(items.size());
  for (auto& [kind, key, value] : items)
    mutations.push_back({kind, std::move(key), std::move(value)});
  py::list outcomes;
  for (const Status& status : RunWithoutGil([&] { return client.Write(std::move(mutations)); })) {
    outcomes.append(status.ok() ? py::none() : MakeException(status));
  }
  return outcomes;
}

// The I/O thread does not exist in the child of a fork(), where destruction would wait for it.
struct ForkSafeDeleter {
  void operator()(Client* client) const {
    if (getpid() == process_id) delete client;
  }
  pid_t process_id = getpid();
};
using ClientHandle = std::unique_ptr<Client, ForkSafeDeleter>;

ClientHandle OpenClient(std::vector<std::string> seeds, std::chrono::milliseconds timeout,
                        const std::string& tls_directory, std::string cluster_id) {
  auto io_thread = GetValueOrRaise(IoThread::Start({.tls_directory = tls_directory}));
  auto client = Client::Open(
      {.seeds = std::move(seeds), .timeout = timeout, .cluster_id = std::move(cluster_id)},
      std::move(io_thread));
  return ClientHandle(GetValueOrRaise(std::move(client)).release());
}

py::dict GetStats(Client& client) {
  using py::literals::operator""_a;
  const ClientStats stats = RunWithoutGil([&] { return client.GetStats(); });
  return py::dict("operations"_a = stats.operations, "messages"_a = stats.messages,
                  "retries"_a = stats.retries, "hedges"_a = stats.hedges,
                  "forwards"_a = stats.forwards, "broadcasts"_a = stats.broadcasts,
                  "iams"_a = stats.iams, "wire_bytes"_a = stats.wire_bytes,
                  "image_entries"_a = stats.image_entries, "connections"_a = stats.connections);
}

void BindClient(py::module_& module) {
  py::enum_<Mutation::Kind>(module, "MutationKind")
      .value("INSERT", Mutation::Kind::kInsert)
      .value("PUT", Mutation::Kind::kPut)
      .value("ERASE", Mutation::Kind::kErase);
  py::class_<ScanOptions>(module, "ScanOptions")
      .def(py::init<std::string, std::optional<std::string>>())
      .def_static("for_prefix",
                  [](const std::string& prefix) { return ScanOptions::ForPrefix(prefix); })
      .def_readwrite("limit", &ScanOptions::limit)
      .def_readwrite("reverse", &ScanOptions::reverse);
  py::class_<Client, ClientHandle>(module, "Client")
      .def(py::init(&OpenClient))
      .def("insert", BindWrite(&Client::Insert))
      .def("put", BindWrite(&Client::Put))
      .def("erase", BindWrite(&Client::Erase))
      .def("erase_range", BindWrite(&Client::EraseRange))
      .def("write", &WriteBatch)
      .def("scan", &ScanAll)
      .def("scan_page", &ScanPage)
      .def("get_stats", &GetStats)
      .def("get",
           [](Client& client, const std::string& key) {
             return py::bytes(GetValueOrRaise(RunWithoutGil([&] { return client.Get(key); })));
           })
      .def("locate", [](Client& client, const std::string& key) {
        const Location location =
            GetValueOrRaise(RunWithoutGil([&] { return client.Locate(key); }));
        return py::make_tuple(py::bytes(location.low), ConvertOptionalBytes(location.high),
                              location.epoch, location.group, location.replicas);
      });
}

void BindKeyCodec(py::module_& module) {
  module.def(
      "encode_key", [](const std::string& route, std::int64_t time_us, const std::string& id) {
        return py::bytes(
            GetValueOrRaise(EncodeKey(route, Timestamp(std::chrono::microseconds(time_us)), id)));
      });
  module.def("compute_default_id",
             [](const std::string& value) { return ComputeDefaultId(value); });
  module.def("decode_key", [](const std::string& key) -> py::object {
    const std::optional<DecodedKey> decoded = DecodeKey(key);
    if (!decoded) return py::none();
    return py::make_tuple(decoded->route, decoded->time.time_since_epoch().count(), decoded->id);
  });
}

}  // namespace
}  // namespace rpstore

PYBIND11_MODULE(_native, module) {
  rpstore::BindClient(module);
  rpstore::BindKeyCodec(module);
}
