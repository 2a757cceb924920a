#include "client/rpc/index_fetcher.h"

#include <algorithm>

#include "base/checksum.h"
#include "client/context.h"
#include "routing/wire_conversion.h"

namespace rpstore::client {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinFetchInterval = 2s;           // A server's cache is not fresher than this.
constexpr Duration kSectionlessTableLifetime = 60s;  // The cluster uses no index (RP*C).
constexpr Duration kFetchTimeout = 5s;
// A refresh is one request, and these forwards have cost at least as many.
constexpr int kForwardsPerSectionRefresh = 4;
constexpr int kReadsPerSectionRefresh = 8;
// Without a forward for this long, buckets move too rarely for those refreshes to pay off.
constexpr Duration kMaxForwardAge = 60s;
constexpr std::uint64_t kRouteChangesPerTableRefresh = 8;

}  // namespace

bool IndexFetcher::RequestOwner(std::string_view key, bool needs_history, bool is_read) {
  if (context_.view.is_transient()) return false;
  if (has_summaries_) {
    if (summaries_.RequestKey(key, needs_history, is_read)) return true;
    // The file may have shrunk.
    if (!table_lookup_.IsActiveSince(context_.runtime.Now() - kSectionlessTableLifetime))
      FetchTable();
    return false;
  }
  const auto entry = FindSection(key);
  if (entry == sections_.end()) {
    const Duration interval = has_table_ ? kSectionlessTableLifetime : kMinFetchInterval;
    if (!table_lookup_.IsActiveSince(context_.runtime.Now() - interval)) FetchTable();
    if (!table_lookup_.is_pending()) return false;
    table_lookup_.AddWaiter([this, key = std::string(key), needs_history, is_read] {
      RequestOwner(key, needs_history, is_read);
    });
    return true;
  }
  Section& section = entry->second;
  if (section.lookup.is_pending()) return true;
  if (IsRecent(section.lookup) && (section.has_history || !needs_history)) return false;
  section.has_history |= needs_history;
  FetchSection(entry, /*needs_pages=*/true);
  return true;
}

void IndexFetcher::AwaitOwner(std::string_view key, Task done) {
  if (has_summaries_) return summaries_.AwaitKey(key, std::move(done));
  const auto entry = FindSection(key);
  if (entry == sections_.end() && table_lookup_.is_pending()) {
    return table_lookup_.AddWaiter(
        [this, key = std::string(key), done = std::move(done)]() mutable {
          AwaitOwner(key, std::move(done));
        });
  }
  if (entry == sections_.end() || !entry->second.lookup.is_pending()) return done();
  entry->second.lookup.AddWaiter(std::move(done));
}

void IndexFetcher::RecordForward(std::string_view key) {
  if (context_.view.is_transient()) return;
  if (has_summaries_) {
    summaries_.RecordForward();
  } else {
    const auto entry = FindSection(key);
    if (entry == sections_.end()) return;
    Section& section = entry->second;
    if (section.fetch_time) last_forward_time_ = context_.runtime.Now();
    if (++section.forward_count >= kForwardsPerSectionRefresh && !IsRecent(section.lookup))
      FetchSection(entry, /*needs_pages=*/!section.fetch_time);
  }
  if (context_.view.route_change_count() >= route_change_count_ + kRouteChangesPerTableRefresh &&
      !IsRecent(table_lookup_)) {
    FetchTable();
  }
}

void IndexFetcher::RecordRead(std::string_view key) {
  if (context_.view.is_transient()) return;
  if (has_summaries_) return summaries_.RecordRead();
  if (last_forward_time_ < context_.runtime.Now() - kMaxForwardAge) return;
  const auto entry = FindSection(key);
  if (entry == sections_.end()) return;
  Section& section = entry->second;
  if (++section.read_count >= kReadsPerSectionRefresh && section.fetch_time &&
      !IsRecent(section.lookup)) {
    FetchSection(entry, /*needs_pages=*/false);
  }
}

bool IndexFetcher::IsRecent(const HedgedLookup& lookup) const {
  return lookup.IsActiveSince(context_.runtime.Now() - kMinFetchInterval);
}

IndexFetcher::SectionMap::iterator IndexFetcher::FindSection(std::string_view key) {
  const auto next = sections_.upper_bound(key);
  return next == sections_.begin() ? sections_.end() : std::prev(next);
}

void IndexFetcher::FetchTable() {
  auto send = [this, retry = RetryState()](int /*attempt*/, Callback<bool> done) mutable {
    context_.runtime.HitProbe("client.routes_fetched");
    const Peer node = context_.view.ChooseContact(GroupId{}, retry);
    retry.AddFailedPeer(node);
    context_.transport->Call(
        node, MessageType::kFetchRoutes, wire::RequestHeader(), {}, kFetchTimeout,
        [this, node, send_time = context_.runtime.Now(),
         done = std::move(done)](const Result<Incoming>& answer) mutable {
          if (answer) latency_.RecordSample(context_.runtime.Now() - send_time);
          wire::RouteTableChecksum reply;
          google::protobuf::Arena arena;
          auto& table = *google::protobuf::Arena::CreateMessage<wire::RouteTable>(&arena);
          const bool is_valid = context_.ParseReply(node, answer, reply).ok() &&
                                reply.checksum() == ComputeChecksum(answer->attachment.view()) &&
                                table.ParseFromArray(answer->attachment.data(),
                                                     static_cast<int>(answer->attachment.size()));
          if (is_valid) {
            summaries_.SetFirstNode(node);
            ApplyTable(table);
          }
          done(is_valid);
        });
  };
  table_lookup_.Start(context_.runtime, *context_.transport, GetHedgeDelay(), std::move(send));
}

void IndexFetcher::ApplyTable(const wire::RouteTable& table) {
  const auto list_nodes = [&table](const auto& indexes) {
    std::vector<Peer> nodes;
    nodes.reserve(indexes.size());
    for (const std::uint32_t index : indexes) {
      if (std::cmp_less(index, table.nodes_size())) {
        nodes.push_back(FromWire(table.nodes(static_cast<int>(index))));
      }
    }
    return nodes;
  };
  for (const std::uint64_t node : table.fenced()) context_.view.AddFencedNode(NodeId{node});
  for (const wire::RouteTable::Group& group : table.groups()) {
    GroupRoute route{.group = GroupId{group.group()},
                     .version = group.version(),
                     .members = list_nodes(group.members()),
                     .term = Term{group.term()}};
    if (group.leader() != 0 && group.leader() <= route.members.size()) {
      route.leader = route.members[group.leader() - 1].id;
    }
    context_.view.MergeRoute(route);
  }
  std::vector<Peer> all_nodes;
  for (const wire::Member& node : table.nodes()) all_nodes.push_back(FromWire(node));
  context_.view.SampleContacts(all_nodes);
  route_change_count_ = context_.view.route_change_count();

  has_table_ = true;
  has_summaries_ = table.has_summaries();
  if (has_summaries_) return;
  SectionMap previous = std::exchange(sections_, {});
  for (const wire::RouteTable::Section& section : table.sections()) {
    std::vector<std::uint32_t> indexes(section.servers().begin(), section.servers().end());
    std::shuffle(indexes.begin(), indexes.end(), context_.runtime.random());
    indexes.resize(std::min<std::size_t>(indexes.size(), HedgedLookup::kMaxAttempts));
    std::vector<Peer> servers = list_nodes(indexes);
    if (servers.empty()) continue;
    sections_.insert(previous.extract(section.low()));
    sections_[section.low()].servers = std::move(servers);
  }
  std::erase_if(previous, [](const auto& entry) { return !entry.second.lookup.is_pending(); });
  sections_.merge(previous);
}

void IndexFetcher::FetchSection(SectionMap::iterator entry, bool needs_pages) {
  Section& section = entry->second;
  section.forward_count = section.read_count = 0;
  const auto next = std::next(entry);
  const KeyRange range{entry->first, next == sections_.end() ? GetEndKey() : next->first};
  wire::SectionRequest request;
  ToWire(range, *request.mutable_range());
  request.set_omits_history(!section.has_history);
  if (needs_pages) {
    for (const std::uint64_t digest : context_.view.packed_index().ListDigests(range)) {
      request.add_known_digests(digest);
    }
  } else {
    const Duration age = context_.runtime.Now() - section.fetch_time.value_or(TimePoint());
    request.set_max_move_age_ms(std::clamp<std::int64_t>(age / 1ms, 1, UINT32_MAX));
  }
  section.fetch_time = context_.runtime.Now();
  auto send = [this, &section, request = std::move(request)](int attempt, Callback<bool> done) {
    context_.runtime.HitProbe("client.section_fetched");
    const Peer node = section.servers[attempt % section.servers.size()];
    context_.transport->Call(node, MessageType::kFetchSection, request, {}, kFetchTimeout,
                             [this, node, send_time = context_.runtime.Now(),
                              done = std::move(done)](const Result<Incoming>& answer) mutable {
                               if (answer)
                                 latency_.RecordSample(context_.runtime.Now() - send_time);
                               wire::SectionReply reply;
                               const bool is_valid = context_.ParseReply(node, answer, reply).ok();
                               for (const std::string& bytes : reply.pages()) {
                                 wire::PackedPage page;
                                 if (page.ParseFromString(bytes))
                                   context_.view.InsertPage(std::move(page));
                               }
                               for (const wire::Bucket& bucket : reply.moved_buckets())
                                 context_.view.InsertBucket(FromWire(bucket));
                               if ((!is_valid || reply.has_split()) && !IsRecent(table_lookup_))
                                 FetchTable();
                               done(is_valid);
                             });
  };
  std::ranges::stable_sort(section.servers, {}, [this](const Peer& node) {
    return std::pair(context_.health.GetSuspicion(node),
                     context_.transport->NeedsTlsHandshake(node));
  });
  const bool needs_handshake = context_.transport->NeedsTlsHandshake(section.servers.front());
  section.lookup.Start(context_.runtime, *context_.transport,
                       latency_.GetHedgeDelay(needs_handshake), std::move(send));
}

}  // namespace rpstore::client
