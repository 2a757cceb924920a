#include "membership/state_file.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/error.h"
#include "runtime/file_inventory.h"

namespace rpstore {

Status StateFile::Read(MessageBody& message) const {
  const Result<std::string> payload =
      ReadCheckedFile(runtime_.file_system(), path_, format_version_);
  if (!payload && payload.error().code() == StatusCode::kNotFound) {
    return WriteCheckedFile(runtime_.file_system(), path_, format_version_, "");
  }
  if (!payload && payload.error().code() != StatusCode::kCorruption) return payload.error();
  if (!payload || !message.ParseFromString(*payload)) {
    spdlog::warn("{} is damaged; its content will be recovered from other nodes", path_);
    corruptions_.CountCorruption(runtime_.GetWallTime());
    message.Clear();
  }
  return Status::Ok();
}

void StateFile::Write(const MessageBody& message, Callback<Status> done) {
  next_payload_ = message.SerializeAsString();
  next_callbacks_.push_back(std::move(done));
  StartNextWrite();
}

void StateFile::StartNextWrite() {
  if (writing_ || !next_payload_) return;
  writing_ = true;
  RunOnWorker(
      runtime_, WorkClass::kBackground,
      [&file_system = runtime_.file_system(), path = path_, version = format_version_,
       payload = *std::exchange(next_payload_, std::nullopt)] {
        // A file that was moved away would replace the new version when it is put back.
        RP_RETURN_IF_ERROR(CheckFileExists(file_system, path));
        return WriteCheckedFile(file_system, path, version, payload);
      },
      guard_.Wrap([this, callbacks = std::exchange(next_callbacks_, {})](Status status) mutable {
        writing_ = false;
        StartNextWrite();
        for (Callback<Status>& callback : callbacks) callback(status);
      }));
}

}  // namespace rpstore
