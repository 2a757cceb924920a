// The changes command.

#include <thread>

#include "base/error.h"
#include "cli/connection_flags.h"
#include "cli/console.h"
#include "cli/range_flags.h"
#include "cli/standard_output.h"
#include "runtime/posix_file_system.h"
#include "transfer/change_format.h"

namespace rpstore {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::uint32_t kCursorFileVersion = 1;
// A save takes three syncs. An older cursor only repeats output, so few batches cause one.
constexpr std::chrono::seconds kMinSaveInterval{1};
constexpr std::chrono::seconds kRetryDelay{1};

struct ChangesArguments {
  ScanQuery query;
  Base64Bounds base64_bounds;
  std::string shard = "0/1";
  std::optional<std::string> cursor_file;
  bool follow = false;
  std::chrono::nanoseconds interval = std::chrono::milliseconds(100);
};

// Prints windows, and saves a cursor only once the output before it is durable or consumed.
class ChangePrinter {
 public:
  ChangePrinter(Client& client, ChangeOptions options, std::optional<std::string> cursor_path)
      : client_(client),
        options_(std::move(options)),
        cursor_path_(std::move(cursor_path)),
        saved_cursor_(options_.cursor) {}

  // The result is an error of the output or the cursor file. That of the window is in ChangeEnd.
  Result<ChangeEnd> PrintWindow() {
    Status status;
    ChangeEnd end = client_.ReadChanges(options_, [&](const ChangeBatch& batch) {
      status = PrintBatch(batch);
      return status.ok();
    });
    if (!status.ok()) return MakeError(std::move(status));
    options_.cursor = end.cursor;
    return end;
  }

  Status SaveCursorIfDue() {
    const bool is_due = has_unsaved_output_ && Clock::now() >= next_save_time_;
    // Without a file, the next run would take the copy for empty, and report no erasure.
    return is_due || saved_cursor_.empty() ? SaveCursor() : Status::Ok();
  }

  Status SaveCursor() {
    if (!cursor_path_ || options_.cursor == saved_cursor_) return Status::Ok();
    RP_RETURN_IF_ERROR(StandardOutput::GetInstance().WaitUntilDelivered());
    const Status status =
        WriteCheckedFile(GetPosixFileSystem(), *cursor_path_, kCursorFileVersion, options_.cursor);
    if (!status.ok()) return {StatusCode::kIoError, "cannot save the cursor: " + status.message()};
    saved_cursor_ = options_.cursor;
    has_unsaved_output_ = false;
    next_save_time_ = Clock::now() + kMinSaveInterval;
    return Status::Ok();
  }

 private:
  Status PrintBatch(const ChangeBatch& batch) {
    buffer_.clear();
    AppendChangeLines(batch, buffer_);
    RP_RETURN_IF_ERROR(StandardOutput::GetInstance().AppendLines(buffer_));
    options_.cursor = batch.cursor;
    has_unsaved_output_ = true;
    return SaveCursorIfDue();
  }

  Client& client_;
  ChangeOptions options_;  // The cursor follows the output.
  const std::optional<std::string> cursor_path_;
  std::string saved_cursor_;
  bool has_unsaved_output_ = false;
  Clock::time_point next_save_time_ = Clock::time_point::min();
  std::string buffer_;
};

Result<ChangeOptions> MakeOptions(const ChangesArguments& arguments) {
  ScanQuery query = arguments.query;
  if (Status status = arguments.base64_bounds.Decode(query.from, query.to); !status.ok()) {
    return MakeError(std::move(status));
  }
  const Result<ResolvedScanQuery> resolved = ResolveScanQuery(
      query, std::chrono::time_point_cast<Timestamp::duration>(Timestamp::clock::now()));
  if (!resolved) return MakeError(resolved.error());
  const Result<Shard> shard = ParseShard(arguments.shard);
  if (!shard) return MakeError(shard.error());
  if (!resolved->time_range_description.empty()) {
    PrintDiagnostic(fmt::format("Reading the changes of {}", resolved->time_range_description));
  }
  ChangeOptions options = ChangeOptions::ForScan(resolved->options, *shard, "");
  if (!arguments.cursor_file) return options;
  const Result<std::string> cursor = ReadCheckedFile(GetPosixFileSystem(), *arguments.cursor_file,
                                                     kCursorFileVersion, OpenMode::kReadOnly);
  if (!cursor && cursor.error().code() != StatusCode::kNotFound) {
    return MakeError(StatusCode::kInvalidArgument, "--cursor-file holds no cursor: {}",
                     cursor.error().message());
  }
  options.cursor = cursor.value_or("");
  return options;
}

Status PrintChanges(ChangePrinter& printer) {
  Result<ChangeEnd> end = printer.PrintWindow();
  if (end && end->status.ok() && end->was_resumed) end = printer.PrintWindow();
  if (!end) return end.error();
  RP_RETURN_IF_ERROR(printer.SaveCursor());
  return end->status;
}

Status FollowChanges(ChangePrinter& printer, std::chrono::nanoseconds interval) {
  while (true) {
    const Clock::time_point start_time = Clock::now();
    const Result<ChangeEnd> end = printer.PrintWindow();
    if (!end) return end.error();
    RP_RETURN_IF_ERROR(printer.SaveCursorIfDue());
    const StatusCode code = end->status.code();
    if (code == StatusCode::kUnavailable || code == StatusCode::kOverloaded) {
      PrintDiagnostic(fmt::format("Retrying after {}", end->status.ToString()));
      std::this_thread::sleep_for(kRetryDelay);
    } else if (code != StatusCode::kOk) {
      return end->status;
    } else if (!end->was_resumed) {
      std::this_thread::sleep_until(start_time + interval);
    }
  }
}

Status RunChanges(Client& client, const ChangesArguments& arguments) {
  if (arguments.interval < std::chrono::milliseconds(1) ||
      arguments.interval > std::chrono::hours(24)) {
    return {StatusCode::kInvalidArgument, "--interval must be from 1ms to 24h"};
  }
  std::shared_ptr<File> cursor_lock;
  if (arguments.cursor_file) {
    RP_RETURN_IF_ERROR(StandardOutput::GetInstance().CheckDeliveryIsObservable());
    // Two runs would interleave their windows, so that an older value could follow a newer one.
    const auto lock = GetPosixFileSystem().LockFile(*arguments.cursor_file + ".lock");
    if (!lock) return {StatusCode::kIoError, "cannot use the cursor: " + lock.error().message()};
    cursor_lock = *lock;
  }
  Result<ChangeOptions> options = MakeOptions(arguments);
  if (!options) return options.error();
  ChangePrinter printer(client, std::move(*options), arguments.cursor_file);
  return arguments.follow ? FollowChanges(printer, arguments.interval) : PrintChanges(printer);
}

void AddChangesCommand(Command& root) {
  Command command = root.AddSubcommand(
      "changes", "Print what has changed in a range since a cursor, as JSON Lines");
  const auto arguments = std::make_shared<ChangesArguments>();
  AddRangeOptions(command, arguments->query);
  arguments->base64_bounds.AddTo(command);
  for (const char* name : {"--from", "--to", "--prefix", "--from-base64", "--to-base64"}) {
    command.AllowEmptyValue(name);
  }
  command.AddOption("--shard", &arguments->shard,
                    "I/N: only the routes of part I of N, counting from 0");
  command.AddOption("--cursor-file", &arguments->cursor_file,
                    "Holds the position between runs; if it is absent, print every record");
  command.AddFlag("--follow", &arguments->follow, "Keep printing changes until interrupted");
  command.AddOption("--interval", &arguments->interval, "How often --follow asks for changes");
  SetClientAction(command, [arguments](Client& client) { return RunChanges(client, *arguments); });
}

const CommandRegistration kRegistration(AddChangesCommand);

}  // namespace
}  // namespace rpstore
