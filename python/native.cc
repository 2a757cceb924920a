// The extension module rpstore._native: the C++ client, with the GIL released during every call.

#include <pybind11/chrono.h>
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include "call_queue.h"
#include "client/changes/change_window.h"
#include "client/client_memory_control.h"
#include "client_handle.h"
#include "conversions.h"
#include "gil.h"
#include "query_bindings.h"
#include "rpstore/client.h"

namespace rpstore {
namespace {

namespace py = pybind11;

template <auto Method, typename... Arguments>
py::object RunWrite(ClientHandle& handle, Arguments... arguments) {
  return ConvertOutcome(handle.AwaitCall<Status>(
      [&](Client& client, const std::stop_token&, auto done) {
        (client.*Method)(std::move(arguments)..., std::move(done));
      },
      /*is_write=*/true));
}

py::object WriteBatch(ClientHandle& handle, MutationTuples tuples) {
  return ConvertOutcome(handle.AwaitCall<std::vector<Status>>(
      [&](Client& client, const std::stop_token&, auto done) {
        client.WriteAsync(ConvertMutations(std::move(tuples)), std::move(done));
      },
      /*is_write=*/true));
}

py::object FetchValue(ClientHandle& handle, std::string key) {
  return ConvertOutcome(handle.AwaitCall<Result<std::string>>(
      [&](Client& client, const std::stop_token& stop_token, auto done) {
        ClientMemoryControl::GetAsync(client, std::move(key), stop_token, std::move(done));
      }));
}

py::object LocateKey(ClientHandle& handle, std::string key) {
  return ConvertOutcome(
      handle.AwaitCall<Result<Location>>([&](Client& client, const std::stop_token&, auto done) {
        client.LocateAsync(std::move(key), std::move(done));
      }));
}

py::object RunScan(ClientHandle& handle, ScanOptions options) {
  return ConvertOutcome(handle.AwaitCall<Result<ScanResult>>(
      [&](Client& client, std::stop_token stop_token, auto done) {
        options.stop_token = std::move(stop_token);
        client.ScanAsync(std::move(options), std::move(done));
      }));
}

py::object RunQuery(ClientHandle& handle, QueryOptions options) {
  return ConvertOutcome(handle.AwaitCall<Result<QueryResult>>(
      [&](Client& client, std::stop_token stop_token, auto done) {
        options.scan.stop_token = std::move(stop_token);
        client.QueryAsync(std::move(options), std::move(done));
      }));
}

py::object FetchScanPage(ClientHandle& handle, ScanOptions options) {
  const auto page = std::make_shared<ScanPage>();
  page->end = handle.AwaitCall<ScanEnd>([&](Client& client, std::stop_token stop_token, auto done) {
    options.stop_token = std::move(stop_token);
    client.ScanStreamAsync(
        std::move(options), [page](ScanResult batch) { return page->AddBatch(std::move(batch)); },
        std::move(done));
  });
  return ConvertOutcome(*page);
}

py::object FetchChangePage(ClientHandle& handle, ChangeOptions options) {
  const auto outcome = std::make_shared<ChangeOutcome>();
  outcome->end =
      handle.AwaitCall<ChangeEnd>([&](Client& client, std::stop_token stop_token, auto done) {
        options.stop_token = std::move(stop_token);
        client.ReadChangesAsync(
            std::move(options),
            [outcome](ChangeBatch batch) { return outcome->page.AddBatch(std::move(batch)); },
            std::move(done));
      });
  return ConvertOutcome(std::move(*outcome));
}

std::unique_ptr<ClientHandle> OpenClient(std::vector<std::string> seeds,
                                         std::chrono::milliseconds timeout,
                                         const std::string& tls_directory, std::string cluster_id) {
  auto io_thread = GetValueOrRaise(IoThread::Start({.tls_directory = tls_directory}));
  auto client = Client::Open(
      {.seeds = std::move(seeds), .timeout = timeout, .cluster_id = std::move(cluster_id)},
      std::move(io_thread));
  return std::make_unique<ClientHandle>(GetValueOrRaise(std::move(client)));
}

py::dict GetStats(const ClientHandle& handle) {
  using py::literals::operator""_a;
  const ClientStats stats = RunWithoutGil([client = handle.GetClient()]() mutable {
    return std::exchange(client, nullptr)->GetStats();
  });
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
  return {.routes = RouteSelection{std::move(routes), ToTimestamp(since), ToTimestamp(until)}};
}

// Compatibility with 0.7.0: its package set `require_time` for every selection of routes. Returns
// whether the cursor is of that kind.
bool AdoptTimeFilterOfCursor(ChangeOptions& options) {
  if (!options.routes || options.require_time) return false;
  options.require_time = true;
  options.require_time = client::IsCursorOfSelection(options);
  return options.require_time;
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
      .def_readwrite("require_time", &ScanOptions::require_time)
      .def_readwrite("limit", &ScanOptions::limit)
      .def_readwrite("reverse", &ScanOptions::reverse);
  py::class_<ChangeOptions>(module, "ChangeOptions")
      .def(py::init([](const ScanOptions& scan, std::uint32_t shard_index,
                       std::uint32_t shard_count, std::string cursor) {
        return ChangeOptions::ForScan(scan, {shard_index, shard_count}, std::move(cursor));
      }))
      .def("adopt_time_filter_of_cursor", &AdoptTimeFilterOfCursor);
  using std::string;
  py::class_<ClientHandle>(module, "Client")
      .def(py::init(&OpenClient))
      .def("insert", &RunWrite<&Client::InsertAsync, string, string>)
      .def("put", &RunWrite<&Client::PutAsync, string, string>)
      .def("erase", &RunWrite<&Client::EraseAsync, string>)
      .def("erase_range", &RunWrite<&Client::EraseRangeAsync, string, std::optional<string>>)
      .def("write", &WriteBatch)
      .def("scan", &RunScan)
      .def("query", &RunQuery)
      .def("scan_page", &FetchScanPage)
      .def("read_changes", &FetchChangePage)
      .def("get_stats", &GetStats)
      .def("get", &FetchValue)
      .def("locate", &LocateKey);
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
  rpstore::BindQueryTypes(module);
  rpstore::BindCallQueue(module);
  rpstore::BindKeyCodec(module);
}
