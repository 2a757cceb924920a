#include "client/rpc/cluster_binding.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <array>

#include "base/error.h"
#include "base/units.h"
#include "runtime/address.h"
#include "runtime/seed_list.h"

namespace rpstore::client {
namespace {

constexpr std::size_t kParallelPingCount = 3;
constexpr std::size_t kMaxResolvedAddresses = 32;  // Each name takes a thread.
constexpr Duration kConfirmationDelay = std::chrono::milliseconds(250);
constexpr Duration kMaxPingTimeout = std::chrono::seconds(3);
constexpr Duration kRetryDelay = std::chrono::milliseconds(100);
constexpr char kClusterIdAdvice[] =
    "Correct the seeds, or give them with the cluster id, as ID@HOST:PORT,... (or use "
    "--cluster-id, RPSTORE_CLUSTER_ID or cluster_id). The others failed with";

Duration GetPingTimeout(Duration timeout) { return std::min(timeout * 3 / 4, kMaxPingTimeout); }

Status MakeNoReplyStatus() { return {StatusCode::kUnavailable, "no reply from any seed"}; }

}  // namespace

Result<ClientOptions> NormalizeSeeds(ClientOptions options) {
  if (options.seeds.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "seeds is empty; give the HOST:PORT of at least one node");
  }
  Result<SeedList> seeds = ParseSeedList(options.seeds);
  if (!seeds) return MakeError(seeds.error().AddContext("seeds"));
  options.seeds = std::move(seeds->addresses);
  if (!options.cluster_id.empty()) {
    const Result<ClusterId> id = ParseClusterId(options.cluster_id);
    if (!id) return MakeError(id.error());
    if (seeds->cluster_id != ClusterId{} && seeds->cluster_id != *id) {
      return MakeError(StatusCode::kInvalidArgument,
                       "the cluster id is {}, but the seeds name cluster {:016x}",
                       options.cluster_id, ToInteger(seeds->cluster_id));
    }
  } else if (seeds->cluster_id != ClusterId{}) {
    options.cluster_id = fmt::format("{:016x}", ToInteger(seeds->cluster_id));
  }
  return options;
}

bool ClusterBinding::NeedsVote(const ClientOptions& options) {
  return options.seeds.size() > 1 || !options.cluster_id.empty();
}

ClusterBinding::ClusterBinding(Runtime& runtime, Transport& transport, const ClientOptions& options)
    : runtime_(runtime),
      transport_(transport),
      pinned_id_(ParseClusterId(options.cluster_id).value_or(ClusterId{})),
      timeout_(std::min<std::chrono::milliseconds>(options.timeout, std::chrono::days(30))),
      seeds_(options.seeds),
      is_bound_(!NeedsVote(options)),
      last_error_(MakeNoReplyStatus()) {}

void ClusterBinding::AwaitBindingOrUninitializedSeed(TimePoint deadline,
                                                     Callback<Result<Peer>> done) {
  if (is_bound_ || is_bound_for_commands_) return done(Peer{});
  AddWaiter(deadline, /*is_command=*/true, std::move(done));
}

void ClusterBinding::AddWaiter(TimePoint deadline, bool is_command, Callback<Result<Peer>> done) {
  const auto waiter = waiters_.emplace(deadline, Waiter{is_command, std::move(done)});
  if (waiter == waiters_.begin()) ScheduleExpiry();
  if (!round_timer_) StartRound();
}

void ClusterBinding::ScheduleExpiry() {
  expiry_timer_ = nullptr;
  if (waiters_.empty()) return;
  const Duration delay = std::max(waiters_.begin()->first - runtime_.Now(), Duration::zero());
  expiry_timer_ = runtime_.Schedule(delay, [this] {
    const Status error = unconfirmed_error_.ok()
                             ? last_error_
                             : last_error_.AddContext(unconfirmed_error_.message());
    while (!waiters_.empty() && waiters_.begin()->first <= runtime_.Now()) {
      waiters_.extract(waiters_.begin())
          .mapped()
          .done(MakeError(StatusCode::kUnavailable, "no answer within {} (last error: {})",
                          FormatDuration(timeout_), error.message()));
    }
    ScheduleExpiry();
  });
}

void ClusterBinding::StartRound() {
  if (waiters_.empty()) return StopRound();
  round_start_time_ = runtime_.Now();
  absl::c_shuffle(seeds_, runtime_.random());
  PingMoreSeeds();
}

void ClusterBinding::PingMoreSeeds() {
  for (std::size_t count = CountNextPings(); count > 0; --count) PingNextSeed();
  round_timer_ = runtime_.Schedule(GetConfirmationDelay(), [this] { PingMoreSeeds(); });
}

// If thousands of clients start at once, the seeds are late because of their TLS handshakes. A
// client therefore starts with the votes that it needs, and doubles its pings at growing intervals.
std::size_t ClusterBinding::CountNextPings() const {
  if (pinged_count_ > 0 && runtime_.network().HasHandshakeBacklog()) return 0;
  if (!runtime_.network().UsesTls() || seeds_.size() <= kParallelPingCount)
    return kParallelPingCount;
  const bool needs_one_vote = pinned_id_ != ClusterId{} && pinged_count_ == 0;
  return needs_one_vote ? 1 : std::max<std::size_t>(2, pinged_count_);
}

Duration ClusterBinding::GetConfirmationDelay() const {
  if (!runtime_.network().UsesTls())
    return transport_.ScaleDelay(kConfirmationDelay, /*round_trip_count=*/2);
  return std::min(timeout_ / 3, 2 * (kConfirmationDelay + runtime_.Now() - round_start_time_));
}

void ClusterBinding::PingNextSeed() {
  if (pinged_count_ == seeds_.size()) return;
  const std::string& address = seeds_[pinged_count_++];
  ++pending_count_;
  // After a timeout, the next seed's handshake would start at the end of another queue.
  const Duration timeout = runtime_.network().UsesTls() ? timeout_ : GetPingTimeout(timeout_);
  transport_.Call({NodeId{}, address}, MessageType::kPing, wire::RequestHeader(), {}, timeout,
                  round_guard_.Wrap([this, address](const Result<Incoming>& reply) {
                    CountReply(address, reply);
                    FinishPendingStep();
                  }));
}

void ClusterBinding::FinishPendingStep() {
  if (!is_bound_ && --pending_count_ == 0) ConcludeRound();
}

void ClusterBinding::CountReply(const std::string& address, const Result<Incoming>& reply) {
  if (!reply) {
    if (last_error_.code() != StatusCode::kPermissionDenied) last_error_ = reply.error();
    return PingNextSeed();
  }
  if (absl::c_any_of(votes_, [&](const Vote& vote) { return vote.seed.id == reply->sender; })) {
    repeated_seeds_.insert(address);
    return PingNextSeed();
  }
  const ClusterId cluster_id = reply->cluster_id;
  const bool is_confirmed =
      pinned_id_ != ClusterId{}
          ? cluster_id == pinned_id_
          : absl::c_any_of(votes_, [&](const Vote& vote) { return vote.cluster_id == cluster_id; });
  votes_.push_back({{reply->sender, address}, cluster_id});
  if (is_confirmed && cluster_id != ClusterId{}) return Bind(cluster_id);
  if (pinned_id_ != ClusterId{} || votes_.size() > 1) return PingNextSeed();
  round_timer_ = runtime_.Schedule(std::min(timeout_ / 4, GetConfirmationDelay()), [this] {
    // A tie waits for every seed, and a silent one must not keep the others from being asked.
    ListInitializedVotes().size() <= 1 ? ConcludeRound() : PingMoreSeeds();
  });
}

std::vector<ClusterBinding::Vote> ClusterBinding::ListInitializedVotes() const {
  std::vector<Vote> votes = votes_;
  std::erase_if(votes, [](const Vote& vote) { return vote.cluster_id == ClusterId{}; });
  return votes;
}

void ClusterBinding::ConcludeRound() {
  const std::vector<Vote> initialized = ListInitializedVotes();
  const bool is_pinned = pinned_id_ != ClusterId{};
  // Two uninitialized seeds are a new cluster, and outvote one node of an existing cluster.
  const bool is_single_vote = !is_pinned && initialized.size() == 1 && votes_.size() <= 2;
  if (is_single_vote && !std::exchange(is_confirmation_started_, true)) {
    return ConfirmSingleVote(initialized.front());
  }
  if (is_single_vote && pending_count_ > 0) return;
  std::vector<std::string> descriptions;
  descriptions.reserve(initialized.size());
  for (const Vote& vote : initialized) {
    descriptions.push_back(
        fmt::format("{} is in cluster {:016x}", vote.seed.address, ToInteger(vote.cluster_id)));
  }
  bool is_permanent = votes_.empty() && last_error_.code() == StatusCode::kPermissionDenied;
  std::optional<Peer> uninitialized_seed;
  if (is_pinned && !votes_.empty()) {
    is_permanent = initialized.size() == seeds_.size();
    if (descriptions.empty())
      descriptions.push_back(votes_[0].seed.address + " is not initialized");
    last_error_ = MakeStatus(StatusCode::kInvalidArgument, "expected cluster {:016x}, but {}",
                             ToInteger(pinned_id_), fmt::join(descriptions, ", "));
  } else if (initialized.size() > 1) {
    is_permanent = true;
    last_error_ = MakeStatus(
        StatusCode::kInvalidArgument,
        "the seeds belong to different clusters: {}; correct the seeds, or give the cluster id",
        fmt::join(descriptions, ", "));
  } else if (!votes_.empty() && !is_single_vote) {
    unconfirmed_error_ = Status::Ok();
    last_error_ = {StatusCode::kUnavailable, "the cluster is not initialized; run `rpstore init`"};
    uninitialized_seed = absl::c_find_if(votes_, [](const Vote& vote) {
                           return vote.cluster_id == ClusterId{};
                         })->seed;
  }
  StopRound();
  round_timer_ = runtime_.Schedule(kRetryDelay, [this] { StartRound(); });
  const Status error = is_permanent ? std::exchange(last_error_, MakeNoReplyStatus()) : Status();
  for (auto& [deadline, waiter] : std::exchange(waiters_, {})) {
    if (is_permanent) {
      waiter.done(MakeError(error));
    } else if (uninitialized_seed && waiter.is_command) {
      waiter.done(*uninitialized_seed);
    } else {
      waiters_.emplace(deadline, std::move(waiter));
    }
  }
}

std::vector<std::string> ClusterBinding::ListOtherSeeds(const Vote& vote) const {
  const std::set<std::string> distinct_seeds(seeds_.begin(), seeds_.end());
  std::vector<std::string> seeds(distinct_seeds.begin(), distinct_seeds.end());
  std::erase_if(seeds, [&](const std::string& seed) {
    return seed == vote.seed.address || repeated_seeds_.contains(seed);
  });
  return seeds;
}

void ClusterBinding::ConfirmSingleVote(const Vote& vote) {
  if (votes_.size() == 1 && ListOtherSeeds(vote).empty()) return Bind(vote.cluster_id);
  unconfirmed_error_ = MakeStatus(
      StatusCode::kUnavailable,
      "only {} answers, and its cluster {:016x} has none of the other seeds: either their nodes "
      "have new addresses, or this seed belongs to another cluster. {}",
      vote.seed.address, ToInteger(vote.cluster_id), kClusterIdAdvice);
  wire::AdminRequest request;
  request.set_command("list-addresses");
  ++pending_count_;
  transport_.Call(vote.seed, MessageType::kInspect, request, {}, GetPingTimeout(timeout_),
                  round_guard_.Wrap([this, vote](const Result<Incoming>& incoming) {
                    wire::AdminReply reply;
                    if (incoming && incoming->ParseBody(reply)) MatchSeeds(vote, reply);
                    if (!is_bound_) PingMoreSeeds();
                    FinishPendingStep();
                  }));
}

// Either side may name a node that the other gives by its IP address or by another name.
void ClusterBinding::MatchSeeds(const Vote& vote, const wire::AdminReply& reply) {
  enum Side : std::uint8_t { kSeed, kListed };
  const auto spellings = std::make_shared<std::array<std::set<std::string>, 2>>();  // By Side.
  const auto add_spelling = [this, vote, spellings](Side side, const std::string& address) {
    const std::string& spelling = *(*spellings)[side].emplace(GetHostAddress(address)).first;
    if (is_bound_ || !(*spellings)[1 - side].contains(spelling) ||
        ListInitializedVotes().size() > 1)
      return;
    AcceptSingleVote(vote);
  };
  const std::array<std::vector<std::string>, 2> addresses = {
      ListOtherSeeds(vote), {reply.addresses().begin(), reply.addresses().end()}};
  for (const Side side : {kSeed, kListed}) {
    for (const std::string& address : addresses[side]) add_spelling(side, address);
  }
  for (const Side side : {kSeed, kListed}) {
    for (std::size_t index = 0; index < std::min(addresses[side].size(), kMaxResolvedAddresses);
         ++index) {
      if (is_bound_) return;
      ++pending_count_;
      runtime_.network().ResolveAddress(
          addresses[side][index],
          round_guard_.Wrap([this, add_spelling, side](const std::vector<std::string>& numeric) {
            for (const std::string& address : numeric) add_spelling(side, address);
            FinishPendingStep();
          }));
    }
  }
}

// The address that matched may have passed to the client's own cluster, which is silent.
void ClusterBinding::AcceptSingleVote(const Vote& vote) {
  unconfirmed_error_ =
      MakeStatus(StatusCode::kUnavailable,
                 "only {} of cluster {:016x} answers, and of several seeds two must agree. {}",
                 vote.seed.address, ToInteger(vote.cluster_id), kClusterIdAdvice);
  // A forced recovery must be possible through the last seed.
  if (absl::c_none_of(waiters_, [](const auto& entry) { return entry.second.is_command; })) return;
  runtime_.HitProbe("client.commands_bound_by_one_seed");
  is_bound_for_commands_ = true;
  AdoptCluster(vote.cluster_id);
  for (auto& [deadline, waiter] : std::exchange(waiters_, {})) {
    if (waiter.is_command) {
      waiter.done(Peer{});
    } else {
      waiters_.emplace(deadline, std::move(waiter));
    }
  }
}

// They would delay the first handshakes of other clients.
void ClusterBinding::CancelLateHandshakes() {
  const bool is_late = runtime_.Now() >= round_start_time_ + kConfirmationDelay;
  if (!is_late || !runtime_.network().UsesTls() || is_bound_for_commands_) return;
  for (const std::string& address : seeds_) transport_.CancelHandshake({NodeId{}, address});
}

void ClusterBinding::StopRound() {
  round_guard_.CancelAll();
  round_timer_ = nullptr;
  pinged_count_ = pending_count_ = 0;
  votes_.clear();
  repeated_seeds_.clear();
  is_confirmation_started_ = false;
}

void ClusterBinding::AdoptCluster(ClusterId cluster_id) {
  transport_.SetClusterId(cluster_id);
  confirmed_seeds_.clear();
  for (const Vote& vote : votes_) {
    if (vote.cluster_id == cluster_id) confirmed_seeds_.push_back(vote.seed);
  }
}

void ClusterBinding::Bind(ClusterId cluster_id) {
  is_bound_ = true;
  AdoptCluster(cluster_id);
  StopRound();
  CancelLateHandshakes();
  expiry_timer_ = nullptr;
  seeds_ = std::vector<std::string>();
  for (auto& [deadline, waiter] : std::exchange(waiters_, {})) waiter.done(Peer{});
}

}  // namespace rpstore::client
