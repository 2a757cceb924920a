#include "query/record_query.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "protocol/query_coding.h"

namespace rpstore::query {
namespace {

using ::testing::HasSubstr;

constexpr std::string_view kKey = "R17/2027-01-08T06:00:00.000000Z/P1";

bool MatchesCondition(std::string_view condition, std::string_view value,
                      std::string_view key = kKey) {
  const auto query = RecordQuery::Create({ParseCondition(condition).value()}, {}).value();
  return RecordEvaluator(*query).EvaluateRecord(key, value).has_value();
}

std::string ProjectValue(std::vector<std::string> members, std::string_view value) {
  const auto query = RecordQuery::Create({}, std::move(members)).value();
  return std::string(RecordEvaluator(*query).EvaluateRecord(kKey, value).value());
}

TEST(ConditionTest, ParsesOperatorsListsAndQuotes) {
  EXPECT_EQ(ParseCondition("event=damaged, lost").value(),
            (Condition{"event", Comparison::kEqual, {"damaged", "lost"}}));
  EXPECT_EQ(ParseCondition(" net weight >= 1000 ").value(),
            (Condition{"net weight", Comparison::kGreaterOrEqual, {"1000"}}));
  EXPECT_EQ(ParseCondition(R"("a<b" != "x,\"y" , "")").value(),
            (Condition{"a<b", Comparison::kNotEqual, {"x,\"y", ""}}));
  EXPECT_EQ(ParseCondition("a==1").value().comparison, Comparison::kEqual);
  for (const char* text :
       {"", "event", "=x", "a=", "a=1,", "a=>1", "a<>1", "a<1,2", "a=\"x", "a=\"x\"y"})
    EXPECT_FALSE(ParseCondition(text)) << text;
}

TEST(ConditionTest, RefusesJoinedConditionsAndOtherQuotes) {
  for (const auto& [text, advice] : {std::pair{"event=lost,grams>=1000", R"("grams>=1000")"},
                                     {"n>=1 and n<2", R"("1 and n<2")"},
                                     {"event='lost'", R"(write "lost")"},
                                     {"depot=Köln, 'Oslo, Nord'", R"(write "Oslo, Nord")"},
                                     {"`event`=lost", R"(write "event")"},
                                     {"event=“lost”", R"(write "lost")"}}) {
    const Result<Condition> condition = ParseCondition(text);
    ASSERT_FALSE(condition) << text;
    EXPECT_THAT(condition.error().message(), HasSubstr(advice));
  }
  EXPECT_EQ(ParseCondition("city='s-Hertogenbosch").value().values.front(), "'s-Hertogenbosch");
}

TEST(ConditionTest, FormatIsTheInverseOfParse) {
  const Condition condition{
      "a =\\", Comparison::kNotEqual, {"", " x", "1,2", "\n\"", "é", "=y", "'z'"}};
  EXPECT_EQ(ParseCondition(FormatCondition(condition)).value(), condition);
  EXPECT_EQ(FormatCondition({"grams", Comparison::kLess, {"5"}}), "grams<5");
}

TEST(RecordQueryTest, NumbersCompareExactly) {
  for (const char* number : {"1000", "1e3", "1000.00", "0.001E+6", "10000e-1"})
    EXPECT_TRUE(MatchesCondition("n=1000", std::string(R"({"n":)") + number + "}")) << number;
  EXPECT_FALSE(MatchesCondition("n=9007199254740993", R"({"n":9007199254740992})"));
  EXPECT_TRUE(MatchesCondition("n=0", R"({"n":-0.0})"));
  EXPECT_TRUE(MatchesCondition("n<-1.5", R"({"n":-2})"));
  EXPECT_TRUE(MatchesCondition("n>0.05", R"({"n":0.1})"));
  EXPECT_FALSE(MatchesCondition("n>=1000", R"({"n":999})"));
  EXPECT_FALSE(MatchesCondition("n<x", R"({"n":1})"));
  EXPECT_TRUE(MatchesCondition("n!=x", R"({"n":1})"));
}

TEST(RecordQueryTest, StringsAreOrderedAsNumbersOnlyAgainstANumber) {
  EXPECT_FALSE(MatchesCondition("n>=1000", R"({"n":"999"})"));
  EXPECT_TRUE(MatchesCondition("n>=1000", R"({"n":"01000"})"));
  EXPECT_TRUE(MatchesCondition("n>=1000", R"({"n":" 1250"})"));
  EXPECT_FALSE(MatchesCondition("zip=1234", R"({"zip":"01234"})"));
  EXPECT_TRUE(MatchesCondition("depot>D10", R"({"depot":"D9"})"));
  EXPECT_TRUE(MatchesCondition("fragile=true", R"({"fragile":true})"));
}

TEST(RecordQueryTest, TextThatIsNoNumberComparesAsBytesUnlessItIsEmpty) {
  for (const auto& [cell, is_less] :
       {std::pair{"2026-12-30", true}, {"2027-01-09", false}, {"unknown", false}}) {
    const std::string value = std::string(R"({"due":")") + cell + "\"}";
    EXPECT_EQ(MatchesCondition("due<2027", value), is_less) << cell;
    EXPECT_EQ(MatchesCondition("due>=2027", value), !is_less) << cell;
  }
  for (const char* condition : {"due<2027", "due>=2027"})
    EXPECT_FALSE(MatchesCondition(condition, R"({"due":""})")) << condition;
}

TEST(RecordQueryTest, NumberMayHaveAPlusSignOrLackDigitsOnOneSideOfItsPoint) {
  for (const std::string half : {".5", "+0.5", "+.5", "5.e-1"}) {
    EXPECT_TRUE(MatchesCondition("kg=" + half, R"({"kg":0.5})")) << half;
    EXPECT_FALSE(MatchesCondition("kg>" + half, R"({"kg":"0.25"})")) << half;
    EXPECT_TRUE(MatchesCondition("kg>0.25", R"({"kg":")" + half + "\"}")) << half;
  }
  for (const char* text : {".", "+", "+-1", "-.e1"})
    EXPECT_FALSE(DecimalNumber::Parse(text)) << text;
}

TEST(RecordQueryTest, MemberTimeOfAKeyWithoutPartsComparesAsATime) {
  const auto matches = [](const std::string& comparison, const std::string& cell) {
    return MatchesCondition("time" + comparison + "2027-01-08T07:00:00+01:00",
                            R"({"time":")" + cell + "\"}", "plain key");
  };
  for (const char* cell :
       {"2027-01-08T06:00:00Z", "2027-01-08 01:00:00.000-0500", "2027-01-08 07:00",
        "2027-01-08 06:00:00 UTC", "2027-01-08T08:00+02", "2027-01-08 07:00:00,000",
        "20270108T060000Z", "20270108T0100-05", "2027-01-08T07"}) {
    EXPECT_TRUE(matches("=", cell) && matches(">=", cell)) << cell;
    EXPECT_FALSE(matches("!=", cell) || matches("<", cell)) << cell;
  }
  EXPECT_TRUE(matches("<", "2027-01-08") && matches(">", "2027-01-08T06:00:01Z"));
  for (const char* cell : {"", "noon", "08-01-27", "1799388000", "202718", "infinite-past",
                           "2027-02-30", "2027-01-08 06:00 CET"})
    EXPECT_FALSE(matches("<", cell) || matches(">=", cell)) << cell;
}

TEST(RecordQueryTest, MissingAndNullMembersMatchNothing) {
  for (const char* value :
       {R"({"b":1})", R"({"a":null})", R"({"b":{"a":1}})", R"({"a":1)", "a", ""}) {
    for (const char* condition : {"a=1", "a!=2", "a<2", "a=null"})
      EXPECT_FALSE(MatchesCondition(condition, value)) << condition << " " << value;
  }
}

TEST(RecordQueryTest, ReadsEscapesAndTheLastDuplicate) {
  EXPECT_TRUE(MatchesCondition("ab=é😀", R"( { "a\u0062" : "\u00e9\ud83d\ude00" } )"));
  EXPECT_TRUE(MatchesCondition("a=y", R"({"a":"x","a":"y"})"));
  EXPECT_FALSE(MatchesCondition("a=x", R"({"a":"x","a":"y"})"));
}

TEST(RecordQueryTest, UnpairedSurrogateKeepsItsEscapeAndTheOtherMembers) {
  for (const std::string text : {R"(\ud83d)", R"(\ude00\ud83d)", R"(\uD83D x)"}) {
    const std::string value = R"({"event":"lost","note":")" + text + R"(\u0041"})";
    EXPECT_TRUE(MatchesCondition("event=lost", value)) << value;
    EXPECT_TRUE(MatchesCondition(("note=" + text + "A").c_str(), value)) << value;
  }
  EXPECT_FALSE(MatchesCondition("event=lost", R"({"event":"lost","note":"\ud83d\u00"})"));
}

TEST(RecordQueryTest, BuiltInColumnsShowTheKeyAndTheValue) {
  EXPECT_TRUE(MatchesCondition("route=R17", ""));
  EXPECT_TRUE(MatchesCondition("id=P1", R"({"id":"P2"})"));
  EXPECT_TRUE(MatchesCondition("value.id=P2", R"({"id":"P2"})"));
  EXPECT_TRUE(MatchesCondition("id=P2", R"({"id":"P2"})", "plain key"));
  EXPECT_TRUE(MatchesCondition("time=2027-01-08T07:00:00+01:00", ""));
  EXPECT_FALSE(MatchesCondition("time>2027-01-08T06:00:00Z", ""));
  EXPECT_TRUE(MatchesCondition("key>R16", ""));
  EXPECT_TRUE(MatchesCondition("value=plain text", "plain text"));
}

TEST(RecordQueryTest, ProjectionKeepsTheOrderAndTextOfMembers) {
  EXPECT_EQ(ProjectValue({"c", "a"}, R"({"a": 1.50, "b":2, "c":[1, "\n"]})"),
            R"({"a": 1.50,"c":[1, "\n"]})");
  EXPECT_EQ(ProjectValue({"x"}, R"({"a":1})"), "{}");
  EXPECT_EQ(ProjectValue({"x"}, "plain text"), "plain text");
  EXPECT_EQ(ProjectValue({}, "plain text"), "");
}

TEST(RecordQueryTest, RefusesInvalidAndOversizedQueries) {
  const auto get_error = [](std::vector<Condition> conditions) {
    return RecordQuery::Create(std::move(conditions), {}).error().message();
  };
  EXPECT_THAT(get_error({{"a"}}), HasSubstr("0 values"));
  EXPECT_THAT(get_error({{"a", Comparison::kLess, {"1", "2"}}}), HasSubstr("2 values"));
  EXPECT_THAT(get_error({{"time", Comparison::kLess, {"noon"}}}), HasSubstr("RFC 3339"));
  EXPECT_THAT(get_error(std::vector(kMaxConditions + 1, Condition{"a", {}, {"1"}})),
              HasSubstr("33 conditions"));
  EXPECT_THAT(get_error({{"a", {}, {std::string(kMaxQueryBytes, 'x')}}}), HasSubstr("bytes"));
  EXPECT_FALSE(DecodeQuery(std::string(2 * kMaxQueryBytes, '\x10')));
}

TEST(RecordQueryTest, TheLargestQuerySurvivesTheWire) {
  const std::size_t text_bytes = kMaxQueryBytes / (kMaxConditionValues + kMaxProjectedMembers);
  const std::vector values(kMaxConditionValues / kMaxConditions, std::string(text_bytes, 'v'));
  const std::vector conditions(kMaxConditions, Condition{"", Comparison::kNotEqual, values});
  const std::vector members(kMaxProjectedMembers, std::string(text_bytes, 'm'));
  const auto decoded = DecodeQuery(EncodeQuery(*RecordQuery::Create(conditions, members).value()));
  EXPECT_EQ(decoded.value()->conditions(), conditions);
  EXPECT_EQ(decoded.value()->members(), members);
  EXPECT_TRUE(DecodeQuery(EncodeQuery(*RecordQuery::Create({}, std::vector<std::string>()).value()))
                  .value() != nullptr);
}

}  // namespace
}  // namespace rpstore::query
