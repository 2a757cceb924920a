#include "client/context.h"

#include <absl/algorithm/container.h>

#include "base/error.h"
#include "runtime/address.h"

namespace rpstore::client {
namespace {

// Keeps deadlines from overflowing, and timeouts within the 32 bits of `timeout_ms`.
constexpr std::chrono::milliseconds kMaxTimeout = std::chrono::hours(24 * 30);
// A writer of any route uses some nodes only every few minutes.
constexpr Duration kIdleTimeout = std::chrono::minutes(10);

}  // namespace

Duration ClampTimeout(std::chrono::milliseconds timeout) {
  return std::clamp(timeout, {}, kMaxTimeout);
}

Context::Context(Runtime& runtime, const ClientOptions& options)
    : runtime(runtime),
      timeout(ClampTimeout(options.timeout)),
      transport(
          Transport::Create(runtime, {.max_outbound_connections = options.max_connections,
                                      .idle_timeout = kIdleTimeout,
                                      .adopts_cluster_id = !ClusterBinding::NeedsVote(options)})),
      binding(runtime, *transport, options),
      health(runtime),
      view(runtime, health, binding.confirmed_seeds(), options),
      reads(runtime, *transport, view, health, options) {
  transport->SetWrongNodeListener([this](const Peer& peer, NodeId actual_id) {
    this->runtime.HitProbe("client.wrong_node_at_address");
    const Peer actual{actual_id, peer.address};
    health.RecordWrongNode(peer);
    health.ClearSuspicion(actual, Suspicion::kSlow);
    view.AddContact(actual);
  });
}

Context::~Context() = default;

void Context::FillRequestHeader(Epoch epoch, Duration attempt_timeout, Suspicion min_suspicion,
                                wire::RequestHeader& header) {
  header.set_epoch(ToInteger(epoch));
  header.set_timeout_ms(std::chrono::ceil<std::chrono::milliseconds>(attempt_timeout).count());
  health.ListUnresponsiveNodes(min_suspicion, header);
}

Status Context::ParseReply(const Peer& peer, const Result<Incoming>& answer, MessageBody& reply) {
  if (!answer && answer.error().cause() == std::errc::permission_denied) {
    return RecordRejectedHandshake(peer, answer.error());
  }
  if (!answer) {
    const StatusCode code = answer.error().code();
    if (code == StatusCode::kUnavailable || code == StatusCode::kOutcomeUnknown) {
      health.SuspectNode(peer, Suspicion::kUnreachable);
      view.ReplaceUnreachableContacts();
    }
    return answer.error();
  }
  has_received_reply = true;
  if (!rejecting_hosts.empty()) rejecting_hosts.clear();
  if (view.IsFenced(answer->sender)) {
    runtime.HitProbe("client.fenced_reply_refused");
    health.SuspectNode(peer, Suspicion::kUnreachable);
    return MakeStatus(StatusCode::kOutcomeUnknown, "{} was removed with --dead", peer.address);
  }
  health.ClearSuspicion(peer, Suspicion::kSilent);
  if (answer->ParseBody(reply)) return Status::Ok();
  return MakeStatus(StatusCode::kOutcomeUnknown, "malformed reply from {}", peer.address);
}

// A node or a zone may have outdated or foreign certificates. The fault is this client's only if no
// node has ever accepted it, or if most of a group, or every contact, has rejected it since the
// last reply.
Status Context::RecordRejectedHandshake(const Peer& peer, const Status& error) {
  if (!has_received_reply && binding.confirmed_seeds().empty()) return error;
  rejecting_hosts.emplace(GetHostAddress(peer.address));
  const auto has_rejected = [this](const Peer& node) {
    return rejecting_hosts.contains(GetHostAddress(node.address));
  };
  const auto has_group_rejected = [&](const auto& entry) {
    const std::vector<Peer>& members = entry.second->members;
    return 2 * absl::c_count_if(members, has_rejected) > std::ssize(members);
  };
  if (absl::c_any_of(view.routes(), has_group_rejected) ||
      absl::c_all_of(view.contacts(), has_rejected)) {
    return error;
  }
  health.SuspectNode(peer, Suspicion::kUnreachable);
  return {StatusCode::kUnavailable, error.message()};
}

void Context::ApplyReplyHeader(const wire::ReplyHeader& header) {
  stats.forwards += header.forwards();
  if (header.broadcast()) ++stats.broadcasts;
  if (!header.has_adjustment()) return;
  ++stats.iams;
  view.ApplyAdjustment(header.adjustment());
  if (header.forwards() > 0 && !header.adjustment().buckets().empty()) {
    resolver.RecordForward(header.adjustment().buckets(0).range().low());
  }
}

void Context::StartOperation(std::unique_ptr<Operation> operation) {
  Operation& started = *operation;
  started.position_ = operations.insert(operations.end(), std::move(operation));
  started.Start();
}

}  // namespace rpstore::client
