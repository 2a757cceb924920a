#include "membership/cluster_settings.h"

#include <gmock/gmock.h>

namespace rpstore {
namespace {

using testing::AllOf;
using testing::HasSubstr;

TEST(ClusterSettingsTest, ListsTheValuesThatWereSet) {
  const std::map<std::string, std::string> values = {
      {"addressing", "image"},  {"bucket-capacity", "4KiB"}, {"load-split", "median"},
      {"placement", "scatter"}, {"replace-after", "5s"},     {"retention", "30s"}};
  ClusterSettings settings;
  for (const auto& [name, value] : values) EXPECT_TRUE(settings.SetValue(name, value).ok()) << name;
  EXPECT_EQ(settings.ListValues(), values);
  ASSERT_TRUE(settings.SetValue("retention", "none").ok());
  EXPECT_FALSE(settings.retention.has_value());
}

TEST(ClusterSettingsTest, RetentionAcceptsDaysWeeksAndYears) {
  ClusterSettings settings;
  for (const auto& [text, hour_count] : std::map<std::string, int>{
           {"1d12h", 36}, {"1.5d", 36}, {"2w", 336}, {"1y", 8760}, {"1y1w1d1h", 8953}}) {
    ASSERT_TRUE(settings.SetValue("retention", text).ok()) << text;
    EXPECT_EQ(settings.retention, std::chrono::hours(hour_count)) << text;
  }
  for (const char* text : {"18mo", "18M", "1d12", "d", "-1d", "101y", "30", ""}) {
    EXPECT_FALSE(settings.SetValue("retention", text).ok()) << text;
  }
}

TEST(ClusterSettingsTest, InvalidValueNamesTheLimitAndChangesNothing) {
  ClusterSettings settings;
  EXPECT_THAT(settings.SetValue("bucket-capacity", "4095").message(),
              AllOf(HasSubstr("bucket-capacity"), HasSubstr("4095"), HasSubstr("4KiB")));
  EXPECT_THAT(settings.SetValue("bucket-capacity", "2GiB").message(), HasSubstr("1GiB"));
  EXPECT_THAT(settings.SetValue("placement", "random").message(), HasSubstr("balanced, scatter"));
  EXPECT_THAT(settings.SetValue("retention", "0s").message(), HasSubstr("1s"));
  EXPECT_THAT(settings.SetValue("colour", "red").message(), HasSubstr("unknown setting"));
  EXPECT_EQ(settings.ListValues(), ClusterSettings().ListValues());
}

}  // namespace
}  // namespace rpstore
