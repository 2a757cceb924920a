#include "unit/group/toy_state_machine.h"

#include <absl/algorithm/container.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include "base/error.h"

namespace rpstore {
namespace {

std::pair<std::string, std::string> ParseCommand(std::string_view command) {
  return absl::StrSplit(std::string(command), absl::MaxSplits('=', 1));
}

}  // namespace

Status ToyStateMachine::VerifyFile(FileSystem& file_system, const std::string& path) {
  const auto contents = ReadCheckedFile(file_system, path, 1);
  if (!contents) return contents.error();
  if (ParseCommand(*contents).second != kDamagedValue) return Status::Ok();
  return MakeStatus(StatusCode::kCorruption, "{} is damaged", path);
}

void ToyStateMachine::Open(const std::string& directory, const std::string& manifest,
                           Callback<Result<Checkpoint>> done) {
  if (open_hangs_) return;
  directory_ = directory;
  const Checkpoint checkpoint{manifest, absl::StrSplit(manifest, ',', absl::SkipEmpty())};
  for (const std::string& name : checkpoint.file_names) {
    const auto command =
        ReadCheckedFile(runtime_.file_system(), fmt::format("{}/{}", directory, name), 1);
    if (!command) return done(MakeError(command.error()));
    file_names_[records_.insert(ParseCommand(*command)).first->first] = name;
  }
  *registration_ = this;
  done(checkpoint);
}

void ToyStateMachine::CreateCheckpoint(Callback<Result<Checkpoint>> done) {
  EXPECT_FALSE(suspended_);
  if (checkpoints_fail_) return done(MakeError(StatusCode::kDiskFull, "injected"));
  Checkpoint checkpoint;
  for (const auto& [key, value] : records_) {
    if (!file_names_.contains(key)) {
      const std::string name = fmt::format("{:016x}.toy", runtime_.random()());
      const Status status = WriteCheckedFile(runtime_.file_system(), directory_ + "/" + name, 1,
                                             fmt::format("{}={}", key, value));
      if (!status.ok()) return done(MakeError(status));
      file_names_[key] = name;
    }
    checkpoint.file_names.push_back(file_names_[key]);
  }
  checkpoint.manifest = absl::StrJoin(checkpoint.file_names, ",");
  done(std::move(checkpoint));
}

StateMachine::ApplyResult ToyStateMachine::Apply(LogPosition position, const Slice& command) {
  suspended_ = command.view().starts_with(kSuspendingPrefix) && !suspended_;
  if (suspended_) {
    resume_timer_ = runtime_.Schedule(suspension_time_, [this] { replica_.ResumeApply(); });
    return ApplyResult::kSuspended;
  }
  EXPECT_EQ(applied_commands_.emplace(position.index, command.view()).first->second, command.view())
      << "at index " << ToInteger(position.index);
  const auto [key, value] = ParseCommand(command.view());
  records_[key] = value;
  file_names_.erase(key);
  if (auto proposal = proposals_.extract(position)) proposal.mapped()(Status::Ok());
  return ApplyResult::kApplied;
}

bool ToyStateMachine::IsAffecting(const Slice& command, std::span<const KeyRange> ranges) const {
  const std::string key = ParseCommand(command.view()).first;
  return absl::c_any_of(ranges, [&](const KeyRange& range) { return range.Contains(key); });
}

void ToyStateMachine::OnLeadershipChanged(bool is_leader) {
  EXPECT_EQ(replica_.IsLeader(), is_leader);
  for (auto& proposal : std::exchange(proposals_, {})) {
    proposal.second(Status(StatusCode::kOutcomeUnknown, "leadership changed"));
  }
}

void ToyStateMachine::Write(const std::string& key, const std::string& value,
                            Callback<Status> done) {
  const Result<LogPosition> position = replica_.Propose(Slice(key + "=" + value), urgency_);
  if (!position) return done(position.error());
  proposals_[*position] = std::move(done);
}

void ToyStateMachine::Read(const std::string& key, Duration timeout,
                           Callback<Result<std::string>> done) {
  replica_.StartReadBarrier({KeyRange::ForKey(key)}, {timeout},
                            [this, key, done = std::move(done)](const Status& status) mutable {
                              if (!status.ok()) return done(MakeError(status));
                              EXPECT_FALSE(suspended_);
                              done(records_.contains(key) ? records_.at(key) : "");
                            });
}

}  // namespace rpstore
