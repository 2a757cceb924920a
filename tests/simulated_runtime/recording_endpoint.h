#pragma once

#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/error.h"
#include "runtime/runtime.h"

namespace rpstore {

// One end of a connection, on any runtime, that records what arrives.
struct RecordingEndpoint {
  void Connect(Runtime& runtime, const std::string& address) {
    Attach(runtime.network().Connect(address));
  }

  // Each accepted connection replaces the previous one.
  void Listen(Runtime& runtime, const std::string& address) {
    const auto on_accept = [this](std::unique_ptr<Connection> next) { Attach(std::move(next)); };
    RP_CHECK(runtime.network().Listen(address, on_accept).ok());
  }

  void Attach(std::unique_ptr<Connection> next) {
    connection = std::move(next);
    connection->Start([this](Slice frame) { frames.emplace_back(frame.view()); },
                      [this](Status status) { close_status = std::move(status); });
  }

  void Send(std::string_view frame) const { connection->Send(frame, {}); }
  bool IsClosed() const { return close_status.has_value(); }

  std::unique_ptr<Connection> connection;
  std::vector<std::string> frames;
  std::optional<Status> close_status;
};

}  // namespace rpstore
