#include "server/admission/execution_limiter.h"

namespace rpstore {
namespace {

// Scans of a group without a quorum wait until their deadline, and can reach the limit alone.
constexpr int kMaxExtraExecutionsPerGroup = 32;

}  // namespace

ExecutionTokens ExecutionLimiter::AcquireTokens(std::span<BucketGroup* const> groups) {
  if (node_token_.use_count() <= kMaxExecutions) return {{GroupId{}, node_token_}};
  absl::erase_if(extra_tokens_, [](const auto& entry) { return entry.second.use_count() == 1; });
  ExecutionTokens tokens;
  for (BucketGroup* group : groups) {
    std::shared_ptr<char>& token = extra_tokens_[group->replica().group()];
    if (!token) token = std::make_shared<char>();
    if (token.use_count() > kMaxExtraExecutionsPerGroup) return {};
    tokens.push_back({group->replica().group(), token});
  }
  return tokens;
}

}  // namespace rpstore
