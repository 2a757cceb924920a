#include "base/error.h"

#include <unistd.h>

#include <cstdlib>

namespace rpstore {

void AbortOnFailedCheck(const char* file, int line, std::string_view condition) {
  // If standard error is blocked, SIGALRM ends the process, whose other threads would keep running.
  constexpr unsigned kPrintTimeoutSeconds = 2;
  alarm(kPrintTimeoutSeconds);
  fmt::print(stderr, "{}:{}: check failed: {}\n", file, line, condition);
  alarm(0);
  std::abort();
}

}  // namespace rpstore
