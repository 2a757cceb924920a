#pragma once

#include <set>
#include <span>
#include <vector>

#include "index/index.pb.h"
#include "index/index_context.h"
#include "routing/image.h"

namespace rpstore {

// The siblings of the spread ranges that this node's groups own. It lets a write's leader teach a
// client all slots of a range in one reply. The entries are hints.
//
// A handoff tells its target nothing about the other slots. So after each handoff of a spread
// range, the source's leader sends the siblings that it knows to the leaders of all of them, and
// each leader relays them to its followers.
class SiblingDirectory {
 public:
  explicit SiblingDirectory(IndexContext& context) : context_(context) {}

  void RecordEvent(const BucketEvent& event);
  void HandlePublication(const wire::DescriptorPublication& message);
  std::vector<BucketDescriptor> ListSiblings(const KeyRange& range) const;

 private:
  static constexpr std::size_t kMaxEntries = 1024;

  void RecordSiblings(std::span<const BucketDescriptor> siblings);
  void SendToLeaders(std::span<const BucketDescriptor> siblings);
  // Sends to the other members of those groups of `siblings` that this node leads.
  void RelayToFollowers(std::span<const BucketDescriptor> siblings);
  void SendSiblings(std::span<const BucketDescriptor> siblings, const std::set<NodeId>& recipients,
                    bool relayed);

  IndexContext& context_;
  Image entries_{kMaxEntries};
};

}  // namespace rpstore
