#include "cli/console.h"

#include <cerrno>
#include <cstdio>
#include <cstring>

#include "base/error.h"

namespace rpstore {

Status WriteStandardOutput(std::string_view bytes) {
  if (std::fwrite(bytes.data(), 1, bytes.size(), stdout) == bytes.size() &&
      std::fflush(stdout) == 0 && std::ferror(stdout) == 0) {
    return Status::Ok();
  }
  return MakeStatus(StatusCode::kIoError, "cannot write to standard output: {}",
                    std::strerror(errno));
}

Status WriteChangeSummary(std::string_view text) {
  const Status status = WriteStandardOutput(text);
  if (status.ok()) return Status::Ok();
  return MakeStatus(StatusCode::kOutcomeUnknown, "{}; the lost output is: {}", status.message(),
                    text.substr(0, text.rfind('\n')));
}

void PrintDiagnostic(const std::string& line) {
  const std::string text = line + '\n';
  std::fwrite(text.data(), 1, text.size(), stderr);
}

void ProgressPrinter::operator()(std::uint64_t record_count) {
  constexpr std::chrono::seconds kPrintInterval{2};
  const Clock::time_point now = Clock::now();
  if (now - print_time_ < kPrintInterval) return;
  print_time_ = now;
  const std::chrono::duration<double> elapsed = now - start_time_;
  PrintDiagnostic(fmt::format("{} {} {} so far ({:.0f} per second)", verb_, record_count, unit_,
                              record_count / elapsed.count()));
}

}  // namespace rpstore
