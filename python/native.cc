// The extension module rpstore._native: the C++ client, with the GIL released during every call.

#include <pybind11/chrono.h>
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include "call_queue.h"
#include "conversions.h"
#include "gil.h"
#include "query_bindings.h"
#include "rpstore/client.h"
#include "runtime/tls/openssl_guard.h"

namespace rpstore {
namespace {

namespace py = pybind11;

template <typename Outcome, typename... Args>
auto BindCall(Outcome (Client::*method)(Args...)) {
  return [method](Client& client, Args... args) {
    return ConvertOutcome(RunWithoutGil([&] { return (client.*method)(std::move(args)...); }));
  };
}

py::object FetchScanPage(Client& client, const ScanOptions& options) {
  ScanPage page;
  page.end = RunWithoutGil([&] {
    return client.ScanStream(options,
                             [&](ScanResult batch) { return page.AddBatch(std::move(batch)); });
  });
  return ConvertOutcome(page);
}

py::object FetchChangePage(Client& client, const ChangeOptions& options) {
  ChangeOutcome outcome;
  outcome.end = RunWithoutGil([&] {
    return client.ReadChanges(
        options, [&](ChangeBatch batch) { return outcome.page.AddBatch(std::move(batch)); });
  });
  return ConvertOutcome(std::move(outcome));
}

py::object WriteBatch(Client& client, MutationTuples tuples) {
  std::vector<Mutation> mutations = ConvertMutations(std::move(tuples));
  return ConvertOutcome(RunWithoutGil([&] { return client.Write(std::move(mutations)); }));
}

struct GilReleasingDeleter {
  void operator()(Client* client) const {
    RunWithoutGil([client] { delete client; });
  }
};
using ClientHandle = std::unique_ptr<Client, GilReleasingDeleter>;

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
                  "refused_hedges"_a = stats.refused_hedges, "forwards"_a = stats.forwards,
                  "broadcasts"_a = stats.broadcasts, "iams"_a = stats.iams,
                  "wire_bytes"_a = stats.wire_bytes, "image_entries"_a = stats.image_entries,
                  "connections"_a = stats.connections);
}

using OptionalMicroseconds = std::optional<std::int64_t>;  // Since 1970.

std::optional<Timestamp> ToTimestamp(OptionalMicroseconds time_us) {
  if (!time_us) return std::nullopt;
  return Timestamp(std::chrono::microseconds(*time_us));
}

template <typename Routes>
ScanOptions MakeRouteOptions(Routes routes, OptionalMicroseconds since,
                             OptionalMicroseconds until) {
  return {.require_time = true,
          .routes = RouteSelection{std::move(routes), ToTimestamp(since), ToTimestamp(until)}};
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
      .def_static("for_routes", &MakeRouteOptions<std::vector<std::string>>)
      .def_static(
          "for_route_interval",
          [](std::string from, std::optional<std::string> to, OptionalMicroseconds since,
             OptionalMicroseconds until) {
            return MakeRouteOptions(RouteInterval{std::move(from), std::move(to)}, since, until);
          })
      .def_readwrite("where", &ScanOptions::where)
      .def_readwrite("limit", &ScanOptions::limit)
      .def_readwrite("reverse", &ScanOptions::reverse);
  py::class_<ChangeOptions>(module, "ChangeOptions")
      .def(py::init([](const ScanOptions& scan, std::uint32_t shard_index,
                       std::uint32_t shard_count, std::string cursor) {
        return ChangeOptions::ForScan(scan, {shard_index, shard_count}, std::move(cursor));
      }));
  py::class_<Client, ClientHandle>(module, "Client")
      .def(py::init(&OpenClient))
      .def("insert", BindCall(&Client::Insert))
      .def("put", BindCall(&Client::Put))
      .def("erase", BindCall(&Client::Erase))
      .def("erase_range", BindCall(&Client::EraseRange))
      .def("write", &WriteBatch)
      .def("scan", BindCall(&Client::Scan))
      .def("query", BindCall(&Client::Query))
      .def("scan_page", &FetchScanPage)
      .def("read_changes", &FetchChangePage)
      .def("get_stats", &GetStats)
      .def("get", BindCall(&Client::Get))
      .def("locate", BindCall(&Client::Locate));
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
  // The module `ssl` may have used OpenSSL already, and daemon threads leave their clients open.
  rpstore::StopOpenSslAtExit();
  rpstore::BindClient(module);
  rpstore::BindQueryTypes(module);
  rpstore::BindCallQueue(module);
  rpstore::BindKeyCodec(module);
}
