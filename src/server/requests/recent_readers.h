#pragma once

#include <span>
#include <vector>

#include "index/locator.h"
#include "node_context/node_context.h"

namespace rpstore {

// Pushes an IAM to the clients that have just scanned a range when that range moves, so that their
// next scan needs no second round trip. See journal/hot-tail-scans.md.
class RecentReaders {
 public:
  static constexpr Duration kMaxReadAge = std::chrono::seconds(10);

  RecentReaders(const NodeContext& context, Locator& locator);

  // Records that the caller of `token` has scanned buckets that span [low, high).
  void RecordRead(ReplyToken token, std::string_view low, std::string_view high);

 private:
  struct Read {
    ReplyToken token;
    KeyRange range;
    TimePoint time;
  };

  void PushAdjustment(std::span<const BucketDescriptor> moved_buckets);

  const NodeContext& context_;
  const AdjustmentBuilder& adjustments_;
  prometheus::Counter& pushed_adjustments_;
  std::vector<Read> reads_;  // A ring buffer, whose slots reuse the memory of their keys.
  std::size_t read_count_ = 0;
};

}  // namespace rpstore
