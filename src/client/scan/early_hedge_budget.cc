#include "client/scan/early_hedge_budget.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace rpstore::client {
namespace {

// A request and its barrier take about as much CPU time as sending this much.
constexpr double kRequestCostBytes = 32 << 10;
constexpr double kMaxBalanceBytes = 2 << 20;
constexpr double kSaturatedPercent = 85;
constexpr double kMaxShare = 0.5;
// The share starts to fall this many percentage points before saturation.
constexpr double kRampPercent = 20;
constexpr Duration kLinkTimeConstant = std::chrono::milliseconds(500);

double ComputeDecay(Duration elapsed) { return std::exp(-1.0 * elapsed / kLinkTimeConstant); }

}  // namespace

void EarlyHedgeBudget::RecordReply(TimePoint send_time, TimePoint reply_time,
                                   std::size_t size_bytes, std::uint32_t busy_percent) {
  const auto reply_bytes = static_cast<double>(size_bytes);
  link_busy_fraction_ *= ComputeDecay(reply_time - std::exchange(reply_time_, reply_time));
  if (reply_bytes > kRequestCostBytes) {
    const TimePoint start_time = std::max(send_time, std::exchange(large_reply_time_, reply_time));
    link_busy_fraction_ += 1 - ComputeDecay(reply_time - start_time);
  }
  const double spare_percent =
      kSaturatedPercent - std::max<double>(busy_percent, 100 * link_busy_fraction_);
  AddBytes(kMaxShare * std::clamp(spare_percent / kRampPercent, -1.0, 1.0) *
           (kRequestCostBytes + reply_bytes));
}

bool EarlyHedgeBudget::TryWithdraw() {
  if (balance_bytes_ < kRequestCostBytes) return false;
  balance_bytes_ -= kRequestCostBytes;
  return true;
}

void EarlyHedgeBudget::ChargeDuplicate(std::size_t size_bytes) {
  AddBytes(-static_cast<double>(size_bytes));
}

void EarlyHedgeBudget::AddBytes(double size_bytes) {
  balance_bytes_ = std::clamp(balance_bytes_ + size_bytes, -kMaxBalanceBytes / 4, kMaxBalanceBytes);
}

}  // namespace rpstore::client
