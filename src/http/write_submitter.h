#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "http/endpoints.h"
#include "runtime/runtime.h"

namespace rpstore {

// Passes the mutations of one request to the client that all requests share. Those of large
// requests first wait in order for HttpRequest::write_budget, so they neither reach the client's
// limit of pending writes nor spend their timeout behind each other. While other requests wait for
// memory, mutations for an unavailable range keep only a part of theirs.
class WriteSubmitter {
 public:
  // `has_timed_out` says that the write, or its wait for the budget, took its whole timeout.
  using Done = std::function<void(const std::vector<Status>& statuses, bool has_timed_out)>;

  WriteSubmitter(const ApiCall& call, BootTime caller_deadline);

  // Returns at least what the client counts for `mutations`.
  static std::size_t EstimateMemoryBytes(const std::vector<Mutation>& mutations);

  // `other_bytes` is the request's memory besides `mutations`. `done` may run inline.
  void SubmitMutations(std::vector<Mutation> mutations, std::size_t other_bytes, Done done) const;

 private:
  struct Submission;

  static void StartWrite(const std::shared_ptr<Submission>& submission);
  static void ReclaimMemory(const std::weak_ptr<Submission>& reference, std::size_t budget_bytes);

  Client& client_;
  const BootTime caller_deadline_;
  const std::shared_ptr<MemoryReservation> request_memory_;
  MemoryBudget& write_budget_;
  const std::shared_ptr<const std::atomic<bool>> abandonment_flag_;  // Null for a small request.
};

}  // namespace rpstore
