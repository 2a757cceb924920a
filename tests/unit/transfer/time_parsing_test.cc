#include "transfer/time_parsing.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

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
        "Thu, 28 Jan 2027 17:30:00 GMT", "January 28th, 2027 at 6:30pm"}) {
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

TEST(TimeParsingTest, FormatResolvesAmbiguity) {
  const std::string expected = "2027-01-08T06:00:00+00:00";
  EXPECT_EQ(ParseInBerlin("08/01/27 07:00", TimeFormat::kDayFirst), expected);
  EXPECT_EQ(ParseInBerlin("01/08/27 07:00", TimeFormat::kMonthFirst), expected);
  EXPECT_EQ(ParseInBerlin("1799388000.0", TimeFormat::kUnixSeconds), expected);
  EXPECT_EQ(ParseInBerlin("1799388000000", TimeFormat::kUnixMilliseconds), expected);
  EXPECT_EQ(ParseInBerlin("1799388000000000", TimeFormat::kUnixMicroseconds), expected);
  EXPECT_EQ(ParseInBerlin("46395,2916666667", TimeFormat::kSpreadsheetDays), expected);
}

TEST(TimeParsingTest, RefusesInvalidTimesAndZones) {
  for (const char* text : {"", "06:00", "2027-02-29", "2027-13-01", "2027-01-08 25:00",
                           "2027-01-08 06:60", "2027-01-08 13:00 PM", "2027-01-08 06:00 CST",
                           "2027-01-08 6", "99999999999999999999-01-01"}) {
    EXPECT_FALSE(ParseTimestamp(text, {.zone = absl::UTCTimeZone()})) << text;
  }
  for (const char* name : {"", "Mars/Olympus", "/etc/localtime", "+25:00"}) {
    EXPECT_FALSE(ParseTimeZone(name)) << name;
  }
}

// At this time it is already 8 January in Berlin.
Result<ResolvedScanQuery> ResolveInBerlin(ScanQuery query) {
  query.time_zone = "Europe/Berlin";
  return ResolveScanQuery(query, ParseTimestamp("2027-01-07T23:30Z", {}).value());
}

TEST(ScanQueryTest, TimeWithoutADateMeansTodayInTheZone) {
  const ResolvedScanQuery query =
      ResolveInBerlin({.route = "R17", .since = "06:00", .until = "9am"}).value();
  EXPECT_EQ(query.options.from, "R17/2027-01-08T05:00:00.000000Z/");
  EXPECT_EQ(query.options.to, "R17/2027-01-08T08:00:00.000000Z/");
  EXPECT_EQ(query.time_range_description,
            "route R17 from 2027-01-08T06:00:00+01:00 until 2027-01-08T09:00:00+01:00");
}

TEST(ScanQueryTest, AcceptsRelativeTimes) {
  const ScanOptions options =
      ResolveInBerlin({.route = "R1", .since = "yesterday 22:00", .until = "1h ago"})->options;
  EXPECT_EQ(options.from, "R1/2027-01-07T21:00:00.000000Z/");
  EXPECT_EQ(options.to, "R1/2027-01-07T22:30:00.000000Z/");
}

TEST(ScanQueryTest, KeyBoundsOnlyNarrowARoute) {
  const ScanOptions options = ResolveInBerlin({.from = "R1/5", .to = "Z", .route = "R1"})->options;
  EXPECT_EQ(options.from, "R1/5");
  EXPECT_EQ(options.to, "R10");
}

TEST(ScanQueryTest, RefusesContradictions) {
  EXPECT_FALSE(ResolveInBerlin({.since = "06:00"}));
  EXPECT_FALSE(ResolveInBerlin({.prefix = "R", .route = "R1"}));
  EXPECT_FALSE(ResolveInBerlin({.route = "R1/2027"}));
  EXPECT_FALSE(ResolveInBerlin({.route = "R1", .since = "22:00", .until = "02:00"}));
  // This is a date as much as a time of day.
  EXPECT_FALSE(ResolveInBerlin({.route = "R1", .since = "08.01.27"}));
}

}  // namespace
}  // namespace rpstore
