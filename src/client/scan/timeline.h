#pragma once

#include <optional>
#include <string>

#include "protocol/client.pb.h"
#include "rpstore/types.h"
#include "runtime/runtime.h"

namespace rpstore::client {

// Divides the time of one scan among the members of ScanPhases. Each instant counts once, for the
// first call that attributes it.
class ScanTimeline {
 public:
  using Phase = ScanPhases::Time ScanPhases::*;

  struct RequestTimes {
    TimePoint send_time;
    std::optional<TimePoint> handshake_time;  // Of the request's connection.
    TimePoint reply_time;
  };

  explicit ScanTimeline(TimePoint start_time) : start_time_(start_time) {}

  void AttributeUntil(TimePoint time, Phase phase);
  // Attributes the time until `now` to the steps of an answered request. The time after the reply
  // is the wait for its term check.
  void AttributeReply(const RequestTimes& times, const wire::ScanReply& reply, TimePoint now);
  // Sets `elapsed` and `phases`. The time not yet attributed counts for `current_phase`.
  void FillStats(TimePoint now, Phase current_phase, ScanStats& stats) const;

 private:
  TimePoint start_time_;
  ScanPhases::Time attributed_time_{};  // Invariant: the sum of `phases_`.
  ScanPhases phases_;
};

// Updates stats.slowest_node with a request to `address` that took `duration`.
void RecordNodeTime(const std::string& address, Duration duration, ScanStats& stats);

// Returns one line with the phases, retries, hedges and slowest node of `stats`.
std::string DescribeScanTime(const ScanStats& stats);

}  // namespace rpstore::client
