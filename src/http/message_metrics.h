#pragma once

#include <string>

#include "base/metrics.h"
#include "protocol/message_counts.h"

namespace rpstore {

// Exports the frames of one direction as the counter `name`, with the labels "peer" and "type".
class MessageMetrics {
 public:
  MessageMetrics(Metrics& metrics, std::string name, std::string help)
      : metrics_(metrics), name_(std::move(name)), help_(std::move(help)) {}

  // Adds the frames that `counts` has gained since the last call.
  void ExportCounts(const MessageCounts& counts);

 private:
  Metrics& metrics_;
  const std::string name_;
  const std::string help_;
  MessageCounts exported_counts_;
};

}  // namespace rpstore
