#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/corruption_metrics.h"
#include "protocol/transport.h"
#include "runtime/runtime.h"

namespace rpstore {

// A checked file that holds one message and is rewritten on a worker thread. Writes never overlap:
// those requested during a write are coalesced into one of the latest message.
class StateFile {
 public:
  StateFile(Runtime& runtime, Metrics& metrics, std::string path, std::uint32_t format_version)
      : runtime_(runtime),
        corruptions_(metrics),
        path_(std::move(path)),
        format_version_(format_version) {}

  // Blocks. Creates a missing file, and reports a damaged one. Both leave `message` empty.
  Status Read(MessageBody& message) const;
  // `done` runs when `message`, or a later one, is durable.
  void Write(const MessageBody& message, Callback<Status> done);

 private:
  void StartNextWrite();

  Runtime& runtime_;
  const CorruptionMetrics corruptions_;
  const std::string path_;
  const std::uint32_t format_version_;
  bool writing_ = false;
  std::optional<std::string> next_payload_;
  std::vector<Callback<Status>> next_callbacks_;
  CallbackGuard guard_;
};

}  // namespace rpstore
