#pragma once

#include <gtest/gtest.h>

// Marks an expected failure. `condition` states the correct behaviour, which the bug `name` of
// the README violates. The test fails once it holds, so that a fix removes the mark.
#define EXPECT_KNOWN_BUG(name, condition) \
  EXPECT_FALSE(condition) << "the known bug " << (name) << " did not occur; expect the condition"

// The same for a bug that occurs only on some schedules: if `condition` is false, the test ends as
// skipped. It must therefore follow every other assertion.
#define EXPECT_INTERMITTENT_KNOWN_BUG(name, condition) \
  if (!(condition)) GTEST_SKIP() << "the known bug " << (name) << " occurred"
