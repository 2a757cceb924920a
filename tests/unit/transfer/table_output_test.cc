#include "transfer/table_output.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include <random>

#include "base/utf8.h"
#include "query/table_encoder.h"
#include "transfer/formula_escape.h"
#include "transfer/record_output.h"
#include "transfer/text_writer.h"

namespace rpstore {
namespace {

using Names = std::vector<std::string>;
using Formatter = std::function<std::string(const Names&, const query::CellTable&)>;

constexpr std::string_view kKey = "R1/2027-01-08T06:00:00.500000Z/P1";
const absl::TimeZone kZone = absl::FixedTimeZone(3600);

// Returns the names and the rows. Only the first `sample_count` records can add columns.
std::pair<Names, std::string> FormatTable(Names columns, const std::vector<Record>& records,
                                          Formatter format, std::size_t sample_count = SIZE_MAX) {
  query::TableEncoder<std::string> encoder(
      query::TableQuery::Create(std::move(columns), {}, {}, kZone).value(),
      {.encode = std::move(format)});
  for (std::size_t index = 0; index < records.size(); ++index) {
    if (index == sample_count) encoder.FixColumns(/*has_more_records=*/true);
    encoder.AddBatch({{records[index]}});
  }
  std::string text;
  for (const std::string& rows : encoder.TakeOutputs()) text += rows;
  return {encoder.names(), text};
}

std::string FormatCsv(Names columns, const std::vector<Record>& records,
                      std::size_t sample_count = SIZE_MAX) {
  const auto [names, rows] = FormatTable(
      std::move(columns), records,
      [](const Names&, const auto& table) { return FormatCsvRows(table, kZone); }, sample_count);
  return FormatCsvHeader(names) + rows;
}

TEST(TableOutputTest, MembersBecomeColumnsAndKeepTheirText) {
  EXPECT_EQ(FormatCsv({}, {{kKey, R"({"route":"R1","time":"7:00","n":9400111899223197428490})"},
                           {kKey, R"({"=A1":[1,"a"],"id":"other"})"}}),
            "route,time,id,value.time,n,'=A1,value.id\n"
            "R1,2027-01-08T07:00:00.500000+01:00,P1,7:00,9400111899223197428490,,\n"
            "R1,2027-01-08T07:00:00.500000+01:00,P1,,,\"[1,\"\"a\"\"]\",other\n");
}

TEST(TableOutputTest, MemberThatRepeatsTheTimeOfTheKeyHasNoColumn) {
  const auto has_column = [](std::string_view time) {
    const std::string value = fmt::format(R"({{"time":"{}"}})", time);
    return FormatCsv({}, {{"R1/2027-01-08T06:00:00.000000Z/P1", value}}).find("value.time") !=
           std::string::npos;
  };
  for (const char* time : {"2027-01-08T06:00Z", "2027-01-08 07:00", "2027-01-08 07:00:00.000",
                           "2027-01-07T23:30:00-06:30", "2027-01-08T07:00:00.000000+01:00"}) {
    EXPECT_FALSE(has_column(time)) << time;
  }
  for (const char* time :
       {"2027-01-08 06:00", "2027-01-08T06:00:01Z", "2027-01-08T07:00Z", "",
        "2027-01-08T06:00:00.0000001Z", "2027-01-08x07:00", "2027-01-08+01:00"}) {
    EXPECT_TRUE(has_column(time)) << time;
  }
  EXPECT_THAT(FormatCsv({}, {{kKey, R"({"time":"2027-01-08T06:00:00Z"})"}}),
              testing::HasSubstr("value.time"));
}

TEST(TableOutputTest, ObjectAfterWhitespaceHasColumnsToo) {
  EXPECT_EQ(FormatCsv({"key", "x"}, {{"a", R"({"x":1})"}, {"b", " \n{\"x\":2}"}}),
            "key,x\na,1\nb,2\n");
}

TEST(TableOutputTest, OtherKeysAndValuesStayWhole) {
  EXPECT_EQ(FormatCsv({}, {{"a", "{broken"}, {"b", "{}"}, {"c", R"({"x":1})"}}),
            "key,x,value\na,,{broken\nb,,{}\nc,1,\n");
  EXPECT_EQ(FormatCsv({}, {}), "route,time,id\n");
}

TEST(TableOutputTest, RecordAfterTheSampleLosesNothing) {
  EXPECT_EQ(FormatCsv({}, {{"a", R"({"x":1})"}, {kKey, R"({"y":2})"}}, 1),
            "key,x,value\na,1,\n" + std::string(kKey) + ",,\"{\"\"y\"\":2}\"\n");
}

TEST(TableOutputTest, SelectionOrdersColumnsAndLeavesAbsentOnesEmpty) {
  const std::vector<Record> records = {{kKey, R"({"depot":"Oslo"})"}};
  EXPECT_EQ(FormatCsv({"depot", "id"}, records), "depot,id\nOslo,P1\n");
  EXPECT_EQ(FormatCsv({"Depot"}, records), "Depot\n\"\"\n");
}

TEST(TableOutputTest, SelectedKeyPartOfAPlainKeyShowsTheMemberWithItsName) {
  const std::vector<Record> records = {{"42", R"({"id":"42","name":"Ann","time":"06:00"})"}};
  EXPECT_EQ(FormatCsv({"id", "name", "time"}, records), "id,name,time\n42,Ann,06:00\n");
}

TEST(TableOutputTest, JsonCellsKeepTheirTypesAndBytes) {
  const std::vector<Record> records = {
      {"a", "{\"n\":1.50,\"s\":\"\\u00e9\\n\",\"o\":[true,\n null]}"}, {"b", "\xff"}};
  const auto format_rows = [&](JsonCells cells) {
    return FormatTable({}, records,
                       [cells](const Names&, const auto& table) {
                         const JsonRows json = FormatJsonRows(table, kZone, cells);
                         return json.rows + json.binary_cells;
                       })
        .second;
  };
  const std::string binary_cell = R"(,{"row":1,"column":4,"value_base64":"/w=="})";
  EXPECT_EQ(format_rows(JsonCells::kTyped), R"(,
["a",1.50,"é\n",[true, null],null],
["b",null,null,null,"\\xff"])" + binary_cell);
  EXPECT_EQ(format_rows(JsonCells::kText), R"(,
["a","1.50","é\n","[true,\n null]",""],
["b","","","","\\xff"])" + binary_cell);
  EXPECT_EQ(FormatTable({}, records,
                        [](const Names& names, const auto& table) {
                          return FormatJsonLines(names, table, kZone);
                        })
                .second,
            R"({"key":"a","n":1.50,"s":"é\n","o":[true, null]}
{"key":"b","value_base64":"/w=="}
)");
}

TEST(TableOutputTest, TerminalColumnsAreAlignedByCharacters) {
  ColumnAligner aligner;
  const auto [names, rows] = FormatTable(
      {"depot", "n"}, {{"a", R"({"depot":"Tromsø","n":1})"}, {"b", R"({"depot":"\t"})"}},
      [&](const Names&, const auto& table) { return FormatPrintableRows(table, kZone, aligner); });
  const std::string header = FormatPrintableHeader(names, aligner);
  std::string text;
  aligner.AppendAlignedRows(header + rows, text);
  EXPECT_EQ(text, "depot   n\nTromsø  1\n\\x09\n");
}

// Every length, and every position of a special byte, takes another path through the vectors.
TEST(TextWriterTest, EscapesAgreeWithBytewiseReferences) {
  const std::vector<std::string> pieces = {"\"", "\\", ",", ";", "\n", "\t",   "\x01",  "=",
                                           "-",  "'",  " ", "é", "@",  "\xff", "\ufeff"};
  std::mt19937 random(1);
  for (int iteration = 0; iteration < 20'000; ++iteration) {
    std::string text(random() % (iteration % 100 == 0 ? 1500 : 40), 'a');
    for (unsigned count = random() % 4; count > 0; --count)
      text.insert(random() % (text.size() + 1), pieces[random() % pieces.size()]);
    std::string json;
    std::string csv;
    ASSERT_EQ(TextWriter(json).TryAppendJsonString(text), IsValidUtf8(text));
    TextWriter(csv).AppendCsvCell(text);
    ASSERT_EQ(json, IsValidUtf8(text) ? nlohmann::json(text).dump() : "");
    std::string expected = EscapeFormulas(text).value_or(text);
    if (text.starts_with("\ufeff") || text.find_first_of("\",;\n\t\x01") != std::string::npos)
      expected = '"' + absl::StrReplaceAll(expected, {{"\"", "\"\""}}) + '"';
    ASSERT_EQ(csv, expected);
  }
}

}  // namespace
}  // namespace rpstore
