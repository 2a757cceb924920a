#include "bucket/proposal_pacer.h"

#include <utility>

namespace rpstore::bucket {

void ProposalPacer::ScheduleProposal(bool is_concurrent, Task propose) {
  proposals_.push_back(std::move(propose));
  if (round_deferred_ || timer_) return;
  const Duration now = runtime_.GetWallTime().time_since_epoch();
  if (now / kInterval != last_round_interval_ || !(is_concurrent || last_round_was_shared_)) {
    return DeferRound();
  }
  runtime_.HitProbe("bucket.proposal_paced");
  timer_ = runtime_.Schedule(kInterval - now % kInterval, [this] { DeferRound(); });
}

void ProposalPacer::CountRequest(std::size_t mutation_count) {
  ++request_count_;
  if ((mutation_count_ += mutation_count) >= kFullRoundMutations) DeferRound();
}

void ProposalPacer::DeferRound() {
  timer_.reset();
  if (!std::exchange(round_deferred_, true)) runtime_.Defer(guard_.Wrap([this] { RunRound(); }));
}

void ProposalPacer::RunRound() {
  round_deferred_ = false;
  mutation_count_ = 0;
  last_round_was_shared_ = std::exchange(request_count_, 0) > 1;
  last_round_interval_ = runtime_.GetWallTime().time_since_epoch() / kInterval;
  for (Task& propose : std::exchange(proposals_, {})) propose();
}

}  // namespace rpstore::bucket
