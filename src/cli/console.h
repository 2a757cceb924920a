#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>

#include "rpstore/status.h"

namespace rpstore {

// Calls StandardOutput::Write. `bytes` should end with a line end, since processes may share a
// file.
Status WriteStandardOutput(std::string_view bytes);

// Like WriteStandardOutput, for a command that has changed records. Its error is therefore
// kOutcomeUnknown, since a refusal would claim that nothing is stored.
Status WriteChangeSummary(std::string_view text);
// Writes `line` and a line end to standard error. A full log does not stop a command.
void PrintDiagnostic(const std::string& line);

// Prints a record count to standard error every few seconds.
class ProgressPrinter {
 public:
  // `verb` is a past participle, such as "imported".
  explicit ProgressPrinter(std::string verb, std::string unit = "records")
      : verb_(std::move(verb)), unit_(std::move(unit)) {}

  void operator()(std::uint64_t record_count);

 private:
  using Clock = std::chrono::steady_clock;

  std::string verb_;
  std::string unit_;
  Clock::time_point start_time_ = Clock::now();
  Clock::time_point print_time_ = start_time_;
};

}  // namespace rpstore
