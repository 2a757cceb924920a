#include "client/rpc/throttle.h"

#include <absl/algorithm/container.h>

#include "base/error.h"
#include "protocol/client.pb.h"

namespace rpstore::client {
namespace {

// A node answers by then even without room, which tells a saturated node from a silent one.
constexpr std::chrono::milliseconds kMaxCreditWait{1000};

}  // namespace

std::size_t Throttle::GetCreditBytes(const Account& account) const {
  const auto credit = credits_.find(account);
  const bool is_valid = credit != credits_.end() && runtime_.Now() < credit->second.expiry_time;
  return is_valid ? credit->second.size_bytes : 0;
}

void Throttle::AddCredit(const Account& account, std::size_t size_bytes, Duration lifetime) {
  if (size_bytes == 0) return;
  credits_[account] = {GetCreditBytes(account) + size_bytes, runtime_.Now() + lifetime};
}

void Throttle::SpendCredit(const Account& account, std::size_t size_bytes) {
  if (size_bytes < GetCreditBytes(account)) {
    credits_.at(account).size_bytes -= size_bytes;
  } else {
    credits_.erase(account);
  }
}

void Throttle::RequestCredit(const Peer& node, const Account& account, const Demand& demand,
                             Duration network_timeout, Callback<const Status&> done) {
  CreditRequest& request = requests_[account];
  if (request.waiters.empty())
    runtime_.Defer(guard_.Wrap(
        [this, node, account, network_timeout] { SendRequest(node, account, network_timeout); }));
  request.demand = {std::max(request.demand.min_bytes, demand.min_bytes),
                    request.demand.requested_bytes + demand.requested_bytes,
                    std::min(request.demand.call_time, demand.call_time)};
  request.waiters.push_back(std::move(done));
}

void Throttle::SendRequest(const Peer& node, const Account& account, Duration network_timeout) {
  wire::CreditRequest request;
  request.set_client_id(client_id_);
  request.set_group(ToInteger(account.group));
  request.set_is_for_small_calls(account.is_for_small_calls);
  const Demand& demand = requests_.at(account).demand;
  request.set_min_bytes(demand.min_bytes);
  request.set_requested_bytes(demand.requested_bytes);
  request.set_age_ms((runtime_.Now() - demand.call_time) / std::chrono::milliseconds(1));
  request.set_max_wait_ms(kMaxCreditWait.count());
  transport_.Call(node, MessageType::kRequestCredit, request, {}, kMaxCreditWait + network_timeout,
                  [this, node, account](const Result<Incoming>& answer) {
                    CompleteRequest(node, account, answer);
                  });
}

void Throttle::CompleteRequest(const Peer& node, const Account& account,
                               const Result<Incoming>& answer) {
  wire::CreditReply reply;
  Status status;
  if (!answer) {
    status = answer.error();
  } else if (answer->ParseBody(reply)) {
    AddCredit(account, reply.credit_bytes(), std::chrono::milliseconds(reply.lifetime_ms()));
    accepts_blocks_ |= reply.accepts_blocks();
    clocks_.RecordSample(account.group, ClockSample::FromReply(reply, runtime_.Now()));
  } else {
    status = MakeStatus(StatusCode::kUnavailable, "malformed reply from {}", node.address);
  }
  auto waiters = std::move(requests_.extract(account).mapped().waiters);
  absl::c_shuffle(waiters, runtime_.random());  // The first one may spend the whole credit.
  for (auto& done : waiters) done(status);
}

}  // namespace rpstore::client
