#pragma once

#include <nlohmann/json.hpp>

#include <functional>
#include <memory>

#include "node_context/node_context.h"

namespace rpstore {
class Controller;
}  // namespace rpstore

namespace rpstore::admin {

// One operator command in progress. Its callbacks share ownership of it. docs/reference/status.md
// describes the arguments and results.
struct Invocation {
  // Runs `task` after `delay`, unless the node is destroyed first.
  void ScheduleStep(Duration delay, Task task) const {
    step_timer = context.runtime.Schedule(delay, std::move(task));
  }

  // Returns whether the caller has given up: `deadline` has passed, or it has disconnected.
  bool IsAbandoned() const {
    return context.runtime.Now() >= deadline || !context.transport.IsCallerConnected(reply_token);
  }

  // Call directly before each change to the cluster, and reply with the status unless it is ok.
  // After `deadline` the caller may have given up and issued a later command. The error is then
  // kUnavailable, or kOutcomeUnknown if an earlier call permitted a change. A disconnection stops
  // only a command that has changed nothing yet.
  Status BeginMutation() {
    // The caller may have lost power during the pause, which closes no connection.
    if (!has_mutated && !IsAbandoned() && was_paused()) {
      return {StatusCode::kUnavailable,
              "the node was paused during the command; nothing was changed, so repeat it"};
    }
    if (has_mutated ? context.runtime.Now() < deadline : !IsAbandoned()) {
      has_mutated = true;
      return Status::Ok();
    }
    if (!has_mutated)
      return {StatusCode::kUnavailable, "the command timed out; nothing was changed"};
    return {StatusCode::kOutcomeUnknown, "the command timed out after a part of its changes"};
  }

  const NodeContext& context;
  Controller& controller;
  std::unique_ptr<Timer>& step_timer;   // Owned by the service.
  nlohmann::json arguments;             // An object.
  TimePoint deadline;                   // For the reply. Counts from the kernel's receipt.
  Callback<Result<std::string>> reply;  // Called exactly once, with JSON text.
  ReplyToken reply_token;
  // The caller's wall time when it sent the command. Not set for a client of 0.6.0.
  std::optional<WallTime> caller_time;
  TimePoint arrival_time;  // The earliest possible one.
  Caller caller;
  std::function<bool()> was_paused;  // For several seconds, since `arrival_time`.
  bool has_mutated = false;
};
using InvocationPointer = std::shared_ptr<Invocation>;

// Text from other nodes, such as a zone name, need not be valid UTF-8.
inline std::string FormatJson(const nlohmann::json& value) {
  return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace rpstore::admin
