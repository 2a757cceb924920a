#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include "base/error.h"
#include "cli/allocator.h"
#include "cli/command.h"

int main(int argc, char** argv) {
  // A closed standard stream must keep failing, and no socket or data file may take its number.
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) >= 0) continue;
    RP_CHECK(open("/dev/null", descriptor == STDIN_FILENO ? O_WRONLY : O_RDONLY) == descriptor);
  }
  rpstore::SetMemoryRetention(rpstore::kLongMemoryRetention);
  spdlog::set_default_logger(spdlog::stderr_logger_mt("rpstore"));
  spdlog::cfg::load_env_levels();
  // A server, or a benchmark with thousands of clients, needs many sockets.
  rlimit descriptors{};
  RP_CHECK(getrlimit(RLIMIT_NOFILE, &descriptors) == 0);
  descriptors.rlim_cur = descriptors.rlim_max;
  setrlimit(RLIMIT_NOFILE, &descriptors);
  return rpstore::RunCommandLine(argc, argv);
}
