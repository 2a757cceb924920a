#include "settings/setting_exchange.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "lease/membership_lease.h"
#include "runtime/address.h"
#include "settings/setting_exchange.pb.h"

namespace rpstore::admin {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCallTimeout = 3s;
// A node may have just restarted, or may not have heard of init yet.
constexpr int kMaxRoundCount = 3;
constexpr Duration kRetryDelay = 500ms;
// A read waits this long, after a majority has answered, for a clock that can outvote a wrong one.
constexpr std::size_t kPreferredClockCount = 3;
constexpr Duration kMaxClockWait = 200ms;

wire::SettingExchange EncodeEntries(const SettingEntries& entries) {
  wire::SettingExchange message;
  for (const auto& [name, entry] : entries) {
    wire::SettingExchange::Entry& encoded = *message.add_entries();
    encoded.set_name(name);
    encoded.set_version(entry.version);
    encoded.set_text(entry.text);
  }
  return message;
}

SettingEntries DecodeEntries(const wire::SettingExchange& message) {
  SettingEntries entries;
  for (const auto& entry : message.entries())
    entries[entry.name()] = {entry.version(), entry.text()};
  return entries;
}

// One call to every node that has not left the cluster. Owned by its pending calls.
class ExchangeRound : public std::enable_shared_from_this<ExchangeRound> {
 public:
  ExchangeRound(const NodeContext& context, SaveRequirement requirement,
                Callback<Result<ExchangeResult>> done)
      : context_(context), requirement_(requirement), done_(std::move(done)) {}

  void SendRequests(const wire::SettingExchange& request) {
    awaits_clocks_ = request.entries().empty();
    const auto& nodes = context_.membership.nodes();
    for (const auto& [id, node] : nodes) {
      const bool has_left = node.mode >= NodeMode::kRemoved || IsNodeSuperseded(nodes, node);
      if (has_left) continue;
      Host& host = hosts_[node.host];
      host.address = GetHostAddress(node.peer.address);
      host.is_counted = !context_.lease.GetExcludedHosts().contains(node.host);
      ++host.unconfirmed_loop_count;
      ++pending_call_count_;
      context_.transport.Call(node.peer, MessageType::kExchangeSettings, request, {}, kCallTimeout,
                              [self = shared_from_this(), &host](const Result<Incoming>& reply) {
                                self->RecordReply(host, reply);
                              });
    }
    for (const auto& [id, host] : hosts_) counted_host_count_ += host.is_counted ? 1 : 0;
    FinishIfDecided();
  }

 private:
  struct Host {
    std::string address;
    bool is_counted = true;  // Otherwise it gets the request, but is no part of the majority.
    std::size_t unconfirmed_loop_count = 0;
  };

  void RecordReply(Host& host, const Result<Incoming>& incoming) {
    --pending_call_count_;
    if (!done_) return;
    if (wire::SettingExchange reply; incoming && incoming->ParseBody(reply)) {
      context_.membership.MergeSettings(DecodeEntries(reply), nullptr);
      logged_retention_version_ =
          std::max(logged_retention_version_, reply.logged_retention_version());
      const bool is_confirmed =
          !reply.is_disk_full() || requirement_ == SaveRequirement::kUnlessDiskFull;
      if (is_confirmed && --host.unconfirmed_loop_count == 0 && host.is_counted) {
        confirmed_times_.emplace_back(std::chrono::milliseconds(reply.wall_time_ms()));
      }
    }
    FinishIfDecided();
  }

  void FinishIfDecided() {
    const std::size_t count = confirmed_times_.size();
    const bool has_majority = 2 * count > counted_host_count_;
    const bool awaits_all_hosts = requirement_ == SaveRequirement::kAlwaysAwaitingAllHosts;
    if (pending_call_count_ > 0 && (!has_majority || awaits_all_hosts)) return;
    if (pending_call_count_ > 0 && awaits_clocks_ && count < kPreferredClockCount) {
      if (clock_timer_) return;
      clock_timer_ = context_.runtime.Schedule(kMaxClockWait, [this] {
        awaits_clocks_ = false;
        if (done_) FinishIfDecided();
      });
      return;
    }
    if (!has_majority) return std::exchange(done_, nullptr)(MakeError(DescribeMissingHosts()));
    std::sort(confirmed_times_.begin(), confirmed_times_.end());
    std::exchange(done_, nullptr)(
        ExchangeResult{confirmed_times_[(count - 1) / 2], confirmed_times_[count / 2],
                       logged_retention_version_, ListUnconfirmedAddresses()});
  }

  std::vector<std::string> ListUnconfirmedAddresses() const {
    std::vector<std::string> addresses;
    for (const auto& [id, host] : hosts_) {
      if (host.unconfirmed_loop_count > 0) addresses.push_back(host.address);
    }
    std::sort(addresses.begin(), addresses.end());
    return addresses;
  }

  Status DescribeMissingHosts() const {
    return MakeStatus(StatusCode::kUnavailable,
                      "a setting needs a majority of the {} nodes, but these did not answer or "
                      "cannot write to their disks: {}",
                      counted_host_count_, fmt::join(ListUnconfirmedAddresses(), ", "));
  }

  const NodeContext& context_;
  const SaveRequirement requirement_;
  Callback<Result<ExchangeResult>> done_;
  std::map<HostId, Host> hosts_;
  std::size_t counted_host_count_ = 0;
  std::size_t pending_call_count_ = 0;
  std::vector<WallTime> confirmed_times_;  // One for each confirmed host.
  std::uint64_t logged_retention_version_ = 0;
  bool awaits_clocks_ = false;
  std::unique_ptr<Timer> clock_timer_;
};

void RunRounds(const InvocationPointer& invocation, const wire::SettingExchange& request,
               SaveRequirement requirement, int round_count,
               Callback<Result<ExchangeResult>> done) {
  auto finish_round = [=, done = std::move(done)](Result<ExchangeResult> result) mutable {
    if (result || round_count == 1 ||
        invocation->context.runtime.Now() + kRetryDelay + kCallTimeout >= invocation->deadline) {
      return done(std::move(result));
    }
    invocation->ScheduleStep(kRetryDelay, [=, done = std::move(done)]() mutable {
      RunRounds(invocation, request, requirement, round_count - 1, std::move(done));
    });
  };
  std::make_shared<ExchangeRound>(invocation->context, requirement, std::move(finish_round))
      ->SendRequests(request);
}

void SendReply(const NodeContext& context, ReplyToken token, const Status& save_status) {
  if (!save_status.ok() && save_status.code() != StatusCode::kDiskFull) {
    return context.transport.ReplyError(token, save_status);
  }
  SettingEntry logged;
  for (const BucketGroup* group : context.buckets.groups()) {
    const RetentionState& retention = group->GetRetention();
    if (retention.setting_version > logged.version)
      logged = {retention.setting_version, retention.setting_text};
  }
  // After a restart on full disks, only the logs may have the current retention.
  const ClusterSettings& settings = context.membership.settings();
  SettingEntries entries = settings.entries;
  if (logged.version > settings.GetEntry("retention").version && !logged.text.empty())
    entries["retention"] = logged;
  wire::SettingExchange reply = EncodeEntries(entries);
  reply.set_wall_time_ms(context.runtime.GetWallTime().time_since_epoch() / 1ms);
  reply.set_is_disk_full(!save_status.ok());
  reply.set_logged_retention_version(logged.version);
  context.transport.Reply(token, reply, {});
}

}  // namespace

void ExchangeSettings(const InvocationPointer& invocation, const SettingEntries& entries,
                      SaveRequirement requirement, Callback<Result<ExchangeResult>> done) {
  RunRounds(invocation, EncodeEntries(entries), requirement, kMaxRoundCount, std::move(done));
}

void SendSetting(const NodeContext& context, const Peer& peer, const std::string& name,
                 Callback<Status> done) {
  context.transport.Call(peer, MessageType::kExchangeSettings,
                         EncodeEntries({{name, context.membership.settings().GetEntry(name)}}), {},
                         kCallTimeout,
                         [done = std::move(done)](const Result<Incoming>& reply) mutable {
                           done(reply ? Status::Ok() : reply.error());
                         });
}

void RegisterSettingExchangeHandler(const NodeContext& context) {
  context.transport.SetHandler(MessageType::kExchangeSettings, [&context](
                                                                   const Incoming& incoming) {
    const ReplyToken token = incoming.reply_token;
    wire::SettingExchange request;
    if (!incoming.ParseBody(request)) {
      return SendReply(context, token, {StatusCode::kInvalidArgument, "malformed SettingExchange"});
    }
    // An init that is still running here would publish its settings over `request`'s.
    if (context.membership.cluster_id() == ClusterId{}) {
      return SendReply(context, token, {StatusCode::kUnavailable, "the node has no cluster id"});
    }
    if (request.entries().empty()) return SendReply(context, token, Status::Ok());
    context.membership.MergeSettings(
        DecodeEntries(request),
        [&context, token](const Status& status) { SendReply(context, token, status); });
  });
}

}  // namespace rpstore::admin
