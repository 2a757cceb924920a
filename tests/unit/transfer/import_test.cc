#include "transfer/import.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include <numeric>
#include <random>
#include <set>

#include "transfer/record_output.h"
#include "unit/transfer/import_preview.h"
#include "unit/transfer/text_file.h"

namespace rpstore {
namespace {

using std::string_literals::operator""s;  // NOLINT(misc-unused-using-decls)
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

const ImportOptions kCsv{.format = ImportFormat::kCsv};
const ImportOptions kJsonLines{.format = ImportFormat::kJsonLines};
const ColumnMapping kParcelMapping{
    .route_column = "route", .time_column = "scanned_at", .id_column = "parcel"};

TEST(CsvImportTest, WaysOfSavingOneTableAgree) {
  for (const char* text :
       {"key,value\na,1\nb,2\n", "key,value\r\na,1\r\nb,2", "key,value\ra,1\rb,2\r",
        "\ufeff\"key\";\"value\"\r\n\"a\";\"1\"\r\nb;2\r\n", "sep=;\nKey;VALUE\na;1\nb;2\n",
        "value\tkey\n1\ta\n2\tb\n", "key | value\na   | 1\nb   | \"2\"\n",
        "Report \"Q1\",,\n,,\nkey,value,\na,1,\n\n,,\nkey,value,\nb,2,\n"}) {
    const Preview preview = PreviewText(text, kCsv);
    EXPECT_EQ(preview.error, "") << text;
    EXPECT_THAT(preview.records, ElementsAre(Pair("a", "1"), Pair("b", "2"))) << text;
  }
}

TEST(JsonImportTest, UnpairedSurrogateIsRefusedOnlyInADecodedMember) {
  for (const std::string note : {R"("wet \ud83d")", R"(["\uDE00\ud83d\ude00\\ud83d"])"}) {
    const std::string line = R"({"key":"\ud83d\ude00","note":)" + note + "}";
    EXPECT_THAT(PreviewText(line + "\n", kJsonLines).records, ElementsAre(Pair("😀", line)));
    EXPECT_THAT(PreviewText(R"({"key":"a","value":)" + note + "}\n", kJsonLines).error,
                HasSubstr("\"value\" has the escape of an unpaired surrogate"));
  }
}

TEST(CsvImportTest, HeaderCellMayHaveLineBreaks) {
  const std::string row = "R17,2027-01-08T06:00Z,42,5\n";
  const std::string header = "route,\"Scanned\r\nat\",parcel,\"Weight\n\n(g)\"\n";
  const std::string table = header + row + header;
  for (const std::string title : {"", "Parcels over 12\"\n", "\"Two\nlines\"\n"}) {
    const Preview preview =
        PreviewText(title + table, {.format = ImportFormat::kCsv, .mapping = kParcelMapping});
    EXPECT_EQ(preview.error, "") << title;
    EXPECT_THAT(preview.records, ElementsAre(Pair("R17/2027-01-08T06:00:00.000000Z/42",
                                                  HasSubstr(R"json("Weight\n\n(g)":"5")json"))));
  }
}

TEST(CsvImportTest, HeaderCellThatMayEncloseARowIsAmbiguous) {
  const std::string text = "key,\"size\na,12\"\nb,3\n";
  ImportOptions options{.format = ImportFormat::kCsv, .skip_invalid = true};
  EXPECT_THAT(PreviewText(text, options).error, testing::StartsWith("line 1: a quoted cell"));
  options.csv.accepts_multiline_cells = true;
  EXPECT_THAT(PreviewText(text, options).records, ElementsAre(testing::Key("b")));
  EXPECT_THAT(PreviewText("route,scanned_at,parcel,\"size\nR17,2027-01-08T06:00Z,42,12\"\n",
                          {.format = ImportFormat::kCsv, .mapping = kParcelMapping})
                  .error,
              testing::StartsWith("line 1: a quoted cell"));
}

TEST(CsvImportTest, CellsAreKeptExactly) {
  EXPECT_THAT(PreviewText("key,value\n007, x \nq,\"a,\"\"b\"\"\r\n\nc\"\ne,\n", kCsv).records,
              ElementsAre(Pair("007", " x "), Pair("q", "a,\"b\"\r\n\nc"), Pair("e", "")));
}

TEST(CsvImportTest, RowBecomesACodecKeyAndAJsonValue) {
  EXPECT_THAT(
      PreviewText("Route;Scanned At;Parcel;;Note;Note\nR17 ;2027-01-08T06:00Z;0042;x;1,5;ü\n",
                  {.format = ImportFormat::kCsv, .mapping = kParcelMapping})
          .records,
      ElementsAre(Pair("R17/2027-01-08T06:00:00.000000Z/0042",
                       R"({"Route":"R17 ","Scanned At":"2027-01-08T06:00Z","Parcel":"0042",)"
                       R"("column_4":"x","Note":"1,5","Note_6":"ü"})")));
}

TEST(CsvImportTest, Base64ColumnsAreDecoded) {
  EXPECT_THAT(PreviewText("key,value_base64\na,/w==\n", kCsv).records,
              ElementsAre(Pair("a", "\xff")));
  EXPECT_THAT(PreviewText("value,Key Base64\nYQ==,/w==\n", kCsv).records,
              ElementsAre(Pair("\xff", "YQ==")));
  EXPECT_THAT(PreviewText("key,value_base64\na,%\n", kCsv).error, testing::StartsWith("line 2"));
  const ImportOptions options{.format = ImportFormat::kCsv,
                              .mapping = {.value_column = "value_base64"}};
  EXPECT_THAT(PreviewText("key,value_base64\na,/w==\n", options).records,
              ElementsAre(Pair("a", "/w==")));
}

TEST(CsvImportTest, Base64ColumnIsDecodedAsAnId) {
  const ImportOptions options{
      .format = ImportFormat::kCsv,
      .mapping = {.route_column = "route", .time_column = "time", .id_column = "key"}};
  EXPECT_THAT(PreviewText("route,time,key_base64\nR17,2027-01-08T06:00Z,UDE=\n", options).records,
              ElementsAre(testing::Key("R17/2027-01-08T06:00:00.000000Z/P1")));
}

TEST(CsvImportTest, FurtherColumnsAreNotDropped) {
  EXPECT_THAT(PreviewText("key,value,note\na,1,x\n", kCsv).records,
              ElementsAre(Pair("a", R"({"key":"a","value":"1","note":"x"})")));
}

TEST(CsvImportTest, ErrorsNameTheLine) {
  const std::string start = "key,value\na,\"1\n\"\n";
  for (const std::string& bad_row :
       {"b\n"s, "b,2,3\n"s, "b,\"2\n"s, "b,\"2\"x\n"s, ",2\n"s, "b,\xfc\n"s,
        std::string(1025, 'k') + ",2\n", "b," + std::string(9 << 20, 'v')}) {
    const Preview preview = PreviewText(start + bad_row, kCsv);
    EXPECT_THAT(preview.error, testing::StartsWith("line 4: ")) << bad_row.substr(0, 20);
    EXPECT_EQ(preview.records.size(), 1);
  }
  EXPECT_THAT(PreviewText("a,1\n", kCsv).error, HasSubstr("--key-column"));
}

TEST(CsvImportTest, SkipInvalidReportsAndContinues) {
  std::vector<std::string> reports;
  ImportOptions options{.format = ImportFormat::kCsv, .skip_invalid = true};
  options.report_line = [&](const Status& error) { reports.push_back(error.message()); };
  EXPECT_THAT(PreviewText("key,value\na,\"5\" box\nb,2\nTotal\n", options).records,
              ElementsAre(Pair("b", "2")));
  EXPECT_THAT(reports, ElementsAre(HasSubstr("line 2"), HasSubstr("line 4")));
}

// Imports one row per note, and returns the ids that were stored and the reports. An error that
// stops the import is the last report.
auto ImportNotes(const std::vector<std::string>& notes) {
  std::string text = "route,scanned_at,parcel,note\n";
  for (std::size_t index = 0; index < notes.size(); ++index) {
    text += "R17,2027-01-08T06:01:00Z," + std::to_string(index + 2) + "," + notes[index] + "\n";
  }
  std::vector<std::string> reports;
  ImportOptions options{
      .format = ImportFormat::kCsv, .mapping = kParcelMapping, .skip_invalid = true};
  options.report_line = [&](const Status& error) { reports.push_back(error.message()); };
  std::vector<int> ids;
  const Preview preview = PreviewText(text, options);
  if (preview.error.starts_with("line ")) reports.push_back(preview.error);
  for (const auto& [key, value] : preview.records) {
    ids.push_back(std::stoi(std::string(DecodeKey(key).value().id)));
  }
  return std::pair(ids, reports);
}

TEST(CsvImportTest, StrayQuoteInvalidatesOnlyItsOwnLine) {
  using testing::StartsWith;
  EXPECT_THAT(ImportNotes({"a", "\"fragile", "b", "c"}),
              Pair(ElementsAre(2, 4, 5), ElementsAre(StartsWith("line 3: "))));
  EXPECT_THAT(ImportNotes({"\"fragile", "b", "\"c,d\"", "\"two\nlines\""}),
              Pair(ElementsAre(3, 4, 5), ElementsAre(StartsWith("line 2: "))));
}

TEST(CsvImportTest, EveryLineIsStoredOrReported) {
  const std::vector<std::string> quoted_notes = {"\"a",  "a\"", "\"a\"",    "\"a\"b",
                                                 "\"\"", "\"",  "\"a\",\"b"};
  std::mt19937_64 random(1);
  for (const int plain_weight : {1, 50, 40'000}) {
    std::vector<std::string> notes(30'000, "plain");
    bool is_open = false;
    for (std::string& note : notes) {
      const std::size_t index = random() % (quoted_notes.size() + plain_weight);
      if (index >= quoted_notes.size()) continue;
      note = quoted_notes[index];
      // A quote that closes the cell makes it ambiguous, which stops the import.
      if (is_open && (note == "a\"" || note == "\"")) note = "\"a\"b";
      if (note != "\"\"") is_open = note == "\"a" || note == "\"" || note == "\"a\",\"b";
    }
    auto [line_numbers, reports] = ImportNotes(notes);
    for (const std::string& report : reports) {
      line_numbers.push_back(std::stoi(report.substr(report.find(' '))));
      ASSERT_NE(notes[line_numbers.back() - 2], "plain") << report;
    }
    EXPECT_EQ(line_numbers.size(), notes.size());
    EXPECT_EQ(std::set(line_numbers.begin(), line_numbers.end()).size(), notes.size());
  }
}

TEST(CsvImportTest, EveryLineBeforeAnAmbiguousCellIsStoredOrReported) {
  const std::vector<std::string> choices = {"plain",  "\"a",  "a\"", "\"a\"",
                                            "\"a\"b", "\"\"", "\"",  "\"a\",\"b"};
  std::mt19937_64 random(1);
  for (int round = 0; round < 500; ++round) {
    std::vector<std::string> notes(8);
    for (std::string& note : notes) note = choices[random() % choices.size()];
    auto [line_numbers, reports] = ImportNotes(notes);
    for (const std::string& report : reports) {
      line_numbers.push_back(std::stoi(report.substr(report.find(' '))));
      ASSERT_NE(notes[line_numbers.back() - 2], "plain") << report;
    }
    const bool has_stopped =
        !reports.empty() && reports.back().find("encloses") != std::string::npos;
    std::vector<int> expected(has_stopped ? line_numbers.back() - 1 : notes.size());
    std::iota(expected.begin(), expected.end(), 2);
    ASSERT_THAT(line_numbers, testing::UnorderedElementsAreArray(expected))
        << testing::PrintToString(notes);
  }
}

TEST(CsvImportTest, ReportsCoverTitlesAndAllLinesOfAnInvalidRow) {
  std::vector<std::string> reports;
  ImportOptions options{.format = ImportFormat::kCsv, .skip_invalid = true};
  options.report_line = [&](const Status& error) { reports.push_back(error.message()); };
  EXPECT_THAT(PreviewText("Title,\nkey,value\n,\"1\nx,y\n\"\nb,2\n", options).records,
              ElementsAre(Pair("b", "2")));
  EXPECT_THAT(reports, ElementsAre(HasSubstr("above the header on line 2"),
                                   HasSubstr("line 3: in the row that ends on line 5")));
}

TEST(CsvImportTest, DateAndTimeColumnsAreCombined) {
  ImportOptions options{.format = ImportFormat::kCsv, .mapping = kParcelMapping};
  options.mapping.time.zone = absl::FixedTimeZone(3600);
  const std::string text = "route,day,scanned_at,parcel\nR1,2027-01-08,7:30,P1\n";
  EXPECT_THAT(PreviewText(text, options).error, HasSubstr("--date-column"));
  options.mapping.date_column = "day";
  EXPECT_THAT(PreviewText(text, options).records,
              ElementsAre(testing::Key("R1/2027-01-08T06:30:00.000000Z/P1")));
}

TEST(CsvImportTest, EncodingIsConverted) {
  EXPECT_THAT(
      PreviewText("key,value\na,\x80\n", {.format = ImportFormat::kCsv, .encoding = "windows-1252"})
          .records,
      ElementsAre(Pair("a", "€")));
}

TEST(CsvImportTest, LastLetterIsNotHeldBackByTheConverter) {
  EXPECT_THAT(
      PreviewText("key,value\na,Ha Noi", {.format = ImportFormat::kCsv, .encoding = "windows-1258"})
          .records,
      ElementsAre(Pair("a", "Ha Noi")));
}

TEST(CsvImportTest, ConcatenatedFilesMayEachHaveAByteOrderMark) {
  const Preview preview = PreviewText(
      "\ufeff\"key\",\"value\"\na,1\n\ufeff\"key\",\"value\"\n\ufeff"
      "b,\"\n\ufeff\"\n",
      kCsv);
  EXPECT_EQ(preview.error, "");
  EXPECT_THAT(preview.records, ElementsAre(Pair("a", "1"), Pair("b", "\n\ufeff")));
}

TEST(CsvImportTest, DifferentHeaderIsNoRecord) {
  EXPECT_THAT(PreviewText("key,value\na,1\nKey,Value\n", kCsv).error, HasSubstr("line 3: "));
  const Preview preview = PreviewText("key,value\na,1\nvalue,key\n2,b\n",
                                      {.format = ImportFormat::kCsv, .skip_invalid = true});
  EXPECT_THAT(preview.error, HasSubstr("line 3: the row is a header"));
  EXPECT_THAT(preview.records, ElementsAre(Pair("a", "1")));
}

TEST(CsvImportTest, SkipInvalidSkipsUndecodableAndOverlongRows) {
  std::vector<std::string> reports;
  ImportOptions options{.format = ImportFormat::kCsv, .skip_invalid = true};
  options.report_line = [&](const Status& error) { reports.push_back(error.message()); };
  const Preview preview = PreviewText("key,value\na,1\nb,M\xfcller\nc,\"\n\xe2\nx\"\nd," +
                                          std::string(20 << 20, 'v') + "\r\ne,5\nf,\xe2\x82",
                                      options);
  EXPECT_EQ(preview.error, "");
  EXPECT_THAT(preview.records, ElementsAre(Pair("a", "1"), Pair("e", "5")));
  EXPECT_THAT(reports,
              ElementsAre(HasSubstr("line 3: the text is not UTF-8"), HasSubstr("line 4: "),
                          HasSubstr("line 7: longer"), HasSubstr("line 9: ")));
}

TEST(CsvImportTest, DecodingResumesAtTheNextCodeUnit) {
  const std::u16string text = u"key,value\na,\xd800\nb,2\n";
  EXPECT_THAT(
      PreviewText({reinterpret_cast<const char*>(text.data()), 2 * text.size()},
                  {.format = ImportFormat::kCsv, .encoding = "utf-16", .skip_invalid = true})
          .records,
      ElementsAre(Pair("b", "2")));
}

TEST(CsvImportTest, EndlessLineIsRefused) {
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(std::fopen("/dev/zero", "r"),
                                                             std::fclose);
  EXPECT_THAT(PreviewImport(InputStream(fileno(file.get())), kJsonLines, {}).status.message(),
              HasSubstr("line 1: longer"));
}

TEST(CsvImportTest, SkippingEveryRecordIsAnError) {
  EXPECT_THAT(PreviewText("key,value\na,1\n", {.skip_invalid = true}).error,
              HasSubstr("every record"));
}

TEST(CsvImportTest, CellThatMayEncloseRowsStopsTheImport) {
  ImportOptions options{.format = ImportFormat::kCsv, .skip_invalid = true};
  for (const char* rows : {"b,Oslo,\"fragile\nc,Oslo,12\"\n",
                           "b,\"Oslo, N\",\"fragile, big\r\nc,Oslo,ok\r\n\r\nd,Oslo,12\"\r\n",
                           "b,\"Oslo,ok\nc,Oslo,ok\nd,Oslo,12\"\n"}) {
    const std::string text = "key,depot,note\na,Oslo,\"two,\nlines\"\n"s + rows;
    const Preview preview = PreviewText(text, options);
    EXPECT_THAT(preview.error, testing::StartsWith("line 4: a quoted cell encloses")) << rows;
    EXPECT_THAT(preview.records, ElementsAre(testing::Key("a")));
  }
  options.csv.accepts_multiline_cells = true;
  EXPECT_THAT(PreviewText("key,value\na,\"Street 1\nOslo, Norway\"\n", options).records,
              ElementsAre(Pair("a", "Street 1\nOslo, Norway")));
}

TEST(CsvImportTest, QuotedDelimiterBeforeTheTimeHidesNoEnclosedRow) {
  EXPECT_THAT(PreviewText("depot,route,scanned_at,parcel,note\n"
                          "\"Oslo, N\",R1,2027-01-08T06:00Z,P1,\"fragile\n"
                          "Oslo,R1,2027-01-08T06:00Z,P2,12\"\n",
                          {.format = ImportFormat::kCsv, .mapping = kParcelMapping})
                  .error,
              testing::StartsWith("line 2: a quoted cell encloses"));
}

TEST(CsvImportTest, KeyColumnNamedValueDropsNoOtherColumn) {
  ImportOptions options{.format = ImportFormat::kCsv, .mapping = {.key_column = "value"}};
  const std::string object = R"({"value":"a","note":"x"})";
  EXPECT_THAT(PreviewText("value,note\na,x\n", options).records, ElementsAre(Pair("a", object)));
  options.format = ImportFormat::kJsonLines;
  EXPECT_THAT(PreviewText(object, options).records, ElementsAre(Pair("a", object)));
}

// Returns a table of more than PIPE_BUF bytes that ends in `last_row`.
std::string MakeLongTable(const std::string& last_row) {
  return "key,value\na," + std::string(5000, 'v') + "\n" + last_row;
}

TEST(CsvImportTest, PipeThatEndsInsideARowStoresNoPartOfIt) {
  const ImportOptions options{.format = ImportFormat::kCsv, .is_pipe = true, .skip_invalid = true};
  const Preview preview = PreviewText(MakeLongTable("b,125"), options);
  EXPECT_THAT(preview.error, testing::StartsWith("line 3: the pipe ended"));
  EXPECT_THAT(preview.records, ElementsAre(testing::Key("a")));
  EXPECT_EQ(PreviewText(MakeLongTable("b,12500\r"), options).records.size(), 2);
  EXPECT_THAT(PreviewText(MakeLongTable("").substr(0, 4096), options).error,
              testing::StartsWith("line 2: the pipe ended"));
  EXPECT_EQ(PreviewText("key,value\na,1", options).records.size(), 1);
}

TEST(CsvImportTest, SummaryNamesALastRowWithoutALineEnd) {
  EXPECT_EQ(PreviewText(MakeLongTable("b,125"), kCsv).summary.unterminated_line_number, 3);
  EXPECT_EQ(PreviewText("key,value\nb,125", {.format = ImportFormat::kCsv, .is_pipe = true})
                .summary.unterminated_line_number,
            2);
  for (const char* last_row : {"b,12500\n", "b,12500\r", "b,12500\n "})
    EXPECT_EQ(PreviewText(MakeLongTable(last_row), kCsv).summary.unterminated_line_number,
              std::nullopt);
}

const ColumnMapping kEventMapping{
    .route_column = "route", .time_column = "time", .value_column = "event"};

TEST(DefaultIdTest, RowsThatDifferOnlyInAnUnstoredColumnGetDifferentKeys) {
  const Preview csv = PreviewText(
      "route,time,parcel,event\nR1,2027-01-08T06:30Z,P1,loaded\nR1,2027-01-08T06:30Z,P2,loaded\n",
      {.format = ImportFormat::kCsv, .mapping = kEventMapping});
  const std::string start =
      R"({"route":"R1","time":"2027-01-08T06:30Z","event":"loaded","parcel":)";
  const Preview json = PreviewText(start + "1}\n" + start + "2}\n", {.mapping = kEventMapping});
  for (const Preview& preview : {csv, json}) {
    ASSERT_THAT(preview.records,
                ElementsAre(Pair(testing::_, "loaded"), Pair(testing::_, "loaded")));
    EXPECT_NE(preview.records[0].first, preview.records[1].first);
    EXPECT_EQ(preview.summary.merged_count, 0);
  }
}

// A file that is imported again must find its records, so the id is part of the stored format.
TEST(DefaultIdTest, SpellingOfTheHeaderAndTheTimeDoesNotChangeTheKey) {
  const auto expected = ElementsAre(testing::Key(
      "R1/2027-01-08T06:30:00.000000Z/" + ComputeDefaultId("5:depot4:Oslo6:parcel2:P1loaded")));
  for (const char* text :
       {"route,time,parcel,depot,event\nR1,2027-01-08T06:30Z,P1,Oslo,loaded\n",
        "Event;DEPOT;Parcel;Time;Route\nloaded;Oslo;P1;8 Jan 2027 7:30+01;R1\n"}) {
    EXPECT_THAT(PreviewText(text, {.format = ImportFormat::kCsv, .mapping = kEventMapping}).records,
                expected);
  }
  EXPECT_THAT(PreviewText(R"({"parcel":"P1","depot":"Oslo","event":"loaded",)"
                          R"("route":"R1","time":"2027-01-08T06:30Z"})",
                          {.mapping = kEventMapping})
                  .records,
              expected);
}

// Earlier releases and the HTTP API give such a row the same key.
TEST(DefaultIdTest, RowWithoutOtherColumnsGetsTheHashOfItsValue) {
  const auto expected =
      ElementsAre(Pair("R1/2027-01-08T06:30:00.000000Z/" + ComputeDefaultId("loaded"), "loaded"));
  EXPECT_THAT(PreviewText("route,time,event\nR1,2027-01-08T06:30Z,loaded\n",
                          {.format = ImportFormat::kCsv, .mapping = kEventMapping})
                  .records,
              expected);
  EXPECT_THAT(PreviewText(R"({"route":"R1","time":"2027-01-08T06:30Z","event_base64":"bG9hZGVk"})",
                          {.mapping = kEventMapping})
                  .records,
              expected);
}

TEST(ImportSummaryTest, RepeatedKeysAreCountedExactlyUpToTheLimit) {
  const std::string text = "key,value\na,1\nb,2\na,1\nc,3\nc,3\na,1\n";
  const ImportSummary exact =
      PreviewText(text, {.format = ImportFormat::kCsv, .max_compared_keys = 3}).summary;
  EXPECT_EQ(exact.stored_count, 6);
  EXPECT_EQ(exact.merged_count, 3);
  EXPECT_TRUE(exact.is_merged_count_exact);
  const ImportSummary bounded =
      PreviewText(text, {.format = ImportFormat::kCsv, .max_compared_keys = 2}).summary;
  EXPECT_EQ(bounded.merged_count, 2);
  EXPECT_FALSE(bounded.is_merged_count_exact);
}

TEST(CsvImportTest, DateWithoutAYearStopsTheImportEvenWithSkipInvalid) {
  ImportOptions options{
      .format = ImportFormat::kCsv, .mapping = kParcelMapping, .skip_invalid = true};
  options.mapping.time.zone = absl::UTCTimeZone();
  const Preview preview =
      PreviewText("route,scanned_at,parcel\nR1,8 Jan 0630,P1\nR1,8 Jan 2030,P2\n", options);
  EXPECT_THAT(preview.error, HasSubstr("line 2: time \"8 Jan 0630\" has no year"));
  EXPECT_THAT(preview.records, testing::IsEmpty());
}

TEST(CsvImportTest, EscapedFormulaIsAmbiguousWithoutAnOption) {
  const std::string text = "key,value\na,'quoted'\nb,'=1+1\n";
  ImportOptions options{.format = ImportFormat::kCsv, .skip_invalid = true};
  EXPECT_THAT(PreviewText(text, options).error, testing::StartsWith("line 3: column 2 has a '"));
  options.csv.formula_escapes = FormulaEscapes::kKeep;
  EXPECT_THAT(PreviewText(text, options).records,
              ElementsAre(Pair("a", "'quoted'"), Pair("b", "'=1+1")));
}

TEST(CsvImportTest, EscapedFormulaInTheHeaderIsResolvedAsInACell) {
  const std::string text = "'@id,'+kg,note\na,1,x\n'@id,'+kg,note\n";
  ImportOptions options{.format = ImportFormat::kCsv, .mapping = {.key_column = "@id"}};
  EXPECT_THAT(PreviewText(text, options).error, testing::StartsWith("line 1: column 1 has a '"));
  options.csv.formula_escapes = FormulaEscapes::kRemove;
  EXPECT_THAT(PreviewText(text, options).records,
              ElementsAre(Pair("a", R"({"@id":"a","+kg":"1","note":"x"})")));
}

TEST(CsvImportTest, EscapedFormulaInAnIgnoredColumnIsNoError) {
  EXPECT_THAT(PreviewText("key,depot,note\na,Oslo,'=1\n",
                          {.format = ImportFormat::kCsv, .mapping = {.value_column = "depot"}})
                  .records,
              ElementsAre(Pair("a", "Oslo")));
}

TEST(CsvImportTest, ExportImportsExactlyWithoutItsFormulaEscapes) {
  const std::vector<std::string> tokens = {"'", "=", "+",  "-",  "@",  "1",  "a",     " ",
                                           ";", ",", "\"", "\t", "\r", "\n", "\ufeff"};
  std::mt19937_64 random(1);
  std::vector<std::pair<std::string, std::string>> expected(20'000);
  std::string text = "key,value\n";
  for (auto& [key, value] : expected) {
    for (std::size_t count = random() % 8; count > 0; --count)
      value += tokens[random() % tokens.size()];
    key = value + "k";
    AppendCsvRow({key, value}, text);
  }
  const Preview preview =
      PreviewText(text, {.format = ImportFormat::kCsv, .csv = {true, FormulaEscapes::kRemove}});
  EXPECT_EQ(preview.error, "");
  EXPECT_TRUE(preview.records == expected);
}

TEST(CsvImportTest, CharactersAndLineEndsMayStraddleReadChunks) {
  std::string text = "key,value\r\n";
  for (int row = 0; row < 300'000; ++row) text += "a,€\r\n";
  const Preview preview = PreviewText(text + "b\r\n", kCsv);
  EXPECT_THAT(preview.records, testing::Each(Pair("a", "€")));
  EXPECT_THAT(preview.error, HasSubstr("line 300002:"));
}

TEST(CsvImportTest, QuotedCellsMayStraddleTheChunksOfParserThreads) {
  // The lines inside each cell would be valid rows by themselves.
  std::string text = "key,value\n";
  Preview expected;
  std::size_t line_count = 1;
  for (int row = 0; row < 3000; ++row) {
    std::string value;
    for (int line = 0; line < (row % 1000 == 999 ? 10'000 : row % 23); ++line, ++line_count) {
      value += "x,y\n";
    }
    expected.records.emplace_back(std::to_string(row), value);
    text += std::to_string(row) + ",\"" + value + "\"\n";
    ++line_count;
  }
  const Preview preview = PreviewText(text + "open,\"" + std::string(9000, '\n'), kCsv);
  EXPECT_TRUE(preview.records == expected.records);
  EXPECT_THAT(preview.error, HasSubstr(std::to_string(line_count + 1) + ": the file ends inside"));
}

TEST(CsvImportTest, RecordsMayBeFarLargerThanTheirRows) {
  const std::string column_name(100'000, 'n');
  std::string text = "key," + column_name + "\n";
  for (int row = 0; row < 200; ++row) text += std::to_string(row) + ",1\n";
  const Preview preview = PreviewText(text, kCsv);
  ASSERT_EQ(preview.records.size(), 200);
  for (int row = 0; row < 200; ++row) {
    EXPECT_EQ(preview.records[row].first, std::to_string(row));
    EXPECT_GT(preview.records[row].second.size(), column_name.size());
  }
}

TEST(CsvImportTest, NullByteDoesNotEndALine) {
  EXPECT_THAT(PreviewText("key,value\na,\0\0x\nb,\0"s, kCsv).records,
              ElementsAre(Pair("a", "\0\0x"s), Pair("b", "\0"s)));
}

TEST(JsonImportTest, ExportOfArbitraryBytesImportsExactly) {
  std::mt19937_64 random(1);
  std::vector<std::pair<std::string, std::string>> expected;
  std::string text;
  for (int index = 0; index < 5000; ++index) {
    std::string bytes(1 + random() % 80, '\0');
    for (char& byte : bytes) byte = static_cast<char>(random() % (index % 2 == 0 ? 128 : 256));
    expected.emplace_back(bytes.substr(0, 3), bytes.substr(1));
    AppendJsonRecord({expected.back().first, expected.back().second}, text);
    text += '\n';
  }
  EXPECT_EQ(PreviewText(text, kJsonLines).records, expected);
}

TEST(JsonImportTest, ObjectIsStoredVerbatimUnderACodecKey) {
  const std::string line = R"({"route": "R1", "scanned_at": "2027-01-08T06:00Z", "parcel": 7})";
  EXPECT_THAT(PreviewText("\n" + line + "\r\n", {.mapping = kParcelMapping}).records,
              ElementsAre(Pair("R1/2027-01-08T06:00:00.000000Z/7", line)));
}

TEST(JsonImportTest, OnlyATextIdIsTrimmed) {
  const std::string start = R"({"route":"R1","scanned_at":"2027-01-08T06:00Z",)";
  EXPECT_THAT(
      PreviewText(start + R"("parcel":"P1 "})" + "\n" + start + R"("parcel_base64":"UDEg"})",
                  {.mapping = kParcelMapping})
          .records,
      ElementsAre(testing::Key(testing::EndsWith("/P1")), testing::Key(testing::EndsWith("/P1 "))));
}

TEST(JsonImportTest, RepeatedMemberIsRefusedIfOnlyOneWouldBeUsed) {
  for (const char* line :
       {R"({"key":"a","key":"b","value":"1"})", R"({"key":"a","value":"1","value":"2"})",
        R"({"key_base64":"YQ==","key_base64":"Yg==","value":"1"})"}) {
    EXPECT_THAT(PreviewText(line, {.mapping = {.value_column = "value"}}).error,
                HasSubstr("several members are named"))
        << line;
  }
  const std::string line = R"({"key":"a","note":1,"note":2})";
  EXPECT_THAT(PreviewText(line, kJsonLines).records, ElementsAre(Pair("a", line)));
}

TEST(JsonImportTest, NumbersKeepTheirDigits) {
  const std::string value = R"({"a":[1.50,-0,1e999,{},[],"\",",null],"b":{"c":true}})";
  EXPECT_THAT(
      PreviewText(R"({"key":9400111899223197428490,"value":)" + value + "}", kJsonLines).records,
      ElementsAre(Pair("9400111899223197428490", value)));
}

TEST(JsonImportTest, ErrorsNameTheLine) {
  const std::string nested = std::string(100'000, '[') + std::string(100'000, ']');
  for (const std::string& bad_line :
       {"{"s, "[1]"s, "key,value"s, R"({"key":"b"})"s, R"({"key":null,"value":""})"s,
        R"({"key_base64":"*","value":""})"s, R"({"key":"b","value":1},)"s,
        R"({"value":)" + nested + R"(,"key":"b"})"}) {
    EXPECT_THAT(PreviewText("{\"key\":\"a\",\"value\":\"1\"}\n" + bad_line, kJsonLines).error,
                testing::StartsWith("line 2: "))
        << bad_line.substr(0, 40);
  }
}

TEST(RecordOutputTest, JsonEscapesDoNotDependOnTheOffset) {
  for (const char neighbor : {'a', '"', '!', '#', ']'}) {
    for (int byte = 0; byte < 0x80; ++byte) {
      for (std::size_t offset = 0; offset < 32; ++offset) {
        std::string text(32, neighbor);
        text += "é and \"more\" text";
        text[offset] = static_cast<char>(byte);
        std::string output;
        AppendJsonString(text, output);
        ASSERT_EQ(nlohmann::json::parse(output), text);
      }
    }
  }
}

TEST(RecordOutputTest, CsvCellsCannotBecomeFormulas) {
  std::string text;
  AppendCsvRow({"=1+1", "-5.5"}, text);
  AppendCsvRow({"-1+A1", "@SUM(\"a\",1)"}, text);
  AppendCsvRow({"a;=1", ""}, text);
  EXPECT_EQ(text, "'=1+1,-5.5\n'-1+A1,\"'@SUM(\"\"a\"\",1)\"\n\"a;'=1\",\n");
}

TEST(RecordOutputTest, CsvCellsHaveNoFormulaForAReaderWithAnotherDelimiter) {
  std::string text;
  AppendCsvRow({"a;b;-5", "a;=1;\"=2\n@b\t +c"}, text);
  EXPECT_EQ(text, "\"a;b;-5\",\"a;'=1;'\"\"=2\n'@b\t' +c\"\n");
}

TEST(RecordOutputTest, TerminalOutputHasNoControlCharacters) {
  std::string text;
  AppendPrintable("ü\x1b[2J\n\xff\u009b", text);
  EXPECT_EQ(text, R"(ü\x1b[2J\x0a\xff\xc2\x9b)");
}

}  // namespace
}  // namespace rpstore
