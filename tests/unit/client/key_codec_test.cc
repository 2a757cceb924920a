#include "rpstore/key_codec.h"

#include <absl/time/time.h>
#include <gtest/gtest.h>

#include <random>

namespace rpstore {
namespace {

using std::chrono::microseconds;

constexpr std::int64_t kYearZeroUs = -62'167'219'200'000'000;
constexpr std::int64_t kYear10000Us = 253'402'300'800'000'000;

TEST(KeyCodecTest, MatchesAbseilAndRoundTrips) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 10'000; ++round) {
    const Timestamp time(microseconds(random() % kYear10000Us));
    const std::string key = EncodeKey("R17", time, "P/1").value();
    ASSERT_EQ(key, absl::FormatTime("R17/%E4Y-%m-%dT%H:%M:%E6SZ/P/1",
                                    absl::FromUnixMicros(time.time_since_epoch().count()),
                                    absl::UTCTimeZone()));
    const DecodedKey decoded = DecodeKey(key).value();
    ASSERT_EQ(decoded.route, "R17");
    ASSERT_EQ(decoded.time, time);
    ASSERT_EQ(decoded.id, "P/1");
  }
}

TEST(KeyCodecTest, EncodesExactlyTheYearsWithFourDigits) {
  const auto encode_time = [](std::int64_t time_us) {
    return EncodeKey("R", Timestamp(microseconds(time_us)), "").value_or("refused");
  };
  EXPECT_EQ(encode_time(kYearZeroUs - 1), "refused");
  EXPECT_EQ(encode_time(kYearZeroUs), "R/0000-01-01T00:00:00.000000Z/");
  EXPECT_EQ(encode_time(-1), "R/1969-12-31T23:59:59.999999Z/");
  EXPECT_EQ(encode_time(kYear10000Us - 1), "R/9999-12-31T23:59:59.999999Z/");
  EXPECT_EQ(encode_time(kYear10000Us), "refused");
}

TEST(KeyCodecTest, RefusesBadRoutesAndOversizedKeys) {
  EXPECT_FALSE(EncodeKey("", {}, "id"));
  EXPECT_FALSE(EncodeKey("R/1", {}, "id"));
  EXPECT_FALSE(EncodeKey("R1", {}, std::string(1000, 'i')));
}

TEST(KeyCodecTest, OtherKeysDoNotDecode) {
  for (const char* key : {"", "R1", "/2027-01-08T06:00:00.000000Z/1",
                          "R1/2027-01-08T06:00:00.000000Z", "R1/2027-02-29T06:00:00.000000Z/1",
                          "R1/2027-01-08T24:00:00.000000Z/1", "R1/2027-01-08T06:00:0x.000000Z/1"}) {
    EXPECT_FALSE(DecodeKey(key)) << key;
  }
}

TEST(KeyCodecTest, KeysSortByRouteAndSeparator) {
  const auto encode = [](const char* route) { return EncodeKey(route, Timestamp{}, "").value(); };
  EXPECT_LT(encode("R17"), encode("R17B"));
  // RouteScanTest covers the selections that do not depend on this order.
  EXPECT_LT(encode("R17-B"), encode("R17"));
  // Bare names are bounds that include such a route.
  EXPECT_LT("R17", encode("R17-B"));
  EXPECT_LT(encode("R17-B"), "R18");
}

}  // namespace
}  // namespace rpstore
