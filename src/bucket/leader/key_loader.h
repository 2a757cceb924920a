#pragma once

#include <deque>
#include <string>

#include "bucket/leader/leader_context.h"

namespace rpstore::bucket {

// Reads the stored versions of keys for a leader, a bounded number at a time. A failed read closes
// the replica's state, unless the replica already runs with known damage.
class KeyLoader {
 public:
  explicit KeyLoader(LeaderContext& context) : context_(context) {}

  // `done` receives whether `key` is stored, and may run inline.
  void LoadKey(std::string key, Callback<Result<bool>> done);
  // Returns an error while the reads make no progress.
  Status CheckDisk() const;

 private:
  struct Request {
    std::string key;
    Callback<Result<bool>> done;
  };

  void StartReads();
  void FinishRead(Request request, const Status& status);

  LeaderContext& context_;
  std::deque<Request> queue_;
  int running_count_ = 0;
  bool is_starting_ = false;
  TimePoint progress_time_;
  CallbackGuard guard_;
};

}  // namespace rpstore::bucket
