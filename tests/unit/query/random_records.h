#pragma once

#include <fmt/core.h>

#include <random>
#include <string>
#include <vector>

#include "query/record_query.h"

namespace rpstore::query {

// Draws a schema from a seed, and then records that mostly follow it, and queries about them.
class RandomRecords {
 public:
  explicit RandomRecords(std::uint64_t seed) : random_(seed) {
    for (std::size_t count = 1 + DrawBelow(6); count > 0; --count) {
      members_.push_back({DrawFrom({"a", "b", "c", "d", "e", "id", "\\u0061", "é"}),
                          DrawBelow(kValueKindCount), DrawBelow(8) == 0});
    }
  }

  std::size_t DrawBelow(std::size_t bound) { return random_() % bound; }

  // Keys ascend with `number`.
  std::string MakeKey(std::size_t number) const {
    if (key_kind_ == 0) return fmt::format("k{:05}{}", number, number % 97 == 0 ? "\"é" : "");
    return fmt::format("R1/2027-01-08T06:{:02}:{:02}.000000Z/P{}", number / 60, number % 60,
                       number * 7919 % 10007);
  }

  std::string DrawValue(std::string_view key) {
    std::string value = "{";
    const bool is_reversed = may_reorder_ && DrawBelow(4) == 0;
    for (std::size_t index = 0; index < members_.size(); ++index) {
      const Member& member = members_[is_reversed ? members_.size() - 1 - index : index];
      if (member.is_optional && DrawBelow(3) == 0) continue;
      value += fmt::format("{}\"{}\":{}{}", value.size() > 1 ? "," + space_ : "", member.name,
                           space_, DrawMemberValue(member.kind, key));
    }
    value += '}';
    if (object_period_ != 0 && DrawBelow(object_period_) != 0) value.erase(0, DrawBelow(3) + 1);
    return mutation_period_ != 0 && DrawBelow(mutation_period_) == 0 ? MutateText(value) : value;
  }

  std::string MutateText(std::string text) {
    const std::string insertion =
        DrawFrom({"", "\"", "\\", ",", "}", "]", "{", "0", "-", ".", "e", " ", ":", "\xC3", "\xA9",
                  "\n", "\\u", "\",\"a\":\"", ",\"b\":7"});
    return text.replace(DrawBelow(text.size() + 1), DrawBelow(2), insertion);
  }

  // Takes its constants from records with keys below MakeKey(key_count).
  std::shared_ptr<const RecordQuery> DrawQuery(std::size_t key_count) {
    std::vector<Condition> conditions;
    for (std::size_t count = DrawBelow(3); count > 0; --count)
      conditions.push_back(DrawCondition(key_count));
    std::optional<std::vector<std::string>> members;
    if (conditions.empty() || DrawBelow(3) == 0) {
      members.emplace();
      for (std::size_t count = DrawBelow(4); count > 0; --count)
        members->push_back(DrawFrom({"a", "b", "c", "d", "id", "é"}));
    }
    return RecordQuery::Create(std::move(conditions), std::move(members)).value();
  }

 private:
  static constexpr std::size_t kValueKindCount = 21;

  struct Member {
    std::string name;
    std::size_t kind = 0;
    bool is_optional = false;
  };

  std::string DrawFrom(std::initializer_list<const char*> texts) {
    return std::data(texts)[DrawBelow(texts.size())];
  }

  std::string DrawMemberValue(std::size_t kind, std::string_view key) {
    const std::size_t small = DrawBelow(12);
    const std::size_t large = DrawBelow(300);
    switch (kind) {
      case 0:
        return DrawFrom({R"("lost")", R"("damaged")", R"("loaded")", R"("")"});
      case 1:
        return fmt::format("{}", large);
      case 2:
        return fmt::format("{}", 1000 + large);
      case 3:
        return fmt::format("\"D{:04}\"", large);
      case 4:
        return fmt::format("\"{}\"", large);
      case 5:
        return fmt::format("\"{:012x}\"", large * 0x9E3779B97F4A7C15 >> 16);
      case 6:
        return fmt::format("{}{}.{:02}", DrawFrom({"", "-"}), small, large % 100);
      case 7:
        return DrawFrom({"true", "false"});
      case 8:
        return DrawFrom({"null", "1e2", R"("x")", "[1]", "100"});
      case 9:
        return fmt::format("[{},{}.{}]", large, DrawFrom({"0", "-1", "20"}), small);
      case 10:
        return fmt::format(R"({{"a":{},"b":"{}"}})", small, large);
      case 11:
        return fmt::format("\"{}\"", key.substr(key.size() - 4));
      case 12:
        return fmt::format("\"{}{}\"", DrawFrom({"é", "è", "ê"}), DrawFrom({"", "à", "日本"}));
      case 13:
        return fmt::format("\"{:x<{}} {}\"", large, small, DrawFrom({"", "a, b", "ü"}));
      case 14:
        return fmt::format("\"{}{}\"", DrawFrom({"\\n", "\\\"", "\\\\", "n", "\\u00e9"}), large);
      case 15:
        return fmt::format("{:03}", large);  // Some have a leading zero.
      case 16:
        return fmt::format("\"\\u{}{:03}\"", DrawFrom({"0", "d"}), 700 + large);
      case 17:
        return fmt::format("\"{}-{:02}-{}\"", 2000 + small, large % 13, large);
      case 18:
        return std::string(key.substr(key.size() - 2));
      case 19:
        return fmt::format("[{}.{:0{}},{}]", small, large, small % 5, DrawFrom({"1", "-1"}));
      default:
        return fmt::format("{}{:016}e{}", 1 + small % 2, large, small);
    }
  }

  Condition DrawCondition(std::size_t key_count) {
    const Member& member = members_[DrawBelow(members_.size())];
    Condition condition{DrawBelow(5) == 0
                            ? DrawFrom({"a", "id", "key", "value", "time", "route", "value.id"})
                            : member.name,
                        static_cast<Comparison>(DrawBelow(2) * DrawBelow(6))};
    const bool takes_list = condition.comparison <= Comparison::kNotEqual;
    for (std::size_t count = takes_list ? 1 + DrawBelow(5) : 1; count > 0; --count)
      condition.values.push_back(
          DrawConstant(condition.column, member, MakeKey(DrawBelow(key_count))));
    return condition;
  }

  std::string DrawConstant(std::string_view column, const Member& member, const std::string& key) {
    if (column == "time") return fmt::format("2027-01-08T06:{:02}:00Z", DrawBelow(10));
    if (column == "key") return key;
    if (column == "value") return DrawValue(key);
    if (column == "id" && DrawBelow(2) == 0) return key.substr(key.rfind('/') + 1);
    if (DrawBelow(8) == 0)
      return DrawFrom({"-1", "0", "99.5", "1e2", "0100", "1e30", "", "R1", ".5", "+7"});
    const std::string json = DrawMemberValue(member.kind, key);
    JsonMemberReader reader;
    const std::optional<JsonValue> value = reader.ReadValue(json);
    return value ? std::string(value->text) : json;
  }

  std::mt19937_64 random_;
  const std::size_t key_kind_ = DrawBelow(3);
  const std::size_t mutation_period_ = DrawBelow(2) * (1 + DrawBelow(100));
  const std::size_t object_period_ =
      DrawBelow(10) == 0 ? 200 : 0;  // If not 0, few values are objects.
  const bool may_reorder_ = DrawBelow(8) == 0;
  const std::string space_ = DrawFrom({"", "", " "});
  std::vector<Member> members_;
};

}  // namespace rpstore::query
