#include "client/rpc/summary_fetcher.h"

#include "client/context.h"
#include "routing/summary.h"

namespace rpstore::client {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFetchTimeout = 5s;
// The second request completes a small index if the node had no copy at the first.
constexpr int kMaxRequestsToFirstNode = 2;
constexpr Duration kSuspensionTime = 2s;
constexpr Duration kMinPassInterval = 2s;  // A contact's copies are not fresher than this.
// Without a move for this long, buckets move too rarely for the refreshes of a reader to pay off.
constexpr Duration kMaxMoveAge = 60s;
// These forwards have cost at least as much as one request.
constexpr std::size_t kForwardsPerRefreshRequest = 4;
constexpr std::size_t kReadsPerRefreshRequest = 16;

// The first misses are those of a client with few routes, which gets all chunks only if they have
// at most kMinPassBytes. The packets of each further miss cost about as much as kBytesPerMissCost.
constexpr std::size_t kMinPassBytes = std::size_t{32} << 10;
constexpr std::size_t kMaxMissCostOfFewRoutes = 32;
constexpr std::size_t kBytesPerMissCost = std::size_t{64} << 10;
constexpr std::size_t kReadMissCost = 4;  // A read is forwarded meanwhile.
constexpr std::size_t kMeanEntryBytes = 24;

}  // namespace

bool SummaryFetcher::RequestKey(std::string_view key, bool needs_history, bool is_read) {
  if (context_.runtime.Now() < suspended_until_) return false;
  if (is_read && misses_.size() >= kMaxKeysPerSummaryRequest) return false;
  misses_.try_emplace(std::string(key), Miss{needs_history, is_read});
  ScheduleRequest();
  return true;
}

void SummaryFetcher::AwaitKey(std::string_view key, Task done) {
  const auto entry = misses_.find(key);
  if (entry == misses_.end()) return done();
  entry->second.waiters.push_back(std::move(done));
}

void SummaryFetcher::RecordForward() {
  if (coverage_ == Coverage::kNone || cursor_) return;
  last_move_time_ = context_.runtime.Now();
  RefreshIfDue(++forward_count_, kForwardsPerRefreshRequest);
}

void SummaryFetcher::RecordRead() {
  if (last_move_time_ > context_.runtime.Now() - kMaxMoveAge)
    RefreshIfDue(++read_count_, kReadsPerRefreshRequest);
}

void SummaryFetcher::RefreshIfDue(std::size_t event_count, std::size_t events_per_request) {
  const std::size_t request_count =
      1 + context_.view.packed_index().pages().size() / kMaxDigestsPerSummaryRequest;
  if (coverage_ == Coverage::kNone || cursor_ || event_count < events_per_request * request_count ||
      pass_end_time_ > context_.runtime.Now() - kMinPassInterval) {
    return;
  }
  cursor_.emplace();
  ScheduleRequest();
}

// The misses of one loop iteration share a request.
void SummaryFetcher::ScheduleRequest() {
  if (lookup_.is_pending() || std::exchange(is_scheduled_, true)) return;
  context_.runtime.Defer(context_.guard.Wrap([this] {
    is_scheduled_ = false;
    if (cursor_ || !misses_.empty()) SendRequest();
  }));
}

wire::SummaryRequest SummaryFetcher::BuildRequest() {
  wire::SummaryRequest request;
  Coverage needed = std::max(coverage_, Coverage::kWithoutHistory);
  // Neighbors mostly share a chunk, so too many keys are sampled evenly.
  const std::size_t stride = 1 + misses_.size() / (kMaxKeysPerSummaryRequest + 1);
  std::size_t index = 0;
  for (auto& [key, miss] : misses_) {
    miss.is_sent = ++index % stride == 0;
    if (!miss.is_sent) continue;
    request.add_keys(key);
    if (miss.needs_history) needed = Coverage::kAll;
  }
  request.set_omits_history(needed != Coverage::kAll);
  const PackedIndex& chunks = context_.view.packed_index();
  const std::size_t capacity_bytes = chunks.max_entries() * kMeanEntryBytes;
  if (needed > coverage_) {
    const std::size_t excess_cost = miss_cost_ - std::min(miss_cost_, kMaxMissCostOfFewRoutes);
    request.set_max_total_bytes(
        std::min(kMinPassBytes + excess_cost * kBytesPerMissCost, capacity_bytes));
    SetRequestedRange(chunks, KeyRange::All(), request);
  } else if (cursor_) {
    request.set_max_total_bytes(capacity_bytes);
    SetRequestedRange(chunks, {*cursor_, GetEndKey()}, request);
  }
  return request;
}

// Writes would wait for the contact's handshake, which a busy node postpones. Later requests avoid
// `first_node_`, which is a seed, since all clients may have the same few.
Peer SummaryFetcher::ChooseNode() {
  if (request_count_ >= kMaxRequestsToFirstNode ||
      context_.health.GetSuspicion(first_node_) > Suspicion::kSlow) {
    return context_.view.ChooseContact(GroupId{}, RetryState());
  }
  ++request_count_;
  return first_node_;
}

void SummaryFetcher::SendRequest() {
  has_reply_ = false;
  const Peer first = ChooseNode();
  // It expires with the look-up, so that only one reply advances the pass.
  auto request = std::make_shared<const wire::SummaryRequest>(BuildRequest());
  auto send = [this, request = std::move(request), first, retry = RetryState()](
                  int attempt, Callback<bool> done) mutable {
    context_.runtime.HitProbe("client.summary_fetched");
    const Peer node = attempt == 0 ? first : context_.view.ChooseContact(GroupId{}, retry);
    // Otherwise each later request would first wait for the same contact.
    if (!retry.failed_peers.empty())
      context_.health.SuspectNode(retry.failed_peers.back(), Suspicion::kSlow);
    retry.AddFailedPeer(node);
    context_.transport->Call(
        node, MessageType::kFetchSummary, *request, {}, kFetchTimeout,
        [this, node, weak_request = std::weak_ptr(request), send_time = context_.runtime.Now(),
         done = std::move(done)](const Result<Incoming>& answer) mutable {
          if (answer) latency_.RecordSample(context_.runtime.Now() - send_time);
          wire::SummaryReply reply;
          const bool is_valid = context_.ParseReply(node, answer, reply).ok();
          if (const auto sent = weak_request.lock(); sent && is_valid) ApplyReply(*sent, reply);
          done(is_valid);
        });
  };
  const bool needs_handshake = context_.transport->NeedsTlsHandshake(first);
  lookup_.AddWaiter([this] { FinishRequest(); });
  lookup_.Start(context_.runtime, *context_.transport, latency_.GetHedgeDelay(needs_handshake),
                std::move(send));
}

void SummaryFetcher::ApplyReply(const wire::SummaryRequest& request,
                                const wire::SummaryReply& reply) {
  has_reply_ = true;
  for (const std::string& bytes : reply.chunks()) {
    wire::PackedPage chunk;
    if (chunk.ParseFromString(bytes) && context_.view.InsertPage(std::move(chunk)))
      last_move_time_ = context_.runtime.Now();
  }
  if (reply.covered_high() > request.range().low()) {
    coverage_ = request.omits_history() ? Coverage::kWithoutHistory : Coverage::kAll;
    cursor_ = reply.covered_high();
    miss_cost_ = forward_count_ = read_count_ = 0;
    pass_end_time_ = context_.runtime.Now();
    if (*cursor_ >= GetEndKey()) cursor_.reset();
  } else if (request.keys().empty()) {  // The summaries have outgrown the view.
    coverage_ = Coverage::kNone;
    cursor_.reset();
  } else {
    const bool has_read = std::ranges::any_of(
        misses_, [](const auto& entry) { return entry.second.is_sent && entry.second.is_read; });
    miss_cost_ += reply.chunks_size() * (has_read ? kReadMissCost : 1);
    // The pass has left a gap, or an owner has turned out wrong since.
    if (!request.has_range()) RecordForward();
  }
}

void SummaryFetcher::FinishRequest() {
  const auto is_known = [this](const std::string& key) {
    return context_.view.FindOwner(key).group != GroupId{};
  };
  bool has_failed = !has_reply_;
  for (const auto& [key, miss] : misses_) {
    if (!miss.is_sent) continue;
    has_failed = !is_known(key);
    if (!has_failed) break;
  }
  if (has_failed) {
    suspended_until_ = context_.runtime.Now() + kSuspensionTime;
    pass_end_time_ = context_.runtime.Now();
    if (!has_reply_ && cursor_) coverage_ = Coverage::kNone;
    if (!has_reply_) cursor_.reset();
  }
  std::vector<Task> waiters;
  for (auto entry = misses_.begin(); entry != misses_.end();) {
    if (!has_failed && !entry->second.is_sent && !is_known(entry->first)) {
      ++entry;
      continue;
    }
    std::ranges::move(entry->second.waiters, std::back_inserter(waiters));
    entry = misses_.erase(entry);
  }
  ScheduleRequest();
  for (Task& waiter : waiters) waiter();
}

}  // namespace rpstore::client
