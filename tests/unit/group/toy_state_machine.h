#pragma once

#include <map>
#include <string>

#include "group/replica.h"

namespace rpstore {

// The commands that any replica applied, by index.
using AppliedCommands = std::map<LogIndex, std::string>;

// A map with the one command "key=value". A checkpoint has one checked file per key.
class ToyStateMachine final : public StateMachine {
 public:
  // Applying a key with this prefix suspends once.
  static constexpr std::string_view kSuspendingPrefix = "suspend";
  // A file with this value opens but fails verification, like a segment with a damaged block.
  static constexpr std::string_view kDamagedValue = "damaged";

  // `*registration` points to this object while it is open. The test fails if an applied command
  // contradicts `applied_commands`.
  ToyStateMachine(Runtime& runtime, Replica& replica, AppliedCommands& applied_commands,
                  ToyStateMachine** registration)
      : runtime_(runtime),
        replica_(replica),
        applied_commands_(applied_commands),
        registration_(registration) {}
  ~ToyStateMachine() override { *registration_ = nullptr; }

  static Status VerifyFile(FileSystem& file_system, const std::string& path);

  void Open(const std::string& directory, const std::string& manifest,
            Callback<Result<Checkpoint>> done) override;
  void CreateCheckpoint(Callback<Result<Checkpoint>> done) override;
  ApplyResult Apply(LogPosition position, const Slice& command) override;
  bool IsAffecting(const Slice& command, std::span<const KeyRange> ranges) const override;
  void OnLeadershipChanged(bool is_leader) override;

  void Write(const std::string& key, const std::string& value, Callback<Status> done);
  // A missing key has the empty value.
  void Read(const std::string& key, Duration timeout, Callback<Result<std::string>> done);
  const std::map<std::string, std::string>& records() const { return records_; }
  void set_checkpoints_fail(bool fail) { checkpoints_fail_ = fail; }
  void set_open_hangs(bool hangs) { open_hangs_ = hangs; }
  void set_urgency(Urgency urgency) { urgency_ = urgency; }
  void set_suspension_time(Duration time) { suspension_time_ = time; }

 private:
  Urgency urgency_ = Urgency::kHigh;
  Runtime& runtime_;
  Replica& replica_;
  AppliedCommands& applied_commands_;
  ToyStateMachine** registration_;
  std::string directory_;
  std::map<std::string, std::string> records_;
  // The file of each key that is unchanged since it was last stored.
  std::map<std::string, std::string> file_names_;
  std::map<LogPosition, Callback<Status>> proposals_;
  bool checkpoints_fail_ = false;
  bool open_hangs_ = false;
  bool suspended_ = false;
  Duration suspension_time_ = std::chrono::milliseconds(2);
  std::unique_ptr<Timer> resume_timer_;
};

}  // namespace rpstore
