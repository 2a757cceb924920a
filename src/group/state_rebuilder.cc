#include "group/state_rebuilder.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <utility>

#include "storage/read_failure.h"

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

void StateRebuilder::Start(bool is_state_closed, Callback<Outcome> done) {
  done_ = std::move(done);
  start_tick_ = context_.tick_count;
  remaining_names_ = checkpointer_.checkpoint().file_names;
  is_state_closed ? VerifyNewerFiles() : RebuildNextFile();
}

void StateRebuilder::VerifyNewerFiles() {
  is_verifying_newer_files_ = true;
  checkpointer_.directory().EnqueueWork(
      [verify_file = context_.options.verify_state_file, path = checkpointer_.GetStatePath(),
       older_names =
           std::set(remaining_names_.begin(), remaining_names_.end())](FileSystem& file_system) {
        const auto names = file_system.ListDirectory(path);
        if (!names) return names.error();
        for (const std::string& name : *names) {
          if (older_names.contains(name)) continue;
          Status status = verify_file(file_system, fmt::format("{}/{}", path, name));
          if (HasWrongContents(status)) return status;
        }
        return Status::Ok();
      },
      guard_.Wrap([this](const Status& status) {
        is_verifying_newer_files_ = false;
        has_found_damage_ |= HasWrongContents(status);
        RebuildNextFile();
      }));
}

// The directory's queue keeps the job from overlapping with the removal of the state directory.
void StateRebuilder::RebuildNextFile() {
  if (remaining_names_.empty()) return Finish();
  std::string name = std::move(remaining_names_.back());
  remaining_names_.pop_back();
  const auto is_rebuilt = std::make_shared<bool>(false);
  const auto& find_open_file = checkpointer_.checkpoint().find_open_file;
  checkpointer_.directory().EnqueueWork(
      [rebuild_file = context_.options.rebuild_state_file, is_rebuilt,
       open_file = find_open_file ? find_open_file(name) : nullptr,
       path = checkpointer_.GetStatePath() + "/" + name](FileSystem& file_system) {
        const Result<bool> result = rebuild_file(file_system, path, open_file.get());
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
    spdlog::warn("rebuilt the damaged file {}/{} from its parity or its cached contents",
                 checkpointer_.GetStatePath(), name);
    context_.runtime.HitProbe("group.state_file_rebuilt");
    rebuilt_files_.Increment();
    has_replaced_files_ = true;
  }
  has_found_damage_ |= is_rebuilt || HasWrongContents(status);
  // A later checkpoint may have released the file.
  if (status.ok() || !absl::c_linear_search(checkpointer_.checkpoint().file_names, name)) return;
  spdlog::error("cannot rebuild a file from its parity: {}", status.ToString());
  context_.runtime.HitProbe("group.state_file_not_rebuilt");
  has_failed_ = true;
}

void StateRebuilder::Finish() {
  const Outcome outcome{.has_replaced_files = std::exchange(has_replaced_files_, false),
                        .is_repaired = !std::exchange(has_failed_, false) && has_found_damage_};
  if (outcome.is_repaired) {
    has_found_damage_ = false;
  } else {
    const std::int64_t pass_ticks = context_.tick_count - start_tick_;
    next_start_tick_ = context_.tick_count +
                       std::max(kMinRetryDelayTicks, kRetryDelayPerPassDuration * pass_ticks);
  }
  std::exchange(done_, nullptr)(outcome);
}

}  // namespace rpstore::replication
