#include "query/cell_time.h"

#include <gtest/gtest.h>

#include <fstream>
#include <set>
#include <sstream>
#include <string>
#include <vector>

#include "base/time_zone.h"

namespace rpstore::query {
namespace {

using std::chrono::days;
using std::chrono::hours;
using std::chrono::minutes;

constexpr std::chrono::microseconds kMicrosecond{1};

Timestamp ParseInstant(std::string_view text) { return ParseIsoTime(text).value().instant.value(); }

std::vector<std::string> ListZoneNames() {
  std::vector<std::string> names;
  std::ifstream table("/usr/share/zoneinfo/zone1970.tab");
  for (std::string line; std::getline(table, line);) {
    std::string name;
    if (!line.starts_with('#') && std::istringstream(line) >> name >> name >> name)
      names.push_back(name);
  }
  return names;
}

// Returns the zone's clock changes until 2040 whose times of day are not yet in `known_changes`.
std::vector<Timestamp> ListNewTransitions(absl::TimeZone zone,
                                          std::set<std::pair<int, int>>& known_changes) {
  std::vector<Timestamp> transitions;
  absl::Time time = absl::InfinitePast();
  for (absl::TimeZone::CivilTransition next;
       zone.NextTransition(time, &next) && next.to.year() < 2040;) {
    time = zone.At(next.to).trans;
    const absl::CivilSecond midnight = absl::CivilDay(next.from);
    if (known_changes.emplace(next.from - midnight, next.to - midnight).second)
      transitions.emplace_back(std::chrono::seconds(absl::ToUnixSeconds(time)));
  }
  return transitions;
}

TEST(IntervalGridTest, IntervalsAreRunsOfInstantsAroundEveryKindOfClockChange) {
  std::set<std::pair<int, int>> known_changes;
  for (const std::string& name : ListZoneNames()) {
    const absl::TimeZone zone = FindTimeZone(name).value();
    for (const Timestamp transition : ListNewTransitions(zone, known_changes)) {
      for (const minutes length : {minutes(45), minutes(120), minutes(days(1)), minutes(days(7))}) {
        const auto find_start = [&](Timestamp time) {
          return IntervalGrid(length, zone).FindIntervalStart(time);
        };
        Timestamp previous_time = transition - hours(2);
        for (Timestamp time = previous_time; time < transition + hours(3); time += minutes(20)) {
          const Timestamp start = find_start(time);
          // It is the interval of the previous time, or one that has started since.
          ASSERT_TRUE(start == find_start(previous_time) ||
                      (start > previous_time && start <= time))
              << name << " " << time.time_since_epoch().count() << " " << length.count();
          ASSERT_EQ(find_start(start), start) << name;
          ASSERT_LT(find_start(start - kMicrosecond), start) << name;
          previous_time = time;
        }
      }
    }
  }
  EXPECT_GT(known_changes.size(), 100);
}

TEST(IntervalGridTest, RepeatedStartBeginsAnotherIntervalOnlyBelowADay) {
  const auto find_start = [](minutes length, const char* zone, const char* time) {
    return IntervalGrid(length, FindTimeZone(zone).value()).FindIntervalStart(ParseInstant(time));
  };
  EXPECT_EQ(find_start(days(1), "Atlantic/Azores", "2026-10-25T12:00-01:00"),
            ParseInstant("2026-10-25T00:00Z"));
  EXPECT_EQ(find_start(hours(1), "Europe/Berlin", "2026-10-25T02:30+01:00"),
            ParseInstant("2026-10-25T02:00+01:00"));
  EXPECT_EQ(find_start(hours(6), "Europe/Berlin", "2026-10-25T05:00+01:00"),
            ParseInstant("2026-10-25T00:00+02:00"));
  EXPECT_EQ(find_start(minutes(45), "Europe/Berlin", "9026-10-29T02:10+01:00"),
            ParseInstant("9026-10-29T02:00+01:00"));
}

}  // namespace
}  // namespace rpstore::query
