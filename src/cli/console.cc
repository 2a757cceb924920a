#include "cli/console.h"

#include <cstdio>

#include "base/error.h"
#include "cli/standard_output.h"

namespace rpstore {

Status WriteStandardOutput(std::string_view bytes) {
  return StandardOutput::GetInstance().Write(bytes);
}

Status WriteChangeSummary(std::string_view text) {
  Status status = WriteStandardOutput(text);
  if (status.ok()) status = StandardOutput::GetInstance().CheckClose();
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
