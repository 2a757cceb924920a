#include "simulation/fleet_model/fleet_report.h"

#include <absl/algorithm/container.h>

#include "protocol/frame.h"

namespace rpstore::fleet_model {
namespace {

constexpr std::array kClientCounters = {&ClientStats::messages, &ClientStats::retries,
                                        &ClientStats::hedges, &ClientStats::forwards};
constexpr std::uint64_t kKilobyte = 1000;

}  // namespace

FleetReport::FleetReport(SimCluster& cluster, std::vector<SimClient*> clients)
    : cluster_(cluster), clients_(std::move(clients)), latest_(ReadCounters()) {
  ResetSummary();
}

FleetReport::Counters FleetReport::ReadCounters() const {
  const SimulatedWorld& world = cluster_.world();
  Counters counters{.time = world.Now(),
                    .leader_change_count = world.GetProbeCount("group.leader_elected"),
                    .transfer_count = world.GetProbeCount("lifecycle.leader_transfer"),
                    .handoff_count = world.GetProbeCount("handoff.commit_proposed"),
                    .relayed_request_count = world.GetProbeCount("client.write_relayed"),
                    .relayed_batch_count = world.GetProbeCount("relay.batch_sent")};
  for (std::size_t index = 0; index < cluster_.node_count(); ++index) {
    SimulatedMachine& machine = cluster_.machine(index);
    counters.servers.push_back(
        {index, machine.cpu().busy_time(), machine.network_interface().counters()});
  }
  for (const SimClient* client : clients_) {
    const ClientStats stats = client->core().GetStats();
    for (const auto field : kClientCounters) counters.clients.*field += stats.*field;
  }
  return counters;
}

FleetReport::Counters FleetReport::ComputeIncrease(const Counters& earlier) const {
  Counters increase = latest_;
  for (const auto field : kClientCounters) increase.clients.*field -= earlier.clients.*field;
  increase.leader_change_count -= earlier.leader_change_count;
  increase.transfer_count -= earlier.transfer_count;
  increase.handoff_count -= earlier.handoff_count;
  increase.relayed_request_count -= earlier.relayed_request_count;
  increase.relayed_batch_count -= earlier.relayed_batch_count;
  for (ServerCounters& server : increase.servers) {
    const ServerCounters& before = earlier.servers[server.index];
    server.busy_time -= before.busy_time;
    server.traffic.packet_count -= before.traffic.packet_count;
    server.traffic.sent_bytes -= before.traffic.sent_bytes;
    server.traffic.received_bytes -= before.traffic.received_bytes;
    server.traffic.accepted_connection_count -= before.traffic.accepted_connection_count;
  }
  absl::c_stable_sort(increase.servers, [](const auto& left, const auto& right) {
    return left.busy_time > right.busy_time;
  });
  return increase;
}

void FleetReport::ResetSummary() {
  summary_start_ = latest_;
  summary_start_probes_ = cluster_.world().probe_counts();
  summary_ = {};
  messages_.clear();
}

void FleetReport::StartCountingMessages() {
  cluster_.world().network().SetFrameFilter(
      [this](const SimulatedMachine& from, const SimulatedMachine& to, const Slice& frame) {
        const bool is_internal = std::max(from.index(), to.index()) < cluster_.node_count();
        const MessageKind kind(DecodeFrame(frame)->header.type, is_internal);
        messages_[kind].AddFrame(frame.size());
        for (const std::size_t index : {from.index(), to.index()}) {
          if (index < cluster_.node_count()) server_messages_[index][kind].AddFrame(frame.size());
        }
        return FrameFault{};
      });
}

void FleetReport::PrintHeader() {
  fmt::print(
      "    |          inserts          |   bulk records  |          scans          |"
      "         client messages         |  changes of   |   busy %   | max queue\n"
      "  s |     ok failed   p50   p99 |      ok  failed |   ok failed   p50   p99 |"
      "   sent retries forwards relayed | leader  owner | median max |        ms\n");
}

void FleetReport::PrintSecond(int second_index, const RequestStatistics& second) {
  summary_.Merge(second);
  const Counters increase = ComputeIncrease(std::exchange(latest_, ReadCounters()));
  const auto get_busy_percent = [&](std::size_t rank) {
    return increase.servers[rank].busy_time / std::chrono::milliseconds(10);
  };
  const auto get_backlog = [this](const ServerCounters& server) {
    return cluster_.machine(server.index).cpu().backlog() / std::chrono::milliseconds(1);
  };
  const ServerCounters& most_delayed = *std::ranges::max_element(increase.servers, {}, get_backlog);
  const workload::LatencyHistogram scans = second.PoolScans();
  fmt::print(
      "{:3} | {:6} {:6} {:5.0f} {:5.0f} | {:7} {:7} | {:4} {:6} {:5.0f} {:5.0f} | {:6} {:7} {:8}"
      " {:7} | {:6} {:6} | {:6} {:3} | {:5} node{}\n",
      second_index, second.inserts.count, second.inserts.errors, second.inserts.GetQuantileMs(0.5),
      second.inserts.GetQuantileMs(0.99), second.stored_bulk_records, second.failed_bulk_records,
      scans.count, scans.errors, scans.GetQuantileMs(0.5), scans.GetQuantileMs(0.99),
      increase.clients.messages, increase.clients.retries, increase.clients.forwards,
      increase.relayed_request_count, increase.leader_change_count, increase.handoff_count,
      get_busy_percent(cluster_.node_count() / 2), get_busy_percent(0), get_backlog(most_delayed),
      most_delayed.index);
  if (!server_messages_.empty()) {
    PrintServerMessages(most_delayed.index);
    if (increase.servers[0].index != most_delayed.index)
      PrintServerMessages(increase.servers[0].index);
    server_messages_.clear();
  }
  std::ignore = std::fflush(stdout);
}

void FleetReport::PrintServerMessages(std::size_t index) {
  fmt::print("      node{}:", index);
  for (const auto& [kind, counters] : server_messages_[index]) {
    fmt::print(" {}{}={}/{}", kind.second ? 's' : 'c', ToInteger(kind.first), counters.frame_count,
               counters.size_bytes / kKilobyte);
  }
  fmt::print("\n");
}

void FleetReport::PrintRequests() const {
  const auto print_class = [](std::string_view name, const workload::LatencyHistogram& latency) {
    if (latency.count + latency.errors == 0) return;
    fmt::print("{:18} {:9} {:8} {:7.1f} {:7.1f} {:7.1f}\n", name, latency.count, latency.errors,
               latency.GetQuantileMs(0.5), latency.GetQuantileMs(0.99), latency.max_ms);
  };
  const std::int64_t seconds = (latest_.time - summary_start_.time) / std::chrono::seconds(1);
  fmt::print("\n{:18}        ok   failed  p50 ms  p99 ms  max ms\n",
             fmt::format("last {} s", seconds));
  print_class("inserts", summary_.inserts);
  for (std::size_t index = 0; index < summary_.scans.size(); ++index) {
    print_class(fmt::format("scans up to {}", RequestStatistics::kMaxScanClassRecords[index]),
                summary_.scans[index]);
  }
  for (std::size_t index = 0; index < summary_.scans.size(); ++index) {
    const workload::ScanBreakdown& breakdown = summary_.scan_breakdowns[index];
    if (breakdown.bands.empty()) continue;
    fmt::print("scans up to {}: {}their slowest 2%: {}",
               RequestStatistics::kMaxScanClassRecords[index],
               workload::FormatScanMeans(breakdown.SumSlowest(1)),
               workload::FormatScanMeans(breakdown.SumSlowest(0.02)));
  }
  if (summary_.stored_bulk_records + summary_.failed_bulk_records > 0) {
    fmt::print("{:18} {:9} {:8}, {} stored per second\n", "bulk records",
               summary_.stored_bulk_records, summary_.failed_bulk_records,
               summary_.stored_bulk_records / seconds);
  }
  const Counters increase = ComputeIncrease(summary_start_);
  fmt::print("{} client messages, {} retries, {} hedges, {} forwards, {} scans with a forward\n",
             increase.clients.messages, increase.clients.retries, increase.clients.hedges,
             increase.clients.forwards, summary_.forwarded_scan_count);
  fmt::print("{} handoffs, {} leader changes, {} leadership transfers\n", increase.handoff_count,
             increase.leader_change_count, increase.transfer_count);
  std::uint64_t connection_count = 0;
  for (const ServerCounters& server : increase.servers) {
    connection_count += server.traffic.accepted_connection_count;
  }
  fmt::print("{} accepted connections, {} relayed requests in {} batches\n", connection_count,
             increase.relayed_request_count, increase.relayed_batch_count);
  for (const auto& [kind, sample] : summary_.errors) {
    fmt::print("{} x {} {}, such as: {}\n", sample.count, kind.first,
               GetStatusCodeName(kind.second), sample.message);
  }
}

void FleetReport::PrintServers(std::size_t count) const {
  const Duration elapsed = latest_.time - summary_start_.time;
  const std::int64_t seconds = elapsed / std::chrono::seconds(1);
  const std::vector<ServerCounters> servers = ComputeIncrease(summary_start_).servers;
  fmt::print("\nrank server  busy % packets/s sent kB/s received kB/s\n");
  for (std::size_t rank = 0; rank < servers.size(); ++rank) {
    if (rank >= count && rank != servers.size() / 2) continue;
    const auto& [index, busy_time, traffic] = servers[rank];
    fmt::print("{:4} node{:<3} {:6} {:9} {:9} {:13}\n", rank + 1, index, 100 * busy_time / elapsed,
               traffic.packet_count / seconds, traffic.sent_bytes / kKilobyte / seconds,
               traffic.received_bytes / kKilobyte / seconds);
  }
}

void FleetReport::PrintProbes() const {
  SimulatedWorld::ProbeCounts counts = cluster_.world().probe_counts();
  for (const auto& [name, count] : summary_start_probes_) counts[name] -= count;
  fmt::print("\n");
  for (const auto& [name, count] : counts) {
    if (count > 0) fmt::print("{:10} {}\n", count, name);
  }
}

void FleetReport::PrintMessages() const {
  fmt::print("\nMessageType ends              frames         kB\n");
  for (const auto& [kind, counters] : messages_) {
    fmt::print("{:11} {:13} {:10} {:10}\n", ToInteger(kind.first),
               kind.second ? "server-server" : "client-server", counters.frame_count,
               counters.size_bytes / kKilobyte);
  }
}

}  // namespace rpstore::fleet_model
