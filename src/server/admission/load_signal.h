#pragma once

#include "protocol/client.pb.h"
#include "runtime/runtime.h"

namespace rpstore {

inline void SetLoadSignal(const LoadSignal& load, wire::ReplyHeader& header) {
  header.set_queue_delay_us(
      static_cast<std::uint32_t>(load.queue_delay / std::chrono::microseconds(1)));
  header.set_busy_percent(load.GetBusyPercent());
}

}  // namespace rpstore
