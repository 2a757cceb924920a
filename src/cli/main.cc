#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "cli/command.h"

int main(int argc, char** argv) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("rpstore"));
  spdlog::cfg::load_env_levels();
  return rpstore::RunCommandLine(argc, argv);
}
