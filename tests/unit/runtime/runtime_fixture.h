#pragma once

#include <absl/functional/function_ref.h>
#include <gtest/gtest.h>

#include <memory>
#include <string>

#include "runtime/event_loop.h"
#include "simulated_runtime/world.h"
#include "support/local_resources.h"

namespace rpstore {

// Runs `loop` until `condition` holds. Returns false if it still does not after a minute.
[[nodiscard]] bool RunLoopUntil(EventLoop& loop, absl::FunctionRef<bool()> condition);

// Runs a test against the "real" and the "simulated" runtime, so that both keep one contract.
class RuntimeContractTest : public testing::TestWithParam<std::string> {
 protected:
  Runtime& runtime() { return IsReal() ? *loop_ : simulated_runtime_; }
  [[nodiscard]] bool RunUntil(absl::FunctionRef<bool()> condition) {
    return IsReal() ? RunLoopUntil(*loop_, condition) : world_.RunUntil(condition);
  }
  // Returns the path of `name` in an existing directory.
  std::string MakePath(const std::string& name);

 private:
  static bool IsReal() { return GetParam() == "real"; }

  TemporaryDirectory directory_;
  std::unique_ptr<EventLoop> loop_ = EventLoop::Create({}).value();
  SimulatedWorld world_{1};
  Runtime& simulated_runtime_ = world_.AddMachine().StartProcess();
};

}  // namespace rpstore
