#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "node_context/invocation.h"

namespace rpstore::admin {

enum class SaveRequirement : std::uint8_t {
  kAlways,
  kUnlessDiskFull,
  kAlwaysAwaitingAllHosts,  // Like kAlways, but also waits for the minority, until its timeout.
};

// What a majority of the hosts has answered.
struct ExchangeResult {
  // The lower and the upper median of the hosts' clocks. One wrong clock cannot make the first too
  // late or the second too early.
  WallTime earlier_time;
  WallTime later_time;
  std::uint64_t logged_retention_version = 0;      // The highest in their replicas.
  std::vector<std::string> unconfirmed_addresses;  // Of the other hosts.
};

// Sends `entries`, which may be empty, to every node, and merges the nodes' entries into this
// node's. Fails with kUnavailable unless every event loop of a majority of the hosts has adopted
// and saved them. Uses `invocation->step_timer`.
void ExchangeSettings(const InvocationPointer& invocation, const SettingEntries& entries,
                      SaveRequirement requirement, Callback<Result<ExchangeResult>> done);

// Sends this node's entry of the setting `name` to `peer`. After an ok status, `peer` has that
// entry or a later one.
void SendSetting(const NodeContext& context, const Peer& peer, const std::string& name,
                 Callback<Status> done);

void RegisterSettingExchangeHandler(const NodeContext& context);

}  // namespace rpstore::admin
