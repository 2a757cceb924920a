#include "simulation/harness/sim_logger.h"

#include <spdlog/cfg/env.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>

namespace rpstore {
namespace {

class SimulationFlag final : public spdlog::custom_flag_formatter {
 public:
  explicit SimulationFlag(const SimulatedWorld& world) : world_(world) {}

  void format(const spdlog::details::log_msg& /*message*/, const std::tm& /*time*/,
              spdlog::memory_buf_t& output) override {
    const SimulatedMachine* machine = world_.running_machine();
    fmt::format_to(std::back_inserter(output), "{:.6f} {:<8}",
                   std::chrono::duration<double>(world_.Now().time_since_epoch()).count(),
                   machine != nullptr ? machine->name() : "-");
  }

  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<SimulationFlag>(world_);
  }

 private:
  const SimulatedWorld& world_;
};

}  // namespace

SimLogger::SimLogger(const SimulatedWorld& world) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>();
  formatter->add_flag<SimulationFlag>('*', world).set_pattern("%* %L %v");
  spdlog::set_formatter(std::move(formatter));
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
}

SimLogger::~SimLogger() { spdlog::set_pattern("%+"); }

}  // namespace rpstore
