#include "transfer/time_parsing.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "transfer/scan_query.h"

namespace rpstore {
namespace {

using testing::HasSubstr;

// Returns the time in UTC, or the error message.
std::string ParseInBerlin(std::string_view text, TimeFormat format = TimeFormat::kAuto) {
  const Result<Timestamp> time =
      ParseTimestamp(text, {.format = format, .zone = ParseTimeZone("Europe/Berlin").value()});
  return time ? FormatTimestamp(*time, absl::UTCTimeZone()) : time.error().message();
}

TEST(TimeParsingTest, SpellingsOfOneInstantAgree) {
  for (const char* text :
       {"2027-01-28T17:30:00Z", "2027-01-28t17:30z", "2027-01-28 17:30:00 UTC",
        "2027-01-28 12:30:00-05", "2027-01-28T23:00:00+0530", "2027-01-28 19:30 GMT+2",
        "20270128T173000Z", "2027/1/28 18:30", " 28.01.2027  18.30 ", "28/1/2027, 18:30:00,000",
        "1/28/2027 6:30 PM", "1/28/2027 6:30\u202fp.m.", "28-Jan-27 18:30",
        "Thu, 28 Jan 2027 17:30:00 GMT", "January 28th, 2027 at 6:30pm", "Thu Jan 28 18:30:00 2027",
        "Thu Jan 28 05:30:00 PM UTC 2027", "Thu Jan 28 19:30:00 2027 +0200"}) {
    EXPECT_EQ(ParseInBerlin(text), "2027-01-28T17:30:00+00:00") << text;
  }
}

TEST(TimeParsingTest, HandlesMidnightNoonAndFractions) {
  EXPECT_EQ(ParseInBerlin("2027-01-08 12:00 AM Z"), "2027-01-08T00:00:00+00:00");
  EXPECT_EQ(ParseInBerlin("2027-01-08 12:00 PM Z"), "2027-01-08T12:00:00+00:00");
  EXPECT_EQ(ParseInBerlin("2027-01-08 24:00Z"), "2027-01-09T00:00:00+00:00");
  EXPECT_EQ(ParseInBerlin("2027-07-08"), "2027-07-07T22:00:00+00:00");
  EXPECT_EQ(ParseInBerlin("2027-01-08T06:00:00.123456789Z"), "2027-01-08T06:00:00.123456+00:00");
}

TEST(TimeParsingTest, AmbiguityNamesTheOptionThatResolvesIt) {
  EXPECT_THAT(ParseInBerlin("01/02/2027 06:00"), HasSubstr("--time-format dmy"));
  EXPECT_THAT(ParseInBerlin("27-01-08 06:00"), HasSubstr("--time-format dmy"));
  EXPECT_THAT(ParseInBerlin("1799388000"), HasSubstr("--time-format unix"));
  EXPECT_THAT(ParseInBerlin("2027-03-28 02:30"), HasSubstr("skipped"));
  EXPECT_THAT(ParseInBerlin("2027-10-31 02:30"), HasSubstr("repeated"));
  EXPECT_THAT(ParseTimestamp("2027-01-08 06:00", {}).error().message(), HasSubstr("--time-zone"));
}

TEST(TimeParsingTest, HourIsNeverTakenForTheYear) {
  for (const TimeFormat format : {TimeFormat::kAuto, TimeFormat::kMonthFirst})
    EXPECT_THAT(ParseInBerlin("Jan 8 06:30:00", format), HasSubstr("no year before its time"));
}

TEST(TimeParsingTest, SpreadsheetTimeWithAPointIsAFractionOfADayOrRefused) {
  for (const char* text : {"23.50", "00.10", "1.10", "00,45"}) {
    const Result<Timestamp> time = ParseDateAndTime(
        "46395", text, {.format = TimeFormat::kSpreadsheetDays, .zone = absl::UTCTimeZone()});
    ASSERT_FALSE(time) << text;
    EXPECT_THAT(time.error().message(), HasSubstr("fraction of a day"));
  }
}

TEST(TimeParsingTest, FormatResolvesAmbiguity) {
  const std::string expected = "2027-01-08T06:00:00+00:00";
  EXPECT_EQ(ParseInBerlin("08/01/27 07:00", TimeFormat::kDayFirst), expected);
  EXPECT_EQ(ParseInBerlin("01/08/27 07:00", TimeFormat::kMonthFirst), expected);
  EXPECT_EQ(ParseInBerlin("1799388000.0", TimeFormat::kUnixSeconds), expected);
  EXPECT_EQ(ParseInBerlin("1799388000000", TimeFormat::kUnixMilliseconds), expected);
  EXPECT_EQ(ParseInBerlin("1799388000000000", TimeFormat::kUnixMicroseconds), expected);
  EXPECT_EQ(ParseInBerlin("46395,2916666667", TimeFormat::kSpreadsheetDays), expected);
}

TEST(TimeParsingTest, NumberInTheWrongUnitNamesTheRightOne) {
  const std::map<std::string, std::string> examples = {{"auto", "20270108063000"},
                                                       {"unix", "1799388000"},
                                                       {"unix-ms", "1799388000000"},
                                                       {"unix-us", "1799388000000000"},
                                                       {"excel", "46395.25"}};
  for (const auto& [right_name, text] : examples) {
    for (const auto& [name, unused] : examples) {
      EXPECT_THAT(
          ParseInBerlin(text, ParseTimeFormat(name).value()),
          HasSubstr(name == right_name ? "2027-01-08T0" : "--time-format " + right_name + " "));
    }
  }
}

TEST(TimeParsingTest, DigitsAreACompactTimeOnlyInAPlausibleYear) {
  EXPECT_EQ(ParseInBerlin("20270108063000"), "2027-01-08T05:30:00+00:00");
  EXPECT_EQ(ParseInBerlin("202701080630"), "2027-01-08T05:30:00+00:00");
  EXPECT_THAT(ParseInBerlin("270108060000"), HasSubstr("is not a valid time"));
  EXPECT_THAT(ParseTimestamp("20270108063000", {}).error().message(), HasSubstr("--time-zone"));
}

TEST(TimeParsingTest, ErrorForACompactHourNamesBothReadings) {
  EXPECT_THAT(ParseInBerlin("2027010806"),
              testing::AllOf(HasSubstr("2034-03-26"), HasSubstr("2027-01-08 06:00"),
                             HasSubstr("202701080600")));
  EXPECT_THAT(ParseInBerlin("1799388000"), testing::Not(HasSubstr("minutes")));
}

TEST(TimeParsingTest, FormattedTimeOfAnEarlyYearParsesToTheSameInstant) {
  const absl::TimeZone zone = ParseTimeZone("America/New_York").value();
  const Timestamp time = ParseTimestamp("0900-06-01T12:00:00Z", {.zone = zone}).value();
  EXPECT_EQ(FormatTimestamp(time, absl::UTCTimeZone()), "0900-06-01T12:00:00+00:00");
  EXPECT_EQ(FormatTimestamp(time, zone), "0900-06-01T07:04:00-04:56");
  EXPECT_EQ(ParseTimestamp(FormatTimestamp(time, zone), {.zone = zone}), time);
}

TEST(TimeParsingTest, DateAloneIsTheFirstInstantOfThatDay) {
  const auto parse_date = [](const char* text, const char* zone_name) {
    const absl::TimeZone zone = ParseTimeZone(zone_name).value();
    return FormatTimestamp(ParseTimestamp(text, {.zone = zone}).value(), zone);
  };
  EXPECT_EQ(parse_date("2022-09-11", "America/Santiago"), "2022-09-11T01:00:00-03:00");
  EXPECT_EQ(parse_date("2022-11-06", "America/Havana"), "2022-11-06T00:00:00-04:00");
}

TEST(TimeParsingTest, CombinesSeparateDateAndTimeCells) {
  const auto parse_cells = [](const char* date, const char* time_of_day, TimeFormat format) {
    const auto time = ParseDateAndTime(date, time_of_day, {format, absl::UTCTimeZone()});
    return time ? FormatTimestamp(*time, absl::UTCTimeZone()) : time.error().message();
  };
  const std::string expected = "2027-01-08T06:00:00+00:00";
  EXPECT_EQ(parse_cells("20270108", "060000", TimeFormat::kAuto), expected);
  EXPECT_EQ(parse_cells("2027-01-08 00:00:00", "7:00+01:00", TimeFormat::kAuto), expected);
  EXPECT_EQ(parse_cells("8.1.27", "6 AM", TimeFormat::kDayFirst), expected);
  EXPECT_EQ(parse_cells("46395", "0,25", TimeFormat::kSpreadsheetDays), expected);
  EXPECT_THAT(parse_cells("2027-01-08", "", TimeFormat::kAuto), HasSubstr("time of day"));
  EXPECT_THAT(parse_cells("2027-01-08 05:00", "06:00", TimeFormat::kAuto),
              HasSubstr("--date-column"));
}

TEST(TimeParsingTest, RefusesInvalidTimesAndZones) {
  for (const char* text : {"", "06:00", "2027-02-29", "2027-13-01", "2027-01-08 25:00",
                           "2027-01-08 06:60", "2027-01-08 13:00 PM", "2027-01-08 06:00 CST",
                           "2027-01-08 6", "99999999999999999999-01-01"}) {
    EXPECT_FALSE(ParseTimestamp(text, {.zone = absl::UTCTimeZone()})) << text;
  }
  for (const char* name : {"", "Mars/Olympus", "/etc/localtime", "Europe//Oslo", "+25:00"}) {
    EXPECT_FALSE(ParseTimeZone(name)) << name;
  }
}

TEST(TimeParsingTest, TimeOfDayIsNotTakenForTheMissingYear) {
  for (const char* text : {"8 Jan 0630", "Jan 8, 1730", "8-Jan 0630", "28/1 0630", "28.1. 2330",
                           "28/1/0630", "8Jan0630", "0630 Jan 8", "0630 8/1", "Jan 8 06",
                           "Jan 8 12 2027", "8 Jan 0630 2027", "8 Jan 0675", "8 Jan 2430"}) {
    EXPECT_THAT(ParseInBerlin(text), HasSubstr("has no year")) << text;
  }
  EXPECT_THAT(ParseInBerlin("8/1 06", TimeFormat::kDayFirst), HasSubstr("has no year"));
}

TEST(TimeParsingTest, YearThatCannotBeATimeOfDayIsAccepted) {
  const std::map<std::string, std::string> dates = {
      {"8 Jan 2027 0630", "2027"},   {"8 Jan 2005", "2005"}, {"8 Jan 1975", "1975"},
      {"8 Jan 1950 06:00", "1950"},  {"28/1/1950", "1950"},  {"8 Jan 27", "2027"},
      {"8 Jan 24 06:30", "2024"},    {"8-Jan-24", "2024"},   {"2027 Jan 8", "2027"},
      {"0630-01-08T12:00Z", "0630"}, {"31/12/9999", "9999"}};
  for (const auto& [text, year] : dates)
    EXPECT_THAT(ParseInBerlin(text), testing::StartsWith(year)) << text;
  EXPECT_THAT(ParseInBerlin("8 Jan 24", TimeFormat::kDayFirst), testing::StartsWith("2024"));
}

TEST(TimeParsingTest, ImportedYearThatMayBeAnEveningTimeMustBeRecentOrDeclared) {
  const TimeParsingOptions options{.zone = absl::UTCTimeZone(),
                                   .current_year = absl::CivilYear(2027)};
  TimeParsingOptions declared = options;
  declared.format = TimeFormat::kDayFirst;
  for (const char* text : {"8 Jan 2030", "Jan 8, 2015", "28/1 2145", "8 Jan 2030 2027"}) {
    const Result<Timestamp> time = ParseTimestamp(text, options);
    ASSERT_FALSE(time) << text;
    EXPECT_THAT(time.error().message(), HasSubstr("pass --time-format dmy"));
    EXPECT_TRUE(ParseTimestamp(text, declared)) << text;
  }
  for (const char* text : {"8 Jan 2022", "8 Jan 2028", "8 Jan 1999", "8 Jan 2015 06:30",
                           "8 Jan 2015 0630", "8-Jan-2015", "2015-01-08"})
    EXPECT_TRUE(ParseTimestamp(text, options)) << text;
  EXPECT_TRUE(ParseDateAndTime("8 Jan 2015", "06:30", options));
}

TEST(TimeParsingTest, CompactDateNeedsItsWholeYear) {
  for (const char* text : {"01080630", "27010806", "270108061500Z", "01080630 06:00"})
    EXPECT_THAT(ParseInBerlin(text), HasSubstr("is not a valid time")) << text;
}

TEST(TimeParsingTest, WeekdayMustMatchTheDate) {
  EXPECT_THAT(ParseInBerlin("Mon, 8 Jan 2027 06:00"), HasSubstr("2027-01-08 is a friday"));
  EXPECT_THAT(ParseInBerlin("Sunday 10.01.2027", TimeFormat::kMonthFirst),
              HasSubstr("is a friday"));
}

// At this time it is already 8 January in Berlin.
Result<ResolvedScanQuery> ResolveInBerlin(ScanQuery query) {
  query.time_zone = "Europe/Berlin";
  return ResolveScanQuery(query, ParseTimestamp("2027-01-07T23:30Z", {}).value());
}

TEST(ScanQueryTest, TimeWithoutADateMeansTodayInTheZone) {
  const ResolvedScanQuery query =
      ResolveInBerlin({.routes = {"R17"}, .since = "06:00", .until = "9am"}).value();
  EXPECT_EQ(query.options.from, "R17/2027-01-08T05:00:00.000000Z/");
  EXPECT_EQ(query.options.to, "R17/2027-01-08T08:00:00.000000Z/");
  EXPECT_EQ(query.time_range_description,
            "route R17 from 2027-01-08T06:00:00+01:00 until 2027-01-08T09:00:00+01:00");
}

TEST(ScanQueryTest, TimeOfDayTakesTheDateOfTheOtherBound) {
  const auto expect_range = [](const char* since, const char* until,
                               const std::string& expected_since,
                               const std::string& expected_until) {
    EXPECT_EQ(
        ResolveInBerlin({.routes = {"R1"}, .since = since, .until = until})
            .value()
            .time_range_description,
        "route R1 from " + expected_since + ":00+01:00 until " + expected_until + ":00+01:00");
  };
  expect_range("2026-12-01 06:00", "09:00", "2026-12-01T06:00", "2026-12-01T09:00");
  expect_range("yesterday 22:00", "02:00", "2027-01-07T22:00", "2027-01-08T02:00");
  expect_range("2026-12-01 23:10Z", "23:30Z", "2026-12-02T00:10", "2026-12-02T00:30");
  expect_range("06:00", "2026-12-01 09:00", "2026-12-01T06:00", "2026-12-01T09:00");
  expect_range("06:00", "tomorrow 09:00", "2027-01-08T06:00", "2027-01-09T09:00");
  expect_range("06:00", "2027-01-09 09:00", "2027-01-09T06:00", "2027-01-09T09:00");
  expect_range("06:00", "2028-01-09 09:00", "2028-01-09T06:00", "2028-01-09T09:00");
  expect_range("tomorrow 22:00", "02:00", "2027-01-09T22:00", "2027-01-10T02:00");
  expect_range("2d ago", "09:00", "2027-01-06T00:30", "2027-01-08T09:00");
}

TEST(ScanQueryTest, ClockChangeMattersOnlyOnTheChosenDate) {
  const auto describe_range = [](const char* since, const char* until) {
    const auto query = ResolveInBerlin({.routes = {"R1"}, .since = since, .until = until});
    return query ? query->time_range_description : query.error().message();
  };
  EXPECT_THAT(describe_range("2026-03-29 22:00", "02:00"), HasSubstr("until 2026-03-30T02:00"));
  EXPECT_THAT(describe_range("2026-10-25 22:00", "02:00"), HasSubstr("until 2026-10-26T02:00"));
  EXPECT_THAT(describe_range("02:30", "2026-10-25 01:00"), HasSubstr("from 2026-10-24T02:30"));
  EXPECT_THAT(describe_range("2026-03-28 22:00", "02:00"), HasSubstr("skipped"));
  EXPECT_THAT(describe_range("2026-10-25 02:30+02:00", "02:10"), HasSubstr("repeated"));
}

TEST(ScanQueryTest, DigitsThatMayBeADateAreNoTimeOfDay) {
  for (const char* text : {"2026", "10.12", "1.10", "0600", "2026 +01:00", "2026z"}) {
    EXPECT_FALSE(ResolveInBerlin({.routes = {"R1"}, .until = text})) << text;
    EXPECT_FALSE(ResolveInBerlin({.routes = {"R1"}, .since = "2020-01-01", .until = text})) << text;
  }
  for (const char* text : {"6:00", "6am", "6.00 a.m.", "today 0600", "today 6.00"}) {
    EXPECT_EQ(ResolveInBerlin({.routes = {"R1"}, .until = text}).value().options.to,
              "R1/2027-01-08T05:00:00.000000Z/");
  }
}

TEST(ScanQueryTest, YearThatMayBeAnEveningTimeMustBeRecent) {
  for (const char* text : {"8 Jan 0630", "8 Jan 2000", "8 Jan 2015", "8 Jan 2030", "Jan 8 2100"}) {
    const auto query = ResolveInBerlin({.routes = {"R1"}, .until = text});
    ASSERT_FALSE(query) << text;
    EXPECT_THAT(query.error().message(), HasSubstr("has no year"));
  }
  for (const char* text :
       {"8 Jan 2022", "8 Jan 2028", "8 Jan 2000 00:00", "2000-01-08", "28/1/2100"})
    EXPECT_TRUE(ResolveInBerlin({.routes = {"R1"}, .until = text})) << text;
}

TEST(ScanQueryTest, TwoTimesOfDayAreNoTimeWithAnOffset) {
  for (const char* text : {"06:00-09:00", "22:00-06:00", "6 am-9", "today 0600-0900",
                           "06:00 -09:00", "2027-01-08 06:00-09:00", "06:00:00-09:00:00"}) {
    const auto query = ResolveInBerlin({.routes = {"R1"}, .since = text, .until = "2027-02-01"});
    ASSERT_FALSE(query) << text;
    EXPECT_THAT(query.error().message(), HasSubstr("may be two times of day"));
  }
  for (const char* text : {"06:00:00-09:00", "2027-01-08T06:00-09:00", "2027-01-08 06:00:00 -0900",
                           "06:00 UTC-9", "18:00+03:00", "2027-01-08 15:00Z"}) {
    EXPECT_EQ(ResolveInBerlin({.routes = {"R1"}, .since = text}).value().options.from,
              "R1/2027-01-08T15:00:00.000000Z/");
  }
  EXPECT_TRUE(ResolveInBerlin({.routes = {"R1"}, .since = "2027-01-08"}));
  EXPECT_TRUE(ResolveInBerlin({.routes = {"R1"}, .since = "8-Jan-08"}));
}

TEST(ScanQueryTest, OpenTimeBoundExcludesKeysWithoutATime) {
  const std::string to = ResolveInBerlin({.routes = {"R1"}, .since = "06:00"})->options.to.value();
  EXPECT_GT(to, "R1/9999-12-31T23:59:59.999999Z/id");
  EXPECT_LT(to, "R1/Description");
  const std::string from = ResolveInBerlin({.routes = {"R1"}, .until = "06:00"})->options.from;
  EXPECT_LT(from, "R1/0000-01-01T00:00:00.000000Z/");
  EXPECT_GT(from, "R1/.settings");
}

TEST(ScanQueryTest, RouteIsTrimmedOnlyOfCharactersThatNoKeyHas) {
  EXPECT_EQ(ResolveInBerlin({.routes = {" R17\t"}}).value().options.from, "R17/");
  EXPECT_FALSE(ResolveInBerlin({.routes = {" R17\u00a0"}}).has_value());
}

TEST(ScanQueryTest, AcceptsRelativeTimes) {
  const ScanOptions options =
      ResolveInBerlin({.routes = {"R1"}, .since = "yesterday 22:00", .until = "1h ago"})->options;
  EXPECT_EQ(options.from, "R1/2027-01-07T21:00:00.000000Z/");
  EXPECT_EQ(options.to, "R1/2027-01-07T22:30:00.000000Z/");
}

TEST(ScanQueryTest, UpperCaseMIsNeitherMinutesNorMonths) {
  for (const char* text : {"6M ago", "1Y6M AGO"}) {
    const auto query = ResolveInBerlin({.routes = {"R1"}, .until = text});
    ASSERT_FALSE(query) << text;
    EXPECT_THAT(query.error().message(), HasSubstr("ambiguous unit M"));
  }
  EXPECT_EQ(ResolveInBerlin({.routes = {"R1"}, .until = "1H30m AGO"}).value().options.to,
            "R1/2027-01-07T22:00:00.000000Z/");
}

TEST(ScanQueryTest, KeyBoundsOnlyNarrowARoute) {
  const ScanOptions options =
      ResolveInBerlin({.from = "R1/5", .to = "Z", .routes = {"R1"}})->options;
  EXPECT_EQ(options.from, "R1/5");
  EXPECT_EQ(options.to, "R10");
}

TEST(ScanQueryTest, RefusesContradictions) {
  EXPECT_FALSE(ResolveInBerlin({.since = "06:00"}));
  EXPECT_FALSE(ResolveInBerlin({.routes = {"R1"}, .from_route = "R0"}));
  EXPECT_FALSE(ResolveInBerlin({.prefix = "R", .to_route = "R2"}));
  EXPECT_FALSE(ResolveInBerlin({.from_route = " ", .to_route = "R2"}));
  EXPECT_FALSE(ResolveInBerlin({.prefix = "R", .routes = {"R1"}}));
  EXPECT_FALSE(ResolveInBerlin({.routes = {"R1/2027"}}));
  EXPECT_FALSE(ResolveInBerlin({.routes = {"R1"}, .since = "22:00", .until = "02:00"}));
  // This is a date as much as a time of day.
  EXPECT_FALSE(ResolveInBerlin({.routes = {"R1"}, .since = "08.01.27"}));
}

}  // namespace
}  // namespace rpstore
