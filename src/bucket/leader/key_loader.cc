#include "bucket/leader/key_loader.h"

#include <utility>

#include "base/error.h"

namespace rpstore::bucket {
namespace {

// Concurrent reads of one block are not shared, so a higher limit would repeat more of them.
constexpr int kMaxRunningReads = 16;
// The same as for a read that a committed entry waits for.
constexpr Duration kReadTimeout = std::chrono::seconds(2);

}  // namespace

void KeyLoader::LoadKey(std::string key, Callback<Result<bool>> done) {
  if (running_count_ == 0) progress_time_ = context_.host.runtime.Now();
  queue_.push_back({std::move(key), std::move(done)});
  StartReads();
}

Status KeyLoader::CheckDisk() const {
  if (running_count_ == 0 || context_.host.runtime.Now() - progress_time_ < kReadTimeout) return {};
  return MakeStatus(StatusCode::kUnavailable,
                    "a read for an insert of group {:016x} does not finish",
                    ToInteger(context_.state.group));
}

void KeyLoader::StartReads() {
  if (std::exchange(is_starting_, true)) return;  // Inline completions must not recurse.
  while (running_count_ < kMaxRunningReads && !queue_.empty()) {
    Request request = std::move(queue_.front());
    queue_.pop_front();
    ++running_count_;
    const std::string key = request.key;
    context_.state.store->LoadKey(
        key, guard_.Wrap([this, request = std::move(request)](const Status& status) mutable {
          FinishRead(std::move(request), status);
        }));
  }
  is_starting_ = false;
}

void KeyLoader::FinishRead(Request request, const Status& status) {
  --running_count_;
  progress_time_ = context_.host.runtime.Now();
  if (status.ok()) {
    request.done(context_.state.store->FindCached(request.key).state == Lookup::State::kFound);
  } else {
    // The store reports damage too, but only after `done` could have proposed the entry.
    if (status.code() == StatusCode::kCorruption) {
      context_.replica.ReportDamagedFile(status);
    } else {
      context_.replica.ReportCorruption(status);
    }
    request.done(MakeError(status));
  }
  StartReads();
}

}  // namespace rpstore::bucket
