#include "client/call_queue.h"

namespace rpstore::client {

void CallQueue::PushCall(TimePoint latest_start_time, Callback<bool> run) {
  std::unique_lock lock(mutex_);
  calls_.push_back({latest_start_time, std::move(run)});
  if (std::exchange(is_turn_posted_, true)) return;
  lock.unlock();
  runtime_.Post([this] { RunTurn(/*has_backlog=*/false); });
}

void CallQueue::RunTurn(bool has_backlog) {
  // The writes of one turn share requests, so a much shorter one would lower the capacity.
  constexpr Duration kMaxTurnTime = std::chrono::milliseconds(20);
  std::unique_lock lock(mutex_);
  if (taken_calls_.empty()) taken_calls_.swap(calls_);
  lock.unlock();
  TimePoint now = runtime_.Now();
  for (const TimePoint end_time = now + kMaxTurnTime; !taken_calls_.empty() && now < end_time;
       now = runtime_.Now()) {
    Call& call = taken_calls_.front();
    call.run(!has_backlog || now < call.latest_start_time);
    taken_calls_.pop_front();
  }
  lock.lock();
  is_turn_posted_ = !taken_calls_.empty() || !calls_.empty();
  if (is_turn_posted_) runtime_.Post([this] { RunTurn(/*has_backlog=*/true); });
}

}  // namespace rpstore::client
