#include "admin/admin_service.h"

#include <algorithm>
#include <array>
#include <list>
#include <set>
#include <span>
#include <string_view>
#include <utility>

#include "admin/commands.h"
#include "base/error.h"
#include "base/upgrade.h"
#include "cluster_report/cluster_report.h"
#include "cluster_report/node_report.h"
#include "controller/controller.h"
#include "runtime/address.h"
#include "runtime/audit_log.h"
#include "settings/setting_exchange.h"

namespace rpstore {
namespace {

constexpr std::size_t kMaxRunningCommands = 32;
// Read-only commands cannot take the last slots, so dashboards never lock an operator out.
constexpr std::size_t kMaxRunningInspections = 24;

struct CommandDefinition {
  std::string_view name;
  void (*run)(const admin::InvocationPointer&);
  bool read_only = false;
  bool allowed_before_init = false;
};

constexpr std::array<CommandDefinition, 17> kCommands = {{
    {.name = "status", .run = admin::RunStatus, .read_only = true, .allowed_before_init = true},
    {.name = "buckets", .run = admin::RunBuckets, .read_only = true},
    {.name = "cert-list", .run = admin::RunCertList, .read_only = true},
    {.name = "cert-revoke", .run = admin::RunCertRevoke},
    {.name = "config-get", .run = admin::RunConfigGet, .read_only = true},
    {.name = "config-set", .run = admin::RunConfigSet},
    {.name = "init", .run = admin::RunInit, .allowed_before_init = true},
    {.name = "copies-list", .run = admin::RunCopiesList, .read_only = true},
    {.name = "copies-delete", .run = admin::RunCopiesDelete},
    {.name = "verify", .run = admin::RunVerify},
    {.name = "compact", .run = admin::RunCompact},
    {.name = "repair", .run = admin::RunRepair},
    {.name = "node-confirm-disks", .run = admin::RunNodeConfirmDisks},
    {.name = "node-drain", .run = admin::RunNodeDrain},
    {.name = "node-remove", .run = admin::RunNodeRemove},
    {.name = "node-safe-to-stop", .run = admin::RunNodeSafeToStop},
    {.name = "upgrade-finalize", .run = admin::RunUpgradeFinalize},
}};

// In valid JSON, a line break can occur only between tokens.
std::string FormatArguments(std::string arguments_json) {
  std::erase_if(arguments_json, [](char byte) { return byte == '\n' || byte == '\r'; });
  return arguments_json;
}

// Includes former nodes and the join addresses, since a client's seeds may be outdated or be names.
// The nodes that are down, and so are the likeliest silent seeds, come first.
wire::AdminReply ListOtherAddresses(const Membership& membership) {
  wire::AdminReply reply;
  std::set<std::string> listed = {std::string(GetHostAddress(membership.self().peer.address))};
  const auto add_address = [&](const std::string& address) {
    const auto [position, is_new] = listed.emplace(GetHostAddress(address));
    if (is_new) reply.add_addresses(*position);
  };
  for (const auto& [id, node] : membership.nodes()) {
    if (!node.up) add_address(node.peer.address);
  }
  for (const std::string& address : membership.GetJoinAddresses()) add_address(address);
  for (const auto& [id, node] : membership.nodes()) add_address(node.peer.address);
  for (const NodeInfo& node : membership.ListForgottenNodes()) add_address(node.peer.address);
  return reply;
}

nlohmann::json SampleRunningNodes(const NodeContext& context) {
  constexpr std::size_t kSampleSize = 3;
  std::vector<const Peer*> peers;
  for (const auto& [id, node] : context.membership.nodes()) {
    if (node.up && node.mode == NodeMode::kActive) peers.push_back(&node.peer);
  }
  std::shuffle(peers.begin(), peers.end(), context.runtime.random());
  nlohmann::json sample = nlohmann::json::array();
  for (const Peer* peer : std::span(peers).first(std::min(peers.size(), kSampleSize)))
    sample.push_back({{"id", ToInteger(peer->id)}, {"address", peer->address}});
  return sample;
}

// A gateway gets no gossip. It passes the "revocation_digest" of its last reply, and gets some
// running nodes, and the ids of the revoked certificates if they differ.
std::string AnswerPing(const NodeContext& context, const Result<nlohmann::json>& arguments) {
  const Membership& membership = context.membership;
  nlohmann::json result = {
      {"cluster_id", FormatHexId(membership.cluster_id())},
      {"cluster_version", GetClusterVersionName(membership.version_gate().version())}};
  if (arguments && arguments->contains("includes_time")) {
    result["time_us"] =
        context.runtime.GetWallTime().time_since_epoch() / std::chrono::microseconds(1);
  }
  const ClusterSettings& settings = membership.settings();
  const std::string digest = fmt::format("{:016x}", settings.revocation_digest);
  if (!arguments || !arguments->contains("revocation_digest")) return admin::FormatJson(result);
  result["contacts"] = SampleRunningNodes(context);
  if (arguments->at("revocation_digest") != digest) {
    result["revocation_digest"] = digest;
    nlohmann::json& ids = result["revoked_ids"] = nlohmann::json::array();
    for (const auto& [id, description] : settings.revocations) ids.push_back(id);
  }
  return admin::FormatJson(result);
}

class CommandDispatcher final : public AdminService {
 public:
  CommandDispatcher(NodeContext context, Controller& controller)
      : context_(std::move(context)), controller_(controller) {
    RegisterNodeReportHandler(context_);
    admin::RegisterSettingExchangeHandler(context_);
    for (const MessageType type : {MessageType::kInspect, MessageType::kAdminister}) {
      context_.transport.SetHandler(type, [this, type](Incoming incoming) {
        const Status status = DispatchRequest(incoming, type == MessageType::kInspect);
        if (!status.ok()) context_.transport.ReplyError(incoming.reply_token, status);
      });
    }
  }

 private:
  Status DispatchRequest(const Incoming& incoming, bool is_inspection) {
    wire::AdminRequest request;
    if (!incoming.ParseBody(request))
      return {StatusCode::kInvalidArgument, "malformed AdminRequest"};
    if (request.command() == "ping") {  // A client selects a responsive node with it.
      SendResult(incoming.reply_token,
                 AnswerPing(context_, ParseArguments(request.arguments_json())));
      return Status::Ok();
    }
    if (request.command() == "list-addresses") {
      context_.transport.Reply(incoming.reply_token, ListOtherAddresses(context_.membership), {});
      return Status::Ok();
    }
    RP_RETURN_IF_ERROR(CheckPermission(incoming.sender_role, Permission::kRead));
    const auto* command = std::find_if(kCommands.begin(), kCommands.end(), [&](const auto& entry) {
      return entry.name == request.command();
    });
    if (command == kCommands.end()) {
      return MakeStatus(StatusCode::kInvalidArgument, "unknown command \"{}\"", request.command());
    }
    if (is_inspection && !command->read_only) {
      return MakeStatus(StatusCode::kPermissionDenied, "{} needs the role admin", command->name);
    }
    if (!command->allowed_before_init && context_.membership.cluster_id() == ClusterId{}) {
      return {StatusCode::kUnavailable, "the cluster is not initialized: run `rpstore init`"};
    }
    if (step_timers_.size() >= (is_inspection ? kMaxRunningInspections : kMaxRunningCommands)) {
      return MakeStatus(StatusCode::kOverloaded, "{} operator commands are running on this node",
                        step_timers_.size());
    }
    Result<nlohmann::json> arguments = ParseArguments(request.arguments_json());
    if (!arguments) return arguments.error();
    // A tenth of the timeout is left for the reply to arrive.
    const Duration timeout = std::chrono::milliseconds(request.timeout_ms());
    const TimePoint deadline = incoming.GetEarliestArrivalTime() + timeout * 9 / 10;
    if (!command->read_only) {
      if (context_.runtime.Now() >= deadline) {
        return {StatusCode::kUnavailable, "the command timed out before it started"};
      }
      LogAuditedRequest(
          context_.transport.GetCurrentCaller(),
          fmt::format("{} {}", command->name, FormatArguments(request.arguments_json())));
    }
    RunCommand(*command, std::move(*arguments), deadline, incoming, request.caller_time_us());
    return Status::Ok();
  }

  static Result<nlohmann::json> ParseArguments(const std::string& text) {
    constexpr std::size_t kMaxArgumentBytes = 16384;
    if (text.empty()) return Result<nlohmann::json>(tl::in_place, nlohmann::json::object());
    if (text.size() <= kMaxArgumentBytes) {
      auto arguments = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
      if (arguments.is_object()) return Result<nlohmann::json>(tl::in_place, std::move(arguments));
    }
    return MakeError(StatusCode::kInvalidArgument,
                     "the arguments are not a JSON object of at most {} bytes", kMaxArgumentBytes);
  }

  void RunCommand(const CommandDefinition& command, nlohmann::json arguments, TimePoint deadline,
                  const Incoming& incoming, std::int64_t caller_time_us) {
    const ReplyToken token = incoming.reply_token;
    std::optional<WallTime> caller_time;
    if (caller_time_us != 0) {
      constexpr std::int64_t kMaxTimeUs = Duration::max() / std::chrono::microseconds(2);
      caller_time.emplace(
          std::chrono::microseconds(std::clamp<std::int64_t>(caller_time_us, 0, kMaxTimeUs)));
    }
    const auto step_timer = step_timers_.emplace(step_timers_.end());
    const auto send_reply = [this, step_timer, token](Result<std::string> result) {
      step_timers_.erase(step_timer);
      SendResult(token, std::move(result));
    };
    const TimePoint arrival_time = incoming.GetEarliestArrivalTime();
    const auto was_paused = [this, arrival_time] {
      return controller_.GetContinuousUptime() < context_.runtime.Now() - arrival_time;
    };
    try {
      command.run(std::make_shared<admin::Invocation>(
          admin::Invocation{context_, controller_, *step_timer, std::move(arguments), deadline,
                            guard_.Wrap(send_reply), token, caller_time, arrival_time,
                            context_.transport.GetCurrentCaller(), was_paused}));
    } catch (const nlohmann::json::exception& error) {
      send_reply(MakeError(StatusCode::kInvalidArgument, "invalid arguments for {}: {}",
                           command.name, error.what()));
    }
  }

  void SendResult(ReplyToken token, Result<std::string> result) {
    if (!result) return context_.transport.ReplyError(token, result.error());
    wire::AdminReply reply;
    reply.set_result_json(std::move(*result));
    context_.transport.Reply(token, reply, {});
  }

  const NodeContext context_;
  Controller& controller_;
  std::list<std::unique_ptr<Timer>> step_timers_;  // One per running command.
  CallbackGuard guard_;
};

}  // namespace

std::unique_ptr<AdminService> AdminService::Start(const NodeContext& context,
                                                  Controller& controller) {
  return std::make_unique<CommandDispatcher>(context, controller);
}

}  // namespace rpstore
