#include "index/route_table_service.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/checksum.h"
#include "index/section_cache.h"

namespace rpstore {
namespace {

constexpr Duration kTableLifetime = std::chrono::milliseconds(200);
constexpr std::uint64_t kMeanPagesPerSection = 32;
constexpr std::size_t kMinServersPerSection = 3;
constexpr std::size_t kMaxServersPerSection = 32;

std::uint64_t ComputeScore(std::uint64_t section_hash, const Peer& node) {
  return ComputeChecksum({}, section_hash ^ ToInteger(node.id));
}

class RouteTableBuilder {
 public:
  explicit RouteTableBuilder(const Membership& membership) : membership_(membership) {
    AddGroups();
    if (membership.settings().addressing != Addressing::kIndex) return;
    AddSections();
    AddSectionServers();
    table_.set_has_summaries(HasSummaries(membership));
  }

  const wire::RouteTable& table() const { return table_; }

 private:
  std::uint32_t AddNode(const Peer& peer) {
    const auto [entry, is_new] = node_indexes_.try_emplace(peer.id, table_.nodes_size());
    if (is_new) ToWire(peer, *table_.add_nodes());
    return entry->second;
  }

  void AddGroups() {
    std::set<NodeId> fenced;
    for (const auto& [id, route] : membership_.groups()) {
      wire::RouteTable::Group& group = *table_.add_groups();
      group.set_group(ToInteger(id));
      group.set_version(route.version);
      group.set_term(ToInteger(route.term));
      for (const Peer& member : route.members) {
        group.add_members(AddNode(member));
        if (member.id == route.leader) group.set_leader(group.members_size());
      }
      fenced.insert(route.fenced.begin(), route.fenced.end());
    }
    for (const NodeId node : fenced) table_.add_fenced(ToInteger(node));
  }

  // A bound's own hash decides whether it starts a section, so a page split moves no other section.
  void AddSections() {
    std::size_t page_count = 0;
    for (const std::string& bound : membership_.page_bounds()) {
      // Half of the limit is left for the pages that a section gains while a client uses it.
      if (bound.empty() || ++page_count == SectionCache::kMaxPagesPerSection / 2 ||
          ComputeChecksum(bound) % kMeanPagesPerSection == 0) {
        table_.add_sections()->set_low(bound);
        page_count = 0;
      }
    }
  }

  // Each node serves the one section that it ranks highest by rendezvous hashing, which bounds the
  // requests that fill its cache. A section that too few chose takes its own best nodes.
  void AddSectionServers() {
    std::vector<std::uint64_t> section_hashes;
    for (const auto& section : table_.sections())
      section_hashes.push_back(ComputeChecksum(section.low()));
    std::vector<const Peer*> nodes;
    std::vector<std::vector<const Peer*>> servers(section_hashes.size());
    for (const auto& [id, node] : membership_.nodes()) {
      if (!node.up || node.mode != NodeMode::kActive) continue;
      nodes.push_back(&node.peer);
      const auto best = std::ranges::max_element(section_hashes, {}, [&](std::uint64_t hash) {
        return ComputeScore(hash, *nodes.back());
      });
      servers[best - section_hashes.begin()].push_back(&node.peer);
    }
    for (int index = 0; index < table_.sections_size(); ++index) {
      const bool has_enough = servers[index].size() >= kMinServersPerSection;
      std::vector<const Peer*>& candidates = has_enough ? servers[index] : nodes;
      const auto end =
          candidates.begin() +
          std::min(candidates.size(), has_enough ? kMaxServersPerSection : kMinServersPerSection);
      std::ranges::partial_sort(candidates, end, std::greater(), [&](const Peer* node) {
        return ComputeScore(section_hashes[index], *node);
      });
      for (auto node = candidates.begin(); node != end; ++node)
        table_.mutable_sections(index)->add_servers(AddNode(**node));
    }
  }

  const Membership& membership_;
  absl::flat_hash_map<NodeId, std::uint32_t> node_indexes_;
  wire::RouteTable table_;
};

}  // namespace

RouteTableService::RouteTableService(Runtime& runtime, Transport& transport,
                                     const Membership& membership)
    : runtime_(runtime), transport_(transport), membership_(membership) {
  transport.SetHandler(MessageType::kFetchRoutes,
                       [this](const Incoming& incoming) { HandleRequest(incoming.reply_token); });
}

void RouteTableService::HandleRequest(ReplyToken token) {
  if (table_.empty()) {
    table_ = Slice(RouteTableBuilder(membership_).table().SerializeAsString());
    checksum_ = ComputeChecksum(table_.view());
    expiry_timer_ = runtime_.Schedule(kTableLifetime, [this] { table_ = {}; });
  }
  wire::RouteTableChecksum reply;
  reply.set_checksum(checksum_);
  transport_.Reply(token, reply, {&table_, 1});
}

}  // namespace rpstore
