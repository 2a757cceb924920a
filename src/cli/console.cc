#include "cli/console.h"

#include <cerrno>
#include <cstdio>
#include <cstring>

#include "base/error.h"

namespace rpstore {

Status WriteStandardOutput(std::string_view bytes) {
  if (std::fwrite(bytes.data(), 1, bytes.size(), stdout) == bytes.size() &&
      std::fflush(stdout) == 0) {
    return Status::Ok();
  }
  return MakeStatus(StatusCode::kIoError, "cannot write to standard output: {}",
                    std::strerror(errno));
}

void ProgressPrinter::operator()(std::uint64_t record_count) {
  constexpr std::chrono::seconds kPrintInterval{2};
  const Clock::time_point now = Clock::now();
  if (now - print_time_ < kPrintInterval) return;
  print_time_ = now;
  const std::chrono::duration<double> elapsed = now - start_time_;
  fmt::print(stderr, "{} {} records so far ({:.0f} per second)\n", verb_, record_count,
             record_count / elapsed.count());
}

}  // namespace rpstore
