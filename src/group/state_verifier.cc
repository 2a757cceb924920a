#include "group/state_verifier.h"

#include <utility>

namespace rpstore::replication {
namespace {

constexpr std::int64_t kRetryDelayTicks = ToTicks(std::chrono::seconds(3));

}  // namespace

void StateVerifier::Start(Callback<Status> done) {
  done_ = std::move(done);
  checkpoint_ = checkpointer_.checkpoint();
  VerifyNextFile();
}

void StateVerifier::Reset() {
  guard_.CancelAll();
  checkpoint_ = {};
  done_ = nullptr;
}

void StateVerifier::VerifyNextFile() {
  const auto verify_file = context_.options.verify_state_file;
  if (checkpoint_.file_names.empty() || verify_file == nullptr) return Finish(Status::Ok());
  RunOnWorker(
      context_.runtime, WorkClass::kBackground,
      [&file_system = context_.runtime.file_system(), verify_file,
       path = checkpointer_.GetStatePath() + "/" + checkpoint_.file_names.back()] {
        return verify_file(file_system, path);
      },
      guard_.Wrap([this](const Status& status) {
        if (!status.ok()) return Finish(status);
        checkpoint_.file_names.pop_back();
        VerifyNextFile();
      }));
}

void StateVerifier::Finish(const Status& status) {
  if (!status.ok()) next_start_tick_ = context_.tick_count + kRetryDelayTicks;
  checkpoint_ = {};
  std::exchange(done_, nullptr)(status);
}

}  // namespace rpstore::replication
