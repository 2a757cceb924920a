#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "protocol/client.pb.h"
#include "runtime/runtime.h"

namespace rpstore {

// What the handshakes of one transport have shown of other machines' wall clocks. A node tells its
// callers the interval that its own clock and those of two hosts span. A client keeps its time
// within that interval, so that one wrong clock, its own or a node's, changes no first-send time.
class PeerClocks {
 public:
  explicit PeerClocks(const Runtime& runtime) : runtime_(runtime) {}

  wire::Welcome MakeWelcome() const;
  // `address` wrote `welcome` at most `max_age` ago.
  void RecordWelcome(const std::string& address, const wire::Welcome& welcome, Duration max_age);
  // Returns the local wall time, corrected by the last handshake. If the local clock is set back
  // later, the result is not.
  std::uint64_t GetCorrectedTimeUs() const;

 private:
  struct Sample {
    std::string host;
    std::uint64_t time_us = 0;
    TimePoint local_time;
  };

  std::uint64_t GetWallTimeUs() const;
  std::uint64_t ExtrapolateSample(const Sample& sample) const;

  const Runtime& runtime_;
  std::vector<Sample> samples_;  // Of the last two hosts, oldest first.
  std::optional<Sample> corrected_sample_;
  std::uint64_t offset_us_ = 0;  // Modulo 2^64.
};

}  // namespace rpstore
