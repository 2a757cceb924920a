#include "group/state_rebuilder.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace rpstore::replication {
namespace {

// A pass reads every file. One that is likely to fail again waits for the longer of these.
constexpr std::int64_t kMinRetryDelayTicks = ToTicks(std::chrono::seconds(15));
constexpr std::int64_t kRetryDelayPerPassDuration = 20;

}  // namespace

bool StateRebuilder::CanStart() const {
  return context_.options.rebuild_state_file != nullptr && !done_ &&
         context_.tick_count >= next_start_tick_ && checkpointer_.checkpoint().pin != nullptr;
}

void StateRebuilder::Start(Callback<Outcome> done) {
  done_ = std::move(done);
  start_tick_ = context_.tick_count;
  remaining_names_ = checkpointer_.checkpoint().file_names;
  RebuildNextFile();
}

// The directory's queue keeps the job from overlapping with the removal of the state directory.
void StateRebuilder::RebuildNextFile() {
  if (remaining_names_.empty()) return Finish();
  std::string name = std::move(remaining_names_.back());
  remaining_names_.pop_back();
  const auto is_rebuilt = std::make_shared<bool>(false);
  checkpointer_.directory().EnqueueWork(
      [rebuild_file = context_.options.rebuild_state_file, is_rebuilt,
       path = checkpointer_.GetStatePath() + "/" + name](FileSystem& file_system) {
        const Result<bool> result = rebuild_file(file_system, path);
        *is_rebuilt = result.value_or(false);
        return result ? Status::Ok() : result.error();
      },
      guard_.Wrap([this, name, is_rebuilt](const Status& status) {
        RecordResult(name, status, *is_rebuilt);
        RebuildNextFile();
      }));
}

void StateRebuilder::RecordResult(const std::string& name, const Status& status, bool is_rebuilt) {
  if (is_rebuilt) {
    spdlog::warn("rebuilt the damaged file {}/{} from its parity", checkpointer_.GetStatePath(),
                 name);
    context_.runtime.HitProbe("group.state_file_rebuilt");
    rebuilt_files_.Increment();
    ++outcome_.rebuilt_file_count;
  }
  // A later checkpoint may have released the file.
  if (status.ok() || !absl::c_linear_search(checkpointer_.checkpoint().file_names, name)) return;
  spdlog::error("cannot rebuild a file from its parity: {}", status.ToString());
  context_.runtime.HitProbe("group.state_file_not_rebuilt");
  if (outcome_.status.ok()) outcome_.status = status;
}

void StateRebuilder::Finish() {
  if (!outcome_.status.ok() || outcome_.rebuilt_file_count == 0) {
    const std::int64_t pass_ticks = context_.tick_count - start_tick_;
    next_start_tick_ = context_.tick_count +
                       std::max(kMinRetryDelayTicks, kRetryDelayPerPassDuration * pass_ticks);
  }
  std::exchange(done_, nullptr)(std::exchange(outcome_, {}));
}

}  // namespace rpstore::replication
