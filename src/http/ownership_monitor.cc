#include "http/ownership_monitor.h"

#include <absl/algorithm/container.h>
#include <nlohmann/json.hpp>

#include "protocol/client.pb.h"
#include "protocol/json_bytes.h"

namespace rpstore {
namespace {

constexpr std::chrono::milliseconds kCheckInterval{10000};

}  // namespace

OwnershipMonitor::OwnershipMonitor(const NodeContext& context)
    : context_(context),
      timer_(context.runtime.ScheduleRepeating(kCheckInterval, [this] { RunCheck(); })) {}

bool OwnershipMonitor::IsCheckDue() const {
  const Membership& membership = context_.membership;
  const auto& nodes = membership.nodes();
  const auto checker = absl::c_find_if(nodes, [](const auto& entry) {
    return entry.second.up && entry.second.mode < NodeMode::kRemoved &&
           !entry.second.http_address.empty();
  });
  if (checker == nodes.end() || checker->first != membership.self().peer.id) return false;
  const auto is_down = [](const auto& entry) { return !entry.second.up; };
  return !membership.recent_dead_nodes().empty() ||
         absl::c_count_if(nodes, is_down) + std::ssize(membership.ListForgottenNodes()) >= 2;
}

void OwnershipMonitor::RunCheck() {
  if (!IsCheckDue()) {
    has_ownerless_keys_ = false;
    return;
  }
  wire::AdminRequest request;
  request.set_command("status");
  nlohmann::json arguments;
  SetBytesField(arguments, "search_start_key", search_start_key_);
  request.set_arguments_json(arguments.dump());
  request.set_timeout_ms(kCheckInterval.count());
  auto record_result = [this](const Result<Incoming>& incoming) {
    wire::AdminReply reply;
    if (!incoming || !incoming->ParseBody(reply)) return;
    const auto status = nlohmann::json::parse(reply.result_json());
    const bool found = !status.at("unavailable_ranges").empty();
    if (found || status.at("unavailable_ranges_complete") == true) has_ownerless_keys_ = found;
    if (!found)
      search_start_key_ = GetBytesField(status, "next_search_start_key").value().value_or("");
  };
  context_.transport.Call(context_.membership.self().peer, MessageType::kInspect, request, {},
                          kCheckInterval, guard_.Wrap(std::move(record_result)));
}

}  // namespace rpstore
