#include "server/requests/recent_redirects.h"

#include <algorithm>

namespace rpstore {
namespace {

using std::chrono::milliseconds;

constexpr std::size_t kMaxEntries = 64;
constexpr Duration kMaxIdleTime = milliseconds(1000);
// The handoffs of one placement decision commit within this time.
constexpr Duration kMaxCommitSpread = milliseconds(250);
constexpr Duration kAdjustmentLifetime = milliseconds(10);
// A bucket with fewer redirects may have no other client.
constexpr std::size_t kMinRedirectCount = 3;
constexpr std::size_t kMaxAdjustmentBytes = 1536;  // Without the routes.
constexpr std::size_t kBucketOverheadBytes = 24;

}  // namespace

RecentRedirects::Adjustment RecentRedirects::RecordRedirect(const BucketDescriptor& bucket,
                                                            TimePoint now) {
  std::erase_if(entries_,
                [now](const Entry& entry) { return now - entry.last_time > kMaxIdleTime; });
  auto requested = std::ranges::find_if(entries_, [&bucket](const Entry& entry) {
    return entry.bucket.epoch == bucket.epoch && entry.bucket == bucket;
  });
  if (requested == entries_.end()) {
    if (entries_.size() == kMaxEntries)
      entries_.erase(std::ranges::min_element(entries_, {}, &Entry::last_time));
    requested = entries_.insert(entries_.end(), {.bucket = bucket, .first_time = now});
  }
  requested->last_time = now;
  ++requested->redirect_count;

  const auto first = std::ranges::lower_bound(entries_, requested->first_time - kMaxCommitSpread,
                                              {}, &Entry::first_time);
  if (now >= first->adjustment_expiry_time) {
    first->adjustment = BuildAdjustment({first, entries_.end()});
    first->adjustment_expiry_time = now + kAdjustmentLifetime;
  }
  return first->adjustment;
}

RecentRedirects::Adjustment RecentRedirects::BuildAdjustment(std::span<const Entry> entries) const {
  if (entries.size() == 1) return nullptr;  // The reply names the requested bucket anyway.
  std::vector<BucketDescriptor> buckets;
  std::size_t size_bytes = 0;
  for (const Entry& entry : entries) {
    if (entry.redirect_count < kMinRedirectCount) continue;
    const KeyRange& range = entry.bucket.range;
    size_bytes += range.low.size() + range.high.size() + kBucketOverheadBytes;
    if (size_bytes > kMaxAdjustmentBytes) break;
    buckets.push_back(entry.bucket);
  }
  if (buckets.empty()) return nullptr;
  auto adjustment = std::make_shared<wire::ImageAdjustment>();
  adjustments_.Append(buckets, *adjustment);
  return adjustment;
}

}  // namespace rpstore
