#include "workload/history/checker.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <random>

namespace rpstore::history {
namespace {

using enum OperationKind;
using enum ViolationKind;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr StatusCode kUnknown = StatusCode::kOutcomeUnknown;

// Builds a sequential history in which every operation has its own client.
class CheckerTest : public testing::Test {
 protected:
  Operation& Add(OperationKind kind, const std::string& key, const std::string& value = "",
                 StatusCode status = StatusCode::kOk) {
    const auto start_ns = static_cast<std::int64_t>(10 * operations_.size());
    operations_.push_back({.kind = kind,
                           .client = operations_.size(),
                           .start_ns = start_ns,
                           .end_ns = start_ns + 5,
                           .status = status,
                           .key = key,
                           .end_key = "z",
                           .value = value.empty() ? ValueHash::kAbsent : HashValue(value)});
    return operations_.back();
  }

  // Each character of `keys` is a returned key with the value "1".
  Operation& AddScan(const std::string& keys) {
    Operation& scan = Add(kScan, "a");
    for (const char key : keys) scan.records.push_back({{key}, HashValue("1")});
    return scan;
  }

  void InsertKeys(const std::string& keys) {
    for (const char key : keys) Add(kInsert, {key}, "1");
  }

  std::vector<ViolationKind> FindViolations(const CheckOptions& options = {}) const {
    std::vector<ViolationKind> kinds;
    for (const Violation& violation : CheckHistory(operations_, options).violations) {
      kinds.push_back(violation.kind);
    }
    return kinds;
  }

  std::vector<Operation> operations_;
};

TEST_F(CheckerTest, AcceptsEveryKindOfOperation) {
  InsertKeys("abcb");
  Add(kInsert, "b", "2", StatusCode::kAlreadyExists);
  AddScan("abc");
  AddScan("ab").limit = 2;
  AddScan("a").status = StatusCode::kUnavailable;
  AddScan("cba").reverse = true;
  Add(kEraseRange, "b");
  Add(kGet, "c", "", StatusCode::kNotFound);
  Add(kGet, "a", "", StatusCode::kUnavailable);
  AddScan("a");
  EXPECT_THAT(FindViolations(), IsEmpty());
}

TEST_F(CheckerTest, AFilteredScanOmitsExactlyTheOtherClasses) {
  Add(kPut, "a", "1").value_class = 1;
  Add(kPut, "b", "2").value_class = 2;
  Add(kPut, "c", "3");
  AddScan("a").value_class = 1;
  AddScan("").value_class = 3;
  EXPECT_THAT(FindViolations(), IsEmpty());
  AddScan("").value_class = 2;
  EXPECT_THAT(FindViolations(), ElementsAre(kIncompleteScan));
}

TEST_F(CheckerTest, DetectsAFilteredScanThatReturnsAnOverwrittenValueOrAnotherClass) {
  Add(kPut, "a", "1").value_class = 1;
  Add(kPut, "a", "2").value_class = 2;
  Add(kPut, "b", "1").value_class = 2;
  AddScan("ab").value_class = 1;
  EXPECT_THAT(FindViolations(), ElementsAre(kNotLinearizable, kNotLinearizable));
}

TEST_F(CheckerTest, OnlyAnUnknownWriteOfAnotherClassExplainsAnOmission) {
  Add(kPut, "a", "1").value_class = 1;
  Add(kPut, "a", "2", kUnknown).value_class = 1;
  AddScan("").value_class = 1;
  EXPECT_THAT(FindViolations(), ElementsAre(kIncompleteScan));
  operations_[1].value_class = 2;
  EXPECT_THAT(FindViolations(), IsEmpty());
}

TEST_F(CheckerTest, DetectsLostWrite) {
  InsertKeys("a");
  Add(kGet, "a", "", StatusCode::kNotFound);
  EXPECT_THAT(FindViolations(), ElementsAre(kLostWrite));
}

TEST_F(CheckerTest, DetectsIncompleteScanInItsShardOnly) {
  InsertKeys("abc");
  AddScan("ab");
  EXPECT_THAT(FindViolations({.shard = {"", "c"}}), IsEmpty());
  EXPECT_THAT(FindViolations({.shard = {"c", "d"}}), ElementsAre(kIncompleteScan));
}

TEST_F(CheckerTest, DetectsGapInLimitedReverseScan) {
  InsertKeys("abcd");
  AddScan("db").reverse = true;
  operations_.back().limit = 2;
  EXPECT_THAT(FindViolations(), ElementsAre(kIncompleteScan));
}

TEST_F(CheckerTest, DetectsMalformedScans) {
  InsertKeys("abz");
  AddScan("ba");
  AddScan("abz");
  AddScan("ab").limit = 1;
  AddScan("aab");
  EXPECT_THAT(FindViolations(),
              ElementsAre(kMalformedScan, kMalformedScan, kMalformedScan, kDuplicateKey));
}

TEST_F(CheckerTest, DetectsRefusedAndUnwrittenRecords) {
  Add(kPut, "a", "1", StatusCode::kOverloaded);
  AddScan("ab");
  EXPECT_THAT(FindViolations(), ElementsAre(kRefusedWriteApplied, kUnwrittenRecord));
}

TEST_F(CheckerTest, UnknownWriteAppliesLateButAtMostOnce) {
  Add(kPut, "a", "1", kUnknown);
  AddScan("");
  AddScan("a");
  Add(kErase, "a");
  EXPECT_THAT(FindViolations(), IsEmpty());
  AddScan("a");
  EXPECT_THAT(FindViolations(), ElementsAre(kNotLinearizable));
}

TEST_F(CheckerTest, UnknownPutWithADeadlineMayFollowAReadButNoWrite) {
  Add(kPut, "a", "1", kUnknown);
  AddScan("");
  AddScan("a");
  Add(kPut, "b", "1", kUnknown);
  Add(kPut, "b", "2");
  EXPECT_THAT(FindViolations({.enforces_deadlines = true}), IsEmpty());
  Add(kGet, "b", "1");
  EXPECT_THAT(FindViolations(), IsEmpty());
  EXPECT_THAT(FindViolations({.enforces_deadlines = true}), testing::SizeIs(1));
}

TEST_F(CheckerTest, UnknownErasureWithADeadlineErasesNoLaterWrite) {
  for (const OperationKind kind : {kErase, kEraseRange}) {
    operations_.clear();
    Add(kind, "a", "", kUnknown);
    Add(kPut, "a", "1");
    Add(kGet, "a", "", StatusCode::kNotFound);
    EXPECT_THAT(FindViolations(), IsEmpty());
    EXPECT_THAT(FindViolations({.enforces_deadlines = true}), testing::SizeIs(1));
    operations_[0].end_ns = operations_[1].start_ns;
    EXPECT_THAT(FindViolations({.enforces_deadlines = true}), IsEmpty());
  }
}

TEST_F(CheckerTest, InsertsAndCallsThatNeverReturnedHaveNoDeadline) {
  Add(kInsert, "a", "1", kUnknown);
  Add(kPut, "b", "1", kUnknown).end_ns = kNeverNs;
  Add(kEraseRange, "a");
  AddScan("ab");
  EXPECT_THAT(FindViolations({.enforces_deadlines = true}), IsEmpty());
}

TEST_F(CheckerTest, DetectsInsertThatOverwrites) {
  Add(kInsert, "a", "1");
  Add(kInsert, "a", "2");
  EXPECT_THAT(FindViolations(), ElementsAre(kNotLinearizable));
}

TEST_F(CheckerTest, ClockErrorAppliesOnlyBetweenClocks) {
  const CheckOptions options{.clock_error = std::chrono::nanoseconds(100)};
  InsertKeys("a");
  AddScan("").clock = 1;
  EXPECT_THAT(FindViolations(), ElementsAre(kIncompleteScan));
  EXPECT_THAT(FindViolations(options), IsEmpty());
  AddScan("").client = 0;
  EXPECT_THAT(FindViolations(options), ElementsAre(kOwnWriteMissing));
}

TEST_F(CheckerTest, HandlesThousandsOfUnknownOutcomes) {
  for (int round = 0; round < 2000; ++round) {
    Add(kPut, "a", "unobserved" + std::to_string(round), kUnknown);
    Add(kErase, "a", "", kUnknown);
    Add(kInsert, "a", std::to_string(round));
    AddScan("");
  }
  EXPECT_THAT(FindViolations(), IsEmpty());
  Add(kPut, "a", "last");
  AddScan("");
  EXPECT_THAT(FindViolations(), ElementsAre(kIncompleteScan));
}

// The reference model: tries every order of `remaining`.
bool IsLinearizable(const std::vector<Operation>& remaining, ValueHash state, int clock_error_ns,
                    bool enforces_deadlines = false) {
  const auto is_unknown = [](const Operation& operation) { return operation.status == kUnknown; };
  if (std::all_of(remaining.begin(), remaining.end(), is_unknown)) return true;
  for (const Operation& next : remaining) {
    const auto precedes_next = [&](const Operation& other) {
      return !is_unknown(other) &&
             other.end_ns + (other.clock == next.clock ? 0 : clock_error_ns) < next.start_ns;
    };
    const bool conflicts = state != ValueHash::kAbsent && state != next.value;
    const bool is_rejected = next.status == StatusCode::kAlreadyExists;
    if (std::any_of(remaining.begin(), remaining.end(), precedes_next) ||
        (next.kind == kGet && state != next.value) ||
        (next.kind == kInsert && conflicts != is_rejected)) {
      continue;
    }
    std::vector<Operation> rest = remaining;
    std::erase(rest, next);
    if (enforces_deadlines && next.kind != kGet && !is_rejected) {
      std::erase_if(rest, [&](const Operation& other) {
        return is_unknown(other) && other.kind != kInsert && other.end_ns < next.start_ns;
      });
    }
    if (IsLinearizable(rest, is_rejected ? state : next.value, clock_error_ns, enforces_deadlines))
      return true;
  }
  return false;
}

TEST_F(CheckerTest, AgreesWithExhaustiveSearch) {
  std::mt19937 random(1);
  constexpr int kHistoryCount = 30000;
  int valid_count = 0;
  for (int round = 0; round < kHistoryCount; ++round) {
    operations_.clear();
    const int clock_error_ns = round % 2 * 15;
    for (int index = 0; index < 7; ++index) {
      const OperationKind kind = std::array{kInsert, kPut, kErase, kGet, kGet}[random() % 5];
      const bool is_absent = kind == kErase || (kind == kGet && random() % 3 == 0);
      Operation& operation = Add(kind, "a", is_absent ? "" : std::to_string(random() % 3));
      operation.end_ns += static_cast<std::int64_t>(random() % 40);
      operation.clock = random() % 2;
      if (kind == kInsert && random() % 3 == 0) operation.status = StatusCode::kAlreadyExists;
      if (kind != kGet && random() % 4 == 0) operation.status = kUnknown;
    }
    const bool expected = IsLinearizable(operations_, ValueHash::kAbsent, clock_error_ns);
    valid_count += expected ? 1 : 0;
    // With a clock error the checker also grants the allowance to the start of an unknown write.
    if (!expected && clock_error_ns > 0) continue;
    ASSERT_EQ(FindViolations({.clock_error = std::chrono::nanoseconds(clock_error_ns)}).empty(),
              expected)
        << "round " << round;
  }
  EXPECT_GT(valid_count, kHistoryCount / 10);
  EXPECT_LT(valid_count, kHistoryCount * 9 / 10);
}

TEST_F(CheckerTest, DeadlinesInventNoViolationAndMissFew) {
  std::mt19937 random(2);
  int late_count = 0;
  int detected_count = 0;
  for (int round = 0; round < 60000; ++round) {
    operations_.clear();
    for (int index = 0; index < 7; ++index) {
      const OperationKind kind = std::array{kInsert, kPut, kErase, kGet, kGet}[random() % 5];
      const bool is_absent = kind == kErase || (kind == kGet && random() % 3 == 0);
      Operation& operation = Add(kind, "a", is_absent ? "" : std::to_string(random() % 3));
      operation.end_ns += static_cast<std::int64_t>(random() % 20);
      if (kind != kGet && random() % 2 == 0) operation.status = kUnknown;
    }
    const bool is_accepted = FindViolations({.enforces_deadlines = true}).empty();
    if (IsLinearizable(operations_, ValueHash::kAbsent, 0, /*enforces_deadlines=*/true)) {
      ASSERT_TRUE(is_accepted) << "round " << round;
    } else if (IsLinearizable(operations_, ValueHash::kAbsent, 0)) {
      ++late_count;
      detected_count += is_accepted ? 0 : 1;
    }
  }
  EXPECT_GT(late_count, 1000);
  // The checker misses a late write only if the write that it follows has an unknown outcome too.
  EXPECT_GT(detected_count, late_count / 2);
}

}  // namespace
}  // namespace rpstore::history
