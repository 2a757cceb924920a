#include "node/ticket_key_exchange.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "node/ticket_keys.pb.h"
#include "runtime/tls/openssl_guard.h"
#include "runtime/tls/session_tickets.h"

namespace rpstore {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// A key gets its successor this long before it expires, so that every node fetches both.
constexpr Duration kKeyOverlap = seconds(60);
constexpr Duration kFetchInterval = seconds(20);
constexpr Duration kFetchTimeout = seconds(4);
constexpr Duration kCheckInterval = seconds(2);

}  // namespace

TicketKeyExchange::TicketKeyExchange(Runtime& runtime, Transport& transport,
                                     const Membership& membership)
    : runtime_(runtime), transport_(transport), membership_(membership) {
  if (!runtime.network().UsesTls()) return;
  transport.SetHandler(MessageType::kFetchTicketKeys,
                       guard_.Wrap([this](const Incoming& incoming) { ServeKeys(incoming); }));
  timer_ = runtime.ScheduleRepeating(kCheckInterval, [this] { FetchKeysIfDue(); });
}

void TicketKeyExchange::ServeKeys(const Incoming& incoming) {
  const TimePoint now = runtime_.Now();
  std::erase_if(generated_keys_, [now](const TicketKey& key) { return key.expiry_time <= now; });
  if (generated_keys_.empty() || generated_keys_.front().expiry_time <= now + kKeyOverlap) {
    const OpenSslGuard guard;
    generated_keys_.insert(generated_keys_.begin(),
                           {GenerateTicketKey(), now + kTicketKeyLifetime});
  }
  wire::TicketKeyList list;
  for (const TicketKey& key : generated_keys_) {
    wire::TicketKeyList::Key& entry = *list.add_keys();
    entry.set_secret(key.bytes.data(), key.bytes.size());
    entry.set_remaining_ms((key.expiry_time - now) / milliseconds(1));
  }
  transport_.Reply(incoming.reply_token, list, {});
}

void TicketKeyExchange::FetchKeysIfDue() {
  if (!membership_.version_gate().IsEnabled(ClusterVersion::kRelease07)) return;
  const auto server = absl::c_find_if(membership_.nodes(), [](const auto& entry) {
    return entry.second.up && entry.second.mode == NodeMode::kActive;
  });
  const TimePoint now = runtime_.Now();
  if (server == membership_.nodes().end() ||
      (server->first == key_server_ && now < next_fetch_time_)) {
    return;
  }
  key_server_ = server->first;
  next_fetch_time_ = now + kFetchTimeout;
  transport_.Call(server->second.peer, MessageType::kFetchTicketKeys, wire::TicketKeyList(), {},
                  kFetchTimeout,
                  guard_.Wrap([this, now, id = key_server_](const Result<Incoming>& reply) {
                    if (id == key_server_) ApplyKeys(reply, now);
                  }));
}

void TicketKeyExchange::ApplyKeys(const Result<Incoming>& reply, TimePoint send_time) {
  wire::TicketKeyList list;
  if (!reply || !reply->ParseBody(list)) return;
  TicketKeys keys;
  for (const wire::TicketKeyList::Key& entry : list.keys()) {
    TicketKey& key = keys.emplace_back();
    if (entry.secret().size() != key.bytes.size()) return;
    std::memcpy(key.bytes.data(), entry.secret().data(), key.bytes.size());
    key.expiry_time =
        send_time + std::min<Duration>(milliseconds(entry.remaining_ms()), kTicketKeyLifetime);
  }
  runtime_.HitProbe("node.ticket_keys_fetched");
  runtime_.network().SetTicketKeys(keys);
  next_fetch_time_ = send_time + kFetchInterval;
}

}  // namespace rpstore
