#include "base/error.h"

#include <cstdlib>

namespace rpstore {

void AbortOnFailedCheck(const char* file, int line, std::string_view condition) {
  fmt::print(stderr, "{}:{}: check failed: {}\n", file, line, condition);
  std::abort();
}

}  // namespace rpstore
