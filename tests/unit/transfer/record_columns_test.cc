#include "transfer/record_columns.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "transfer/record_output.h"

namespace rpstore {
namespace {

constexpr std::string_view kKey = "R1/2027-01-08T06:00:00.500000Z/P1";

// Discovers the columns of only the first `sample_count` records. Returns CSV, or the error.
std::string FormatCsv(const std::string& selection, const std::vector<Record>& records,
                      std::size_t sample_count = SIZE_MAX) {
  const auto columns = RecordColumns::Create(selection, "+01:00").value();
  for (const Record& record : std::span(records).first(std::min(sample_count, records.size()))) {
    columns->DiscoverColumns(record);
  }
  const Status status = columns->FinishDiscovery(sample_count < records.size());
  if (!status.ok()) return status.message();
  std::string text;
  AppendCsvCells(columns->GetNames(), text);
  for (const Record& record : records) AppendCsvCells(columns->GetCells(record), text);
  const Status final_status = columns->CheckSelectedColumns();
  return final_status.ok() ? text : final_status.message();
}

TEST(RecordColumnsTest, MembersBecomeColumnsAndKeepTheirText) {
  EXPECT_EQ(FormatCsv("all", {{kKey, R"({"route":"R1","time":"7:00","n":9400111899223197428490})"},
                              {kKey, R"({"=A1":[1,"a"],"id":"other"})"}}),
            "route,time,id,value.time,n,'=A1,value.id\n"
            "R1,2027-01-08T07:00:00.5+01:00,P1,7:00,9400111899223197428490,,\n"
            "R1,2027-01-08T07:00:00.5+01:00,P1,,,\"[1,\"\"a\"\"]\",other\n");
}

TEST(RecordColumnsTest, ObjectAfterWhitespaceHasColumnsToo) {
  const std::string text = FormatCsv("key,x", {{"a", R"({"x":1})"}, {"b", " \n{\"x\":2}"}});
  EXPECT_EQ(text, "key,x\na,1\nb,2\n");
}

TEST(RecordColumnsTest, OtherKeysAndValuesStayWhole) {
  EXPECT_EQ(FormatCsv("all", {{"a", "{broken"}, {"b", "{}"}, {"c", R"({"x":1})"}}),
            "key,x,value\na,,{broken\nb,,{}\nc,1,\n");
  EXPECT_EQ(FormatCsv("all", {}), "route,time,id\n");
}

TEST(RecordColumnsTest, RecordAfterTheSampleLosesNothing) {
  EXPECT_EQ(FormatCsv("all", {{"a", R"({"x":1})"}, {kKey, R"({"y":2})"}}, 1),
            "key,x,value\na,1,\n" + std::string(kKey) + ",,\"{\"\"y\"\":2}\"\n");
}

TEST(RecordColumnsTest, SelectionOrdersColumnsAndRefusesUnknownNames) {
  const std::vector<Record> records = {{kKey, R"({"depot":"Oslo"})"}};
  EXPECT_EQ(FormatCsv("depot, id", records), "depot,id\nOslo,P1\n");
  EXPECT_THAT(FormatCsv("Depot", records), testing::EndsWith("key, value, depot"));
  EXPECT_FALSE(RecordColumns::Create("id,,time", "UTC"));
}

TEST(RecordColumnsTest, StreamedResultRefusesUnknownNamesAtItsEnd) {
  const std::vector<Record> records = {{"a", R"({"x":1})"}, {"b", R"({"y":2})"}};
  EXPECT_EQ(FormatCsv("key,y", records, 1), "key,y\na,\nb,2\n");
  EXPECT_THAT(FormatCsv("key,z", records, 1), testing::HasSubstr("no record has the column \"z\""));
}

TEST(RecordColumnsTest, SelectedKeyPartOfAPlainKeyShowsTheMemberWithItsName) {
  const std::vector<Record> records = {{"42", R"({"id":"42","name":"Ann","time":"06:00"})"}};
  EXPECT_EQ(FormatCsv("id,name,time", records, 1), "id,name,time\n42,Ann,06:00\n");
}

TEST(RecordColumnsTest, SelectedKeyPartThatNoRecordHasIsAnError) {
  EXPECT_THAT(
      FormatCsv("id,name", {{"42", R"({"ID":"42","name":"Ann"})"}}, 1),
      testing::HasSubstr("no record has the column \"id\"; the columns are key, value, ID"));
}

}  // namespace
}  // namespace rpstore
