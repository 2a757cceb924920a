#include "client/rpc/route_resolver.h"

#include "client/context.h"

namespace rpstore::client {
namespace {

using namespace std::chrono_literals;

// A client that makes one or two requests and exits would gain nothing from a fetch.
constexpr std::uint64_t kMaxMissesWithoutFetch = 2;
constexpr int kHedgeDelaysPerHold = 4;  // The third attempt starts after three.
constexpr Duration kKeyHedgeDelay = 250ms;
constexpr Duration kKeyLookupTimeout = 2s;

}  // namespace

bool RouteResolver::RecordMiss(std::string_view key) {
  const std::optional<DecodedKey> decoded = DecodeKey(key);
  const auto now = std::chrono::floor<Timestamp::duration>(context_.runtime.GetWallTime());
  return CountMiss(key, !decoded || decoded->time < now - kMinHistoryAge, /*is_read=*/false);
}

void RouteResolver::RecordReadMiss(std::string_view key) {
  CountMiss(key, /*needs_history=*/true, /*is_read=*/true);
}

bool RouteResolver::CountMiss(std::string_view key, bool needs_history, bool is_read) {
  return ++miss_count_ > kMaxMissesWithoutFetch &&
         fetcher_.RequestOwner(key, needs_history, is_read);
}

void RouteResolver::AwaitLookup(std::string_view key, Task resume) {
  struct Waiter {
    Task resume;
    std::unique_ptr<Timer> timer;
  };
  auto waiter = std::make_unique<Waiter>(Waiter{std::move(resume)});
  const Duration hedge_delay =
      HedgedLookup::GetFirstHedgeDelay(*context_.transport, fetcher_.GetHedgeDelay());
  waiter->timer =
      context_.runtime.Schedule(std::min(kHedgeDelaysPerHold * hedge_delay, context_.timeout / 2),
                                [&task = waiter->resume] { std::exchange(task, nullptr)(); });
  fetcher_.AwaitOwner(key, [this, waiter = std::move(waiter)] {
    waiter->timer = nullptr;
    if (waiter->resume) context_.runtime.Defer(guard_.Wrap(std::move(waiter->resume)));
  });
}

void RouteResolver::ResolveOwner(const std::string& key, Task done) {
  if (!RecordMiss(key)) return LocateKey(key, std::move(done));
  AwaitLookup(key, [this, key, done = std::move(done)]() mutable {
    if (context_.view.FindOwner(key).group != GroupId{}) return done();
    LocateKey(key, std::move(done));
  });
}

void RouteResolver::LocateKey(const std::string& key, Task done) {
  const auto [entry, is_new] = key_lookups_.try_emplace(key);
  HedgedLookup& lookup = entry->second;
  if (is_new) {
    lookup.AddWaiter([this, entry = entry] { key_lookups_.erase(entry); });
    auto send = [this, key, retry = RetryState()](int /*attempt*/, Callback<bool> report) mutable {
      const Peer node = context_.view.ChooseNode(GroupId{}, retry, 0);
      retry.AddFailedPeer(node);
      wire::LocateRequest request;
      request.set_key(key);
      request.set_accepts_hint(retry.failed_peers.size() == 1);
      const Duration timeout =
          HedgedLookup::GetFirstHedgeDelay(*context_.transport, kKeyLookupTimeout);
      context_.FillRequestHeader(Epoch{}, timeout, Suspicion::kSlow, *request.mutable_header());
      context_.transport->Call(
          node, MessageType::kLocate, request, {}, timeout,
          [this, node, key, report = std::move(report)](const Result<Incoming>& answer) mutable {
            wire::LocateReply reply;
            std::ignore = context_.ReceiveReply(node, answer, reply);
            report(context_.view.FindOwner(key).group != GroupId{} || context_.view.is_transient());
          });
    };
    lookup.Start(context_.runtime, *context_.transport, kKeyHedgeDelay, std::move(send));
  }
  lookup.AddWaiter(std::move(done));
}

}  // namespace rpstore::client
