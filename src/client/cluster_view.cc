#include "client/cluster_view.h"

#include <absl/algorithm/container.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <limits>

#include "base/error.h"
#include "routing/wire_conversion.h"
#include "runtime/address.h"

namespace rpstore::client {
namespace {

constexpr std::size_t kMaxLearnedContacts = 16;
// Once the list is full, its last slots hold the members of the latest route.
constexpr std::ptrdiff_t kRecentContacts = 3;
constexpr std::size_t kMaxFormerContacts = 256;
constexpr std::size_t kPackedEntriesPerImageEntry = 8;
constexpr std::size_t kMaxInvalidatedEntries = 1024;
constexpr std::size_t kExpiryChecksPerBucket = 4;
constexpr std::uint64_t kMaxRetentionCutoffSeconds = std::uint64_t{1} << 40;  // Fits a Timestamp.
constexpr std::size_t kMaxFencedNodes = 4096;
// All members of a cached route may have been replaced, so every Nth attempt goes to another node.
// N is odd because every second attempt of a write goes to the presumed leader. After N attempts,
// if all members are suspected, only every Nth attempt goes to one of them.
constexpr std::uint32_t kContactRetryPeriod = 5;
// Members that refuse for less than this are probably in an election. Another node would forward
// the request to their silent former leader.
constexpr Duration kMaxElectionTime = std::chrono::milliseconds(300);

}  // namespace

ClusterView::ClusterView(Runtime& runtime, const NodeHealth& health,
                         const std::vector<Peer>& confirmed_seeds, const ClientOptions& options)
    : runtime_(runtime),
      health_(health),
      confirmed_seeds_(confirmed_seeds),
      max_routes_(std::max<std::size_t>(options.max_image_entries, 1)),
      seed_count_(options.seeds.size()),
      rank_multiplier_(runtime.random()() | 1),
      image_(options.max_image_entries),
      packed_index_(kPackedEntriesPerImageEntry *
                    std::min<std::size_t>(options.max_image_entries, UINT32_MAX)) {
  RP_CHECK(!options.seeds.empty());
  contacts_.reserve(seed_count_);
  for (const std::string& address : options.seeds) contacts_.push_back({NodeId{}, address});
  absl::c_shuffle(contacts_, runtime.random());  // All clients may have the same list.
}

void ClusterView::ApplyAdjustment(const wire::ImageAdjustment& adjustment) {
  for (const wire::Route& route : adjustment.routes()) {
    for (const std::uint64_t node : route.fenced()) AddFencedNode(NodeId{node});
  }
  for (const std::uint64_t node : adjustment.dead_nodes()) AddFencedNode(NodeId{node});
  is_transient_ = adjustment.transient();
  if (is_transient_) {
    for (const wire::Route& route : adjustment.routes()) {
      for (const wire::Member& member : route.members()) AddContact(FromWire(member));
    }
    packed_index_.Clear();
    return image_.Erase(KeyRange::All());
  }
  for (const wire::Route& route : adjustment.routes()) MergeRoute(FromWire(route));
  if (const auto cutoff_s = std::min(adjustment.retention_cutoff_s(), kMaxRetentionCutoffSeconds)) {
    image_.EraseExpired(Timestamp(std::chrono::seconds(cutoff_s)),
                        kExpiryChecksPerBucket * adjustment.buckets_size());
  }
  for (const wire::Bucket& bucket : adjustment.buckets()) image_.Insert(FromWire(bucket));
}

void ClusterView::AddFencedNode(NodeId node) {
  if (fenced_nodes_.size() >= kMaxFencedNodes) fenced_nodes_.erase(fenced_nodes_.begin());
  fenced_nodes_.insert(node);
}

// The image takes precedence over the pages, so its outdated entries are replaced.
bool ClusterView::InsertPage(wire::PackedPage page) {
  if (is_transient_ || !IsValidPage(page)) return false;
  const KeyRange range = FromWire(page.range());
  const auto is_in_image = [this](const KeyRange& keys) {
    return image_.FindFirst(keys.low, keys.high, /*reverse=*/false) != nullptr;
  };
  const PackedIndex::PageRange replaced = packed_index_.FindPages(range);
  bool has_move = false;
  if (replaced.begin() != replaced.end() || is_in_image(range)) {
    const std::vector<BucketDescriptor> entries = UnpackPage(page, range);
    for (const auto& [high, previous] : replaced) has_move |= EraseMovedEntries(previous, entries);
    for (const BucketDescriptor& entry : entries) {
      if (is_in_image(entry.range)) image_.Insert(entry);
    }
  }
  packed_index_.InsertPage(std::move(page));
  return has_move;
}

// The epoch of a joined entry is too low to replace them.
bool ClusterView::EraseMovedEntries(const wire::PackedPage& previous,
                                    std::span<const BucketDescriptor> entries) {
  bool has_move = false;
  for (const BucketDescriptor& former : UnpackPage(previous, KeyRange::All())) {
    for (const BucketDescriptor& entry : entries) {
      if (entry.group == former.group || !entry.slots.Overlaps(former.slots) ||
          !entry.range.Overlaps(former.range)) {
        continue;
      }
      has_move = true;
      const KeyRange moved = entry.range.Intersect(former.range);
      const SlotMask slots = entry.slots & former.slots;
      for (const BucketDescriptor& known : image_.List(moved, SIZE_MAX, false, slots)) {
        if (known.group == former.group)
          image_.Erase(known.range.Intersect(moved), known.slots & slots);
      }
    }
  }
  return has_move;
}

void ClusterView::UnpackEntries(const KeyRange& range, bool reverse, SlotMask slots) {
  while (const BucketDescriptor* first = image_.FindFirst(range.low, range.high, reverse, slots)) {
    if (reverse ? first->range.high < range.high : first->range.low > range.low) break;
    if ((slots -= first->slots).empty()) return;
  }
  for (const BucketDescriptor& entry : packed_index_.UnpackFirstPage(range, reverse)) {
    if (entry.slots.Overlaps(slots)) image_.Insert(entry);
  }
}

void ClusterView::InvalidateOwner(const KeyRegion& region, const OwnerHint& stale_owner) {
  if (stale_owner.group == GroupId{}) return;
  const auto is_stale = [&](const BucketDescriptor& entry) {
    return entry.group == stale_owner.group && entry.epoch <= stale_owner.max_epoch &&
           entry.slots.Overlaps(region.slots);
  };
  // An entry may join thousands of buckets, so none is erased if the reply has corrected `region`.
  if (const BucketDescriptor* known = image_.FindFirst(region.range.low, region.range.high,
                                                       /*reverse=*/false, region.slots);
      known != nullptr && !is_stale(*known) && known->range.Covers(region.range) &&
      known->slots.Covers(region.slots)) {
    return;
  }
  packed_index_.EraseEntries(region.range, is_stale);
  for (const BucketDescriptor& entry : image_.List(region.range, kMaxInvalidatedEntries)) {
    if (is_stale(entry)) {
      // Otherwise the older entries that this one hides would reappear.
      packed_index_.EraseEntries(entry.range, [&entry](const BucketDescriptor& packed) {
        return packed.slots.Overlaps(entry.slots) && packed.epoch <= entry.epoch;
      });
      image_.Erase(entry.range, entry.slots);
      runtime_.HitProbe("client.image_entry_invalidated");
    }
  }
}

OwnerHint ClusterView::FindOwner(std::string_view key) const {
  const BucketDescriptor* entry = image_.Find(key);
  if (entry != nullptr) return {entry->group, entry->epoch, entry->epoch, !entry->slots.IsAll()};
  const PackedOwner owner = packed_index_.FindOwner(key);
  return {owner.group, owner.epoch, owner.epoch, !owner.slots.IsAll()};
}

const GroupRoute* ClusterView::FindRoute(GroupId group) const {
  const auto route = routes_.find(group);
  return route == routes_.end() ? nullptr : route->second.get();
}

const Peer* ClusterView::FindLeader(GroupId group) const {
  const GroupRoute* route = FindRoute(group);
  if (route == nullptr) return nullptr;
  for (const Peer& member : route->members) {
    if (member.id == route->leader) return &member;
  }
  return nullptr;
}

const Peer& ClusterView::ChooseNode(GroupId group, const RetryState& retry, std::uint64_t rotation,
                                    NodeId avoided) const {
  const GroupRoute* route = FindRoute(group);
  const auto has_unsuspected_member = [&] {
    return route != nullptr && absl::c_any_of(route->members, [this](const Peer& member) {
             return health_.GetSuspicion(member) == Suspicion::kNone;
           });
  };
  const bool is_route_suspected =
      retry.failure_count >= kContactRetryPeriod && !has_unsuspected_member();
  const bool is_nth_attempt =
      (retry.failure_count + 1) % kContactRetryPeriod == 0 &&
      (runtime_.Now() >= retry.first_failure_time + kMaxElectionTime || !has_unsuspected_member());
  const bool asks_member = route != nullptr && is_nth_attempt == is_route_suspected;
  // Not the home node, which would serialize the parallel look-ups of a scan.
  if (!asks_member) rotation = runtime_.random()();
  absl::InlinedVector<const Peer*, 8> best_peers;
  std::size_t best_penalty = std::numeric_limits<std::size_t>::max();
  for (const Peer& peer : asks_member ? route->members : contacts_) {
    const std::size_t penalty =
        asks_member ? ComputePenalty(peer, retry, avoided != NodeId{} && peer.id == avoided)
                    : ComputeContactPenalty(peer, retry, avoided != NodeId{} && peer.id == avoided);
    if (penalty < best_penalty) best_peers.clear();
    best_penalty = std::min(best_penalty, penalty);
    if (penalty == best_penalty) best_peers.push_back(&peer);
  }
  return *best_peers[rotation % best_peers.size()];
}

const Peer& ClusterView::ChooseContact(GroupId group, const RetryState& retry) const {
  const GroupRoute* route = FindRoute(group);
  const auto is_avoided = [&](const Peer& peer) {
    // IAMs mostly name the members of the busiest groups, and all clients may share a few seeds.
    const bool is_seed = peer.id == NodeId{};
    if (is_seed == has_route_table_) return true;
    return route != nullptr && absl::c_any_of(route->members, [&](const Peer& member) {
             return member.address == peer.address;
           });
  };
  std::size_t best_index = 0;
  std::size_t best_penalty = std::numeric_limits<std::size_t>::max();
  for (std::size_t offset = 0; offset < contacts_.size(); ++offset) {
    const std::size_t index = (home_index_ + offset) % contacts_.size();
    const std::size_t penalty =
        ComputeContactPenalty(contacts_[index], retry, is_avoided(contacts_[index]));
    if (penalty >= best_penalty) continue;
    best_index = index;
    best_penalty = penalty;
  }
  const bool is_hedge = retry.failure_count == 0 && !retry.failed_peers.empty();
  if (!is_hedge) home_index_ = best_index;
  return contacts_[best_index];
}

void ClusterView::MergeRoute(const GroupRoute& update) {
  if (update.members.empty()) return;
  if (routes_.size() >= max_routes_ && !routes_.contains(update.group)) {
    // Group ids are random, so evicting the neighbor evicts a random route.
    const std::uint64_t origin = ToInteger(update.group);
    routes_.erase(absl::c_min_element(routes_, [origin](const auto& left, const auto& right) {
      return ToInteger(left.first) - origin < ToInteger(right.first) - origin;
    }));
  }
  std::unique_ptr<GroupRoute>& route = routes_[update.group];
  if (!route) route = std::make_unique<GroupRoute>();
  if (!MergeGroupRoute(*route, update)) return;
  ++route_change_count_;
  for (const Peer& member : update.members) AddContact(member);
}

void ClusterView::SampleContacts(std::span<const Peer> nodes) {
  has_route_table_ = true;
  neighbor_relays_.SelectRelays(nodes);
  contacts_.resize(seed_count_ + std::min(nodes.size(), kMaxLearnedContacts));
  // The order is random but fixed, so that the next table yields the same contacts.
  const auto get_rank = [this](const Peer& node) { return ToInteger(node.id) * rank_multiplier_; };
  std::ranges::partial_sort_copy(nodes, std::span(contacts_).subspan(seed_count_), {}, get_rank,
                                 get_rank);
}

void ClusterView::RecordFormerContact(const Peer& contact) {
  if (former_contacts_.size() == kMaxFormerContacts)
    former_contacts_.erase(former_contacts_.begin());
  former_contacts_[contact.address] = contact;
}

void ClusterView::AddContact(const Peer& peer) {
  for (auto contact = contacts_.begin() + seed_count_; contact != contacts_.end();) {
    if (contact->id != peer.id || contact->address == peer.address) {
      ++contact;
      continue;
    }
    RecordFormerContact(*contact);  // `peer` may come from an outdated route.
    contact = contacts_.erase(contact);
  }
  const auto known = std::find_if(contacts_.begin() + seed_count_, contacts_.end(),
                                  [&](const Peer& other) { return other.address == peer.address; });
  const bool is_full = contacts_.size() == seed_count_ + kMaxLearnedContacts;
  if (known != contacts_.end()) {
    known->id = peer.id;
    if (is_full && contacts_.end() - known <= kRecentContacts)
      std::rotate(known, known + 1, contacts_.end());
    return;
  }
  if (is_full) contacts_.erase(contacts_.end() - kRecentContacts);
  contacts_.push_back(peer);
}

void ClusterView::ReplaceUnreachableContacts() {
  const auto is_unreachable = [this](const Peer& peer) { return health_.NeedsProbe(peer); };
  if (!std::all_of(contacts_.begin() + seed_count_, contacts_.end(), is_unreachable)) return;
  // In an outage the running nodes are unreachable too, so none may be forgotten.
  for (const Peer& contact : std::span(contacts_).subspan(seed_count_))
    RecordFormerContact(contact);
  std::map<std::string, Peer> known_nodes = former_contacts_;
  for (const auto& [group, route] : routes_) {
    for (const Peer& member : route->members) {
      Peer& known = known_nodes.emplace(member.address, member).first->second;
      // The order of `routes_` varies by process, and must not choose among the ids of an address.
      if (!former_contacts_.contains(member.address)) known.id = std::max(known.id, member.id);
    }
  }
  if (known_nodes.size() <= contacts_.size() - seed_count_) return;
  contacts_.resize(seed_count_);
  for (const auto& [address, node] : known_nodes) contacts_.push_back(node);
  std::ranges::stable_sort(std::span(contacts_).subspan(seed_count_), {},
                           [this](const Peer& node) { return health_.GetNextProbeTime(node); });
  contacts_.resize(std::min(contacts_.size(), seed_count_ + kMaxLearnedContacts));
  home_index_ = seed_count_;
}

bool ClusterView::IsUnconfirmedSeed(const Peer& peer) const {
  return peer.id == NodeId{} && absl::c_none_of(confirmed_seeds_, [&](const Peer& seed) {
           return seed.address == peer.address;
         });
}

std::size_t ClusterView::ComputePenalty(const Peer& peer, const RetryState& retry,
                                        bool is_avoided) const {
  constexpr std::size_t kFailurePenalty = ToInteger(Suspicion::kUnreachable) + 1;
  std::size_t penalty = ToInteger(health_.GetSuspicion(peer));
  for (std::size_t index = 0; index < retry.failed_peers.size(); ++index) {
    const Peer& failed = retry.failed_peers[index];
    if (failed.address == peer.address && (failed.id == peer.id || !health_.IsWrongNode(failed)))
      penalty += (index + 1) * kFailurePenalty;
  }
  penalty = 2 * penalty + (is_avoided ? 1 : 0);
  return 2 * penalty + (IsUnconfirmedSeed(peer) ? 1 : 0);
}

// Nodes fail together, as in a zone, so a contact that is merely not suspected may be silent too.
// The event loops of one process do so even more often.
std::size_t ClusterView::ComputeContactPenalty(const Peer& peer, const RetryState& retry,
                                               bool is_avoided) const {
  const bool is_unverified =
      health_.NeedsProbe(peer) || (!retry.failed_peers.empty() && !health_.HasJustAnswered(peer));
  constexpr std::size_t kSiblingPenalty = 8 * ToInteger(Suspicion::kSilent);  // As if it were.
  const bool has_failed_sibling =
      health_.HasSilentSibling(peer) || absl::c_any_of(retry.failed_peers, [&](const Peer& failed) {
        return failed.address != peer.address &&
               GetHostAddress(failed.address) == GetHostAddress(peer.address);
      });
  return 2 * ComputePenalty(peer, retry, is_avoided) + (is_unverified ? 1 : 0) +
         (has_failed_sibling ? kSiblingPenalty : 0);
}

}  // namespace rpstore::client
