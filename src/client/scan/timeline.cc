#include "client/scan/timeline.h"

#include <fmt/format.h>

#include <algorithm>

namespace rpstore::client {
namespace {

using std::chrono::microseconds;

double ToMilliseconds(microseconds time) {
  return std::chrono::duration<double, std::milli>(time).count();
}

}  // namespace

void ScanTimeline::AttributeUntil(TimePoint time, Phase phase) {
  const auto elapsed = std::chrono::floor<microseconds>(time - start_time_);
  if (elapsed <= attributed_time_) return;
  phases_.*phase += elapsed - attributed_time_;
  attributed_time_ = elapsed;
}

void ScanTimeline::AttributeReply(const RequestTimes& times, const wire::ScanReply& reply,
                                  TimePoint now) {
  const microseconds queue_time(reply.queue_time_us());
  const microseconds barrier_time(reply.barrier_time_us());
  const microseconds read_time(reply.read_time_us());
  TimePoint time = times.send_time;
  if (times.handshake_time > times.send_time) {
    // The node's first frame leaves after the request's wait in its queue, at the latest with the
    // reply.
    time = std::max(
        time,
        std::min(*times.handshake_time, times.reply_time - barrier_time - read_time) - queue_time);
    AttributeUntil(time, &ScanPhases::connection);
  }
  const auto attribute_step = [&](Duration duration, Phase phase) {
    time = std::min(time + duration, times.reply_time);
    AttributeUntil(time, phase);
  };
  attribute_step(queue_time, &ScanPhases::server_queue);
  attribute_step(barrier_time, &ScanPhases::barrier);
  attribute_step(read_time, &ScanPhases::disk);
  const bool is_lookup = reply.has_redirect() || reply.header().forwards() > 0;
  AttributeUntil(times.reply_time, is_lookup ? &ScanPhases::lookup : &ScanPhases::transfer);
  AttributeUntil(now, &ScanPhases::barrier);
}

void ScanTimeline::FillStats(TimePoint now, Phase current_phase, ScanStats& stats) const {
  ScanTimeline completed = *this;
  completed.AttributeUntil(now, current_phase);
  stats.elapsed = completed.attributed_time_;
  stats.phases = completed.phases_;
}

void RecordNodeTime(const std::string& address, Duration duration, ScanStats& stats) {
  const auto time = std::chrono::floor<microseconds>(duration);
  if (time <= stats.slowest_node_time) return;
  stats.slowest_node = address;
  stats.slowest_node_time = time;
}

std::string DescribeScanTime(const ScanStats& stats) {
  std::string text = fmt::format("{:.1f} ms:", ToMilliseconds(stats.elapsed));
  for (const auto& [name, time] : stats.phases.ListByName()) {
    if (time.count() > 0) text += fmt::format(" {}={:.1f}", name, ToMilliseconds(time));
  }
  text += fmt::format("; requests={} retries={} hedges={}", stats.requests, stats.retries,
                      stats.hedges);
  if (stats.slowest_node.empty()) return text;
  return fmt::format("{}; slowest node {} ({:.1f} ms)", text, stats.slowest_node,
                     ToMilliseconds(stats.slowest_node_time));
}

}  // namespace rpstore::client
