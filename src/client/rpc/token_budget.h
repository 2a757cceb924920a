#pragma once

#include <algorithm>

namespace rpstore::client {

// Limits one kind of extra requests, such as retries or hedges, to a share of a client's successful
// ones. Time adds no tokens, so thousands of failing clients cannot sustain an overload.
class TokenBudget {
 public:
  static constexpr double kMaxTokens = 20;

  void RecordSuccess() { AddTokens(kTokensPerSuccess); }
  // Takes one token unless fewer than `reserve` would remain.
  [[nodiscard]] bool TryWithdraw(double reserve = 0) {
    if (tokens_ < 1 + reserve) return false;
    --tokens_;
    return true;
  }
  void Refund() { AddTokens(1); }

 private:
  static constexpr double kTokensPerSuccess = 0.05;

  void AddTokens(double count) { tokens_ = std::min(tokens_ + count, kMaxTokens); }

  double tokens_ = kMaxTokens;
};

}  // namespace rpstore::client
