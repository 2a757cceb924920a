#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

int main(int argc, char** argv) {
  // Constructs the logger before any thread starts. libspdlog is not instrumented, so TSan misses
  // the guard of its function-local static and reports a first use by two threads as a race.
  spdlog::default_logger();
  testing::InitGoogleMock(&argc, argv);
  return RUN_ALL_TESTS();
}
