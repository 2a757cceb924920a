#pragma once

#include <list>

#include "controller/controller_context.h"

namespace rpstore {

// The moves that this node has offered or accepted, for as long as the smoothed rates and the
// gossiped samples do not reflect them. Without it, every round would move the same excess again.
class LoadForecast {
  struct Move {
    placement::LoadChanges changes;
    TimePoint completion_time = TimePoint::max();
  };

 public:
  using MoveHandle = std::list<Move>::iterator;

  explicit LoadForecast(ControllerContext& context) : context_(context) {}

  // The handle is valid until it is passed to CompleteMove or CancelMove.
  MoveHandle AddMove(placement::LoadChanges changes);
  void CompleteMove(MoveHandle move, Duration delay = {});
  void CancelMove(MoveHandle move) { moves_.erase(move); }
  std::size_t GetMoveCount() const { return moves_.size(); }

  // Valid until control returns to the loop.
  placement::LoadModel BuildModel();

 private:
  ControllerContext& context_;
  std::list<Move> moves_;
  // When the gossiped total of writes was last as high as the local groups suggest.
  TimePoint agreement_time_ = context_.runtime.Now();
};

}  // namespace rpstore
