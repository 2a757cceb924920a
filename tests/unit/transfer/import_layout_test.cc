// Files whose rows and headers are not where a clean file has them, and exports of all columns.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "transfer/formula_escape.h"
#include "unit/transfer/import_preview.h"

namespace rpstore {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Key;
using testing::Pair;
using testing::StartsWith;

const ImportOptions kScanOptions{
    .format = ImportFormat::kCsv,
    .mapping = {.route_column = "route", .time_column = "time", .id_column = "id"},
    .skip_invalid = true};
const ImportOptions kParcelOptions{
    .format = ImportFormat::kCsv, .mapping = {.key_column = "parcel"}, .skip_invalid = true};
const std::string kScanTable = "route,time,id,depot\nR17,2027-01-08T06:00Z,P1,Oslo\n";
const std::string kParcelTable = "parcel,depot,event\nP1,Oslo,loaded\n";

TEST(ImportLayoutTest, RowAboveTheHeaderStopsTheImport) {
  for (const char* rows : {"R17,2027-01-08T05:00Z,P0,Oslo\n", "R17,08/01/2027 05:00,P0,\n",
                           "\"R17\",\"2027-01-08T05:00Z\",\"P0\",\"Oslo, Nord\"\n",
                           "when;line;code\n2027-01-08T05:00Z;R17;P0\n"}) {
    const Preview preview = PreviewText(rows + kScanTable, kScanOptions);
    EXPECT_THAT(preview.error, StartsWith("line 1: this may be a row")) << rows;
    EXPECT_THAT(preview.records, IsEmpty());
  }
  EXPECT_THAT(PreviewText("Title\n\nP0,Oslo,\n" + kParcelTable, kParcelOptions).error,
              StartsWith("line 3: this may be a row"));
  for (const char* row : {"P0,,\n", "P0,\"Oslo\nNord\",lost\n"})
    EXPECT_THAT(PreviewText(row + kParcelTable, kParcelOptions).error, StartsWith("line 1: this"));
  EXPECT_THAT(PreviewText("P0\nparcel\n", kParcelOptions).error, StartsWith("line 1: this may"));
}

TEST(ImportLayoutTest, TitlesAboveTheHeaderAreSkipped) {
  for (const char* titles : {"Scans 2027,,,\n,,,\n", "Depot:,Oslo\nExported:,2027-01-08T06:00Z\n",
                             "\"Scans, Oslo, 2027\"\nsep=,\n"}) {
    EXPECT_THAT(PreviewText(titles + kScanTable, kScanOptions).records, testing::SizeIs(1));
    EXPECT_THAT(PreviewText(titles + kParcelTable, kParcelOptions).records, testing::SizeIs(1));
  }
}

TEST(ImportLayoutTest, DifferentHeaderStopsTheImport) {
  for (const char* header : {"id,time,route,site", "id,time,route", "ID,Time,Route,a,b,c",
                             "id;time;route;depot", "code,time,route,depot"}) {
    const Preview preview =
        PreviewText(kScanTable + header + "\nP2,2027-01-08T06:05Z,R17,Oslo\n", kScanOptions);
    EXPECT_THAT(preview.error, StartsWith("line 3: the row is a header")) << header;
    EXPECT_THAT(preview.records, testing::SizeIs(1));
  }
  for (const char* header : {"depot,parcel,status", "site,Parcel,status", "depot,code,event"}) {
    const Preview preview = PreviewText(kParcelTable + header + "\nOslo,P2,lost\n", kParcelOptions);
    EXPECT_THAT(preview.error, StartsWith("line 3: the row is a header")) << header;
    EXPECT_THAT(preview.records, ElementsAre(Key("P1")));
  }
}

TEST(ImportLayoutTest, HeaderWithOtherPaddingStopsTheImport) {
  for (const char* text : {"parcel,event\nP1,lost\nparcel , Event\nP2     , lost\n",
                           "parcel , event\nP1     , lost\nparcel,event\nP2, lost\n"}) {
    const Preview preview = PreviewText(text, kParcelOptions);
    EXPECT_THAT(preview.error, StartsWith("line 3: only one of this header")) << text;
    EXPECT_THAT(preview.records, ElementsAre(Key("P1")));
  }
}

TEST(ImportLayoutTest, ClosedCellWithRowsIsAmbiguous) {
  for (const char* cell :
       {"\"History:\nOslo,2027-01-07T21:00Z,dock 3,sorted\nchecked\"",
        "\"fragile\nR17,2027-01-08T06:00Z,P3,b\nR17,2027-01-08T06:00Z,P4,12\""}) {
    const std::string text = kScanTable + "R17,2027-01-08T06:00Z,P2," + cell + "\n";
    ImportOptions options = kScanOptions;
    const Preview preview = PreviewText(text, options);
    EXPECT_THAT(preview.error, StartsWith("line 3: a quoted cell encloses"));
    EXPECT_THAT(preview.records, testing::SizeIs(1));
    options.csv.accepts_multiline_cells = true;
    EXPECT_THAT(PreviewText(text, options).records,
                ElementsAre(Key(testing::EndsWith("/P1")), Key(testing::EndsWith("/P2"))));
  }
}

TEST(ImportLayoutTest, EmptySurplusCellsMustBeInEveryRow) {
  const Preview shifted = PreviewText(kParcelTable + "P2,Oslo, Nord,\nP3,Oslo,\n", kParcelOptions);
  EXPECT_THAT(shifted.records, ElementsAre(Key("P1"), Key("P3")));
  EXPECT_EQ(shifted.summary.skipped_count, 1);
  const std::string table = "parcel,depot\nP1,Oslo,\nP2,,\n";
  EXPECT_THAT(PreviewText(table, kParcelOptions).records, ElementsAre(Key("P1"), Key("P2")));
  EXPECT_THAT(PreviewText(table + "P3,Oslo\n", kParcelOptions).error,
              StartsWith("line 4: the rows from line 2 on have more cells"));
}

TEST(ImportLayoutTest, ColumnNameCanBeData) {
  EXPECT_THAT(
      PreviewText(kParcelTable + "P2,depot,event\nP3,Oslo,parcel\n", kParcelOptions).records,
      ElementsAre(Key("P1"), Key("P2"), Key("P3")));
  EXPECT_THAT(PreviewText("key,value\na,key\nkey,value\n",
                          {.format = ImportFormat::kCsv, .csv = {.has_single_header = true}})
                  .records,
              ElementsAre(Pair("a", "key"), Pair("key", "value")));
}

TEST(ImportLayoutTest, CodePointBeyondUnicodeIsInvalid) {
  EXPECT_THAT(PreviewText("parcel,note\nP1,\xf4\x90\x80\x80\n",
                          {.format = ImportFormat::kCsv, .mapping = kParcelOptions.mapping})
                  .error,
              StartsWith("line 2: the text is not UTF-8"));
}

TEST(ImportLayoutTest, ByteOrderMarkContradictsAnotherEncoding) {
  ImportOptions options = kParcelOptions;
  options.encoding = "windows-1252";
  EXPECT_THAT(PreviewText("\ufeffnote,parcel\nx,Köln\n", options).error,
              StartsWith("line 1: a byte order mark"));
  const Preview preview = PreviewText(kParcelTable + "\ufeffP2,Köln,lost\n", options);
  EXPECT_THAT(preview.error, HasSubstr("line 3: a byte order mark"));
  EXPECT_THAT(preview.records, ElementsAre(Key("P1")));
}

TEST(ImportLayoutTest, NumberWithAnExponentIsNoFormula) {
  EXPECT_EQ(EscapeFormulas("-1e-05"), std::nullopt);
  EXPECT_EQ(UnescapeFormulas("'-1e-05"), "-1e-05");
  EXPECT_EQ(EscapeFormulas("'-1e-05"), "''-1e-05");
  for (const std::string formula : {"-e5", "-1e", "-1e5+1", "-1e--5"})
    EXPECT_EQ(EscapeFormulas(formula), "'" + formula);
}

std::string ImportExportedRow(const std::string& names, const std::string& cells) {
  const Preview preview = PreviewText(
      "route,time,id," + names + "\nR1,2027-01-08T06:00:00.000000+00:00,P1," + cells + "\n",
      kScanOptions);
  return preview.records.empty() ? preview.error : preview.records[0].second;
}

TEST(ImportLayoutTest, ExportedColumnsBecomeTheirMembers) {
  const std::string key_members =
      R"({"route":"R1","time":"2027-01-08T06:00:00.000000+00:00","id":"P1",)";
  EXPECT_EQ(ImportExportedRow("value.time,value.value,value.x", "5,6,7"),
            R"({"route":"R1","id":"P1","time":"5","value":"6","value.x":"7"})");
  EXPECT_EQ(ImportExportedRow("key,depot,value", ",Oslo,"), key_members + R"("depot":"Oslo"})");
  EXPECT_EQ(ImportExportedRow("key,depot,value", ",,text"), "text");
  EXPECT_EQ(ImportExportedRow("key,grams,value", R"(,5,"{""grams"":5,""late"":1}")"),
            R"({"grams":5,"late":1})");
  EXPECT_THAT(
      PreviewText(key_members + R"("value.id": 7})", {.mapping = kScanOptions.mapping}).records,
      ElementsAre(
          Pair(testing::_, R"({"route":"R1","time":"2027-01-08T06:00:00.000000+00:00","id":7})")));
}

TEST(ImportLayoutTest, RowWithAnotherFormOfTimeIsNoExport) {
  const std::string line = R"({"route":"R1","time":"2027-01-08T06:00Z","id":"P1","value.id":7})";
  EXPECT_THAT(PreviewText(line, {.mapping = kScanOptions.mapping}).records,
              ElementsAre(Pair(testing::_, line)));
}

TEST(ImportLayoutTest, OtherColumnNamedValueStaysAMember) {
  for (const auto& [names, cells] : {std::pair("value", R"("{""grams"":5}")"),
                                     {"grams,value", R"(6,"{""grams"":5}")"},
                                     {"grams,value", R"(5,"{""grams"":5}")"},
                                     {"key,value", ",22"},
                                     {"key,grams,value", ",6,text"},
                                     {"value.value,value", "1,text"}}) {
    EXPECT_THAT(ImportExportedRow(names, cells),
                testing::AllOf(StartsWith(R"({"route":"R1",)"), HasSubstr(R"(,"value":")")));
  }
}

}  // namespace
}  // namespace rpstore
