#include "client/pushed_adjustments.h"

#include "client/context.h"
#include "routing/wire_conversion.h"

namespace rpstore::client {
namespace {

constexpr std::size_t kMaxUnclaimedBuckets = 256;
constexpr std::size_t kMaxNewOwners = 16;
// All readers of a range receive its IAM at the same instant. A random delay spreads their
// connection attempts.
constexpr Duration kMaxConnectDelay = std::chrono::milliseconds(10);

}  // namespace

PushedAdjustments::PushedAdjustments(Context& context) : context_(context) {
  context.transport->SetHandler(MessageType::kAdjustImage,
                                [this](const Incoming& incoming) { HandleAdjustment(incoming); });
}

bool PushedAdjustments::ClaimAdjustment(const KeyRange& range) {
  if (!unclaimed_) return false;
  const std::vector<BucketDescriptor> buckets = unclaimed_->List(range, kMaxUnclaimedBuckets);
  for (const BucketDescriptor& bucket : buckets) unclaimed_->Erase(bucket.range);
  return !buckets.empty();
}

void PushedAdjustments::HandleAdjustment(const Incoming& incoming) {
  wire::ImageAdjustment adjustment;
  if (context_.view.IsFenced(incoming.sender) || !incoming.ParseBody(adjustment)) return;
  ++context_.stats.iams;
  if (!unclaimed_) unclaimed_ = std::make_unique<Image>(kMaxUnclaimedBuckets);
  if (new_owners_.empty()) {
    connect_timer_ =
        context_.runtime.Schedule(Duration(context_.runtime.random()() % kMaxConnectDelay.count()),
                                  [this] { ConnectToNewOwners(); });
  }
  for (const wire::Bucket& message : adjustment.buckets()) {
    const BucketDescriptor bucket = FromWire(message);
    const BucketDescriptor* known = context_.view.image().FindFirst(
        bucket.range.low, bucket.range.high, /*reverse=*/false, bucket.slots);
    if (known != nullptr && known->epoch >= bucket.epoch) continue;
    unclaimed_->Insert(bucket);
    if (new_owners_.size() < kMaxNewOwners) new_owners_.insert(bucket.group);
  }
  context_.view.ApplyAdjustment(adjustment);
}

// A term check without a claim is the cheapest request that completes a connection's handshake.
void PushedAdjustments::ConnectToNewOwners() {
  for (const GroupId group : std::exchange(new_owners_, {})) {
    const Peer* leader = context_.reads.replicas.FindReadableLeader(group);
    if (leader == nullptr) continue;
    for (const Peer* peer : {leader, &context_.reads.replicas.ChooseFollower(group, 0)}) {
      context_.transport->Send(*peer, MessageType::kCheckTerm, wire::CheckTermRequest(), {});
    }
  }
}

}  // namespace rpstore::client
