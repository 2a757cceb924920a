#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <memory>
#include <span>

#include "bucket/bucket_group.h"

namespace rpstore {

// Counts an execution against the limit of `group`, or against the node's if that is zero.
struct ExecutionToken {
  GroupId group{};
  std::shared_ptr<char> reference;
};
using ExecutionTokens = absl::InlinedVector<ExecutionToken, 1>;

// Bounds the scan requests of one class that a node has in progress.
class ExecutionLimiter {
 public:
  static constexpr int kMaxExecutions = 2048;

  // Returns none if the node, and one of `groups`, are both at their limit of executions.
  ExecutionTokens AcquireTokens(std::span<BucketGroup* const> groups);

 private:
  // Each execution holds a copy, so the use count also falls when one is dropped unfinished.
  std::shared_ptr<char> node_token_ = std::make_shared<char>();
  // The same for each group's executions beyond the node's limit.
  absl::flat_hash_map<GroupId, std::shared_ptr<char>> extra_tokens_;
};

}  // namespace rpstore
