#include "client/rpc/background_connector.h"

#include <algorithm>

#include "protocol/client.pb.h"

namespace rpstore::client {
namespace {

// The handshake itself continues after this timeout.
constexpr Duration kAttemptTimeout = std::chrono::seconds(1);
constexpr Duration kPauseAfterRefusal = std::chrono::milliseconds(100);
constexpr int kPausePerQueueDelay = 4;

}  // namespace

void BackgroundConnector::RequestConnection(const Peer& node) {
  const TimePoint now = runtime_.Now();
  if (now < next_attempt_time_) return;
  next_attempt_time_ = TimePoint::max();
  runtime_.HitProbe("client.connected_in_background");
  transport_.Call(node, MessageType::kPing, wire::RequestHeader(), {}, kAttemptTimeout,
                  guard_.Wrap([this, now](const Result<Incoming>& reply) {
                    FinishAttempt(runtime_.Now() - now, reply.has_value());
                  }));
}

void BackgroundConnector::FinishAttempt(Duration duration, bool is_answered) {
  if (is_answered) base_duration_ = std::min(base_duration_, duration);
  const Duration pause = std::max(kPausePerQueueDelay * (duration - base_duration_),
                                  is_answered ? Duration{} : kPauseAfterRefusal);
  const Duration jitter(runtime_.random()() % (pause.count() + 1));
  next_attempt_time_ = runtime_.Now() + pause / 2 + jitter;
}

}  // namespace rpstore::client
