#include "http/write_submitter.h"

#include <algorithm>
#include <optional>

#include "client/client_memory_control.h"
#include "client/deadline_writes.h"

namespace rpstore {
namespace {

using Clock = std::chrono::steady_clock;

// The client's state for one mutation, and its status.
constexpr std::size_t kMutationOverheadBytes = 256;
// Writes for unavailable ranges may keep this fraction of a budget for which others wait.
constexpr std::size_t kBudgetPerBlockedByte = 32;
constexpr std::chrono::seconds kMaxBudgetWait{30};

}  // namespace

struct WriteSubmitter::Submission {
  const WriteSubmitter submitter;
  std::vector<Mutation> mutations;
  Done done;
  const std::size_t other_bytes = 0;
  const std::size_t mutation_bytes = EstimateMemoryBytes(mutations);
  const std::size_t overhead_bytes = mutations.size() * kMutationOverheadBytes;
  const Clock::time_point start_time = Clock::now();
  std::optional<MemoryReservation> write_reservation;  // Of a large request.
  std::atomic<bool> is_submitted = false;
};

WriteSubmitter::WriteSubmitter(const ApiCall& call, BootTime caller_deadline)
    : client_(call.client),
      caller_deadline_(caller_deadline),
      request_memory_(call.request.memory),
      write_budget_(*call.request.write_budget),
      abandonment_flag_(call.request.abandonment_flag) {}

std::size_t WriteSubmitter::EstimateMemoryBytes(const std::vector<Mutation>& mutations) {
  std::size_t size_bytes = 0;
  for (const Mutation& mutation : mutations)
    size_bytes += mutation.key.size() + mutation.value.size() + kMutationOverheadBytes;
  return size_bytes;
}

void WriteSubmitter::SubmitMutations(std::vector<Mutation> mutations, std::size_t other_bytes,
                                     Done done) const {
  const std::shared_ptr<Submission> submission(
      new Submission{*this, std::move(mutations), std::move(done), other_bytes});
  const auto set_reclaimer = [&](MemoryReservation& reservation) {
    reservation.SetReclaimer(
        std::bind_front(&ReclaimMemory, std::weak_ptr(submission), reservation.GetMaxBytes()));
  };
  set_reclaimer(*request_memory_);
  if (!abandonment_flag_) return StartWrite(submission);
  set_reclaimer(submission->write_reservation.emplace(write_budget_));
  submission->write_reservation->WaitForSize(submission->mutation_bytes,
                                             [submission] { StartWrite(submission); });
}

void WriteSubmitter::StartWrite(const std::shared_ptr<Submission>& submission) {
  const WriteSubmitter& submitter = submission->submitter;
  // The next waiter must start while this call is pending, or the client could close before it.
  const auto finish = [submission](const std::vector<Status>& statuses, bool has_timed_out) {
    if (submission->write_reservation) submission->write_reservation->ShrinkTo(0);
    std::exchange(submission->done, nullptr)(statuses, has_timed_out);
  };
  Status refusal;
  if (submitter.abandonment_flag_ && *submitter.abandonment_flag_) {
    refusal = {StatusCode::kUnavailable, "not sent: the caller has closed its connection"};
  } else if (Clock::now() - submission->start_time > kMaxBudgetWait) {
    refusal = {StatusCode::kOverloaded, "not sent: earlier large writes took too long"};
  }
  if (!refusal.ok())
    return finish(std::vector(std::exchange(submission->mutations, {}).size(), refusal), true);
  DeadlineWrites::WriteAsync(
      submitter.client_, std::move(submission->mutations), submitter.caller_deadline_,
      [finish, deadline = Clock::now() + ClientOptions().timeout](
          const std::vector<Status>& statuses) { finish(statuses, Clock::now() >= deadline); });
  submission->is_submitted = true;
}

// One call takes at most as much of the client's memory as all of them together.
void WriteSubmitter::ReclaimMemory(const std::weak_ptr<Submission>& reference,
                                   std::size_t budget_bytes) {
  const std::shared_ptr<Submission> submission = reference.lock();
  if (!submission || !submission->is_submitted) return;
  ClientMemoryControl::LimitBlockedWrites(
      submission->submitter.client_, budget_bytes / kBudgetPerBlockedByte,
      [submission](std::size_t pending_bytes) {
        if (!submission->done) return;
        if (submission->write_reservation)
          submission->write_reservation->ShrinkTo(pending_bytes + submission->overhead_bytes);
        // A pending mutation may also exist as a request.
        submission->submitter.request_memory_->ShrinkTo(
            2 * std::min(pending_bytes, submission->mutation_bytes) + submission->overhead_bytes +
            submission->other_bytes);
      });
}

}  // namespace rpstore
