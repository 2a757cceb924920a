#include "rpstore/condition.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "base/error.h"
#include "query/json_members.h"

namespace rpstore {
namespace {

constexpr std::string_view kOperatorBytes = "=!<>";
constexpr std::string_view kWhitespace = " \t\r\n";
// In the order of Comparison.
constexpr std::array<std::string_view, 6> kOperators = {"=", "!=", "<", "<=", ">", ">="};

void SkipWhitespace(std::string_view& text) {
  text.remove_prefix(std::min(text.find_first_not_of(kWhitespace), text.size()));
}

// Consumes a JSON string, or else the text before the first of `delimiters`, and the whitespace
// around it. Returns nothing for an invalid string and for empty unquoted text.
std::optional<std::string> ConsumeOperand(std::string_view& text, std::string_view delimiters) {
  SkipWhitespace(text);
  if (!text.starts_with('"')) {
    const std::string_view operand = text.substr(0, text.find_first_of(delimiters));
    if (operand.empty()) return std::nullopt;
    text.remove_prefix(operand.size());
    return std::string(operand.substr(0, operand.find_last_not_of(kWhitespace) + 1));
  }
  std::size_t end = 1;
  while (end < text.size() && text[end] != '"') end += text[end] == '\\' ? 2 : 1;
  query::JsonMemberReader reader;
  const std::optional<query::JsonValue> operand = reader.ReadValue(text.substr(0, end + 1));
  if (!operand) return std::nullopt;
  text.remove_prefix(end + 1);
  SkipWhitespace(text);
  return std::string(operand->text);
}

void AppendOperand(std::string_view operand, std::string& output) {
  const auto is_unambiguous = [](unsigned char byte) {
    return byte > ' ' &&
           std::string_view("=!<>,\"").find(static_cast<char>(byte)) == std::string_view::npos;
  };
  if (!operand.empty() && std::ranges::all_of(operand, is_unambiguous)) {
    output += operand;
    return;
  }
  output += '"';
  for (const char byte : operand) {
    if (byte == '"' || byte == '\\') output += '\\';
    output += absl::ascii_iscntrl(byte) ? fmt::format("\\u{:04x}", byte) : std::string(1, byte);
  }
  output += '"';
}

}  // namespace

Result<Condition> ParseCondition(std::string_view text) {
  const auto make_error = [text](std::string_view reason) {
    return MakeError(StatusCode::kInvalidArgument, "condition \"{}\" {}", text, reason);
  };
  std::string_view rest = text;
  std::optional<std::string> column = ConsumeOperand(rest, kOperatorBytes);
  std::string_view symbol = rest.substr(0, rest.find_first_not_of(kOperatorBytes));
  rest.remove_prefix(symbol.size());
  if (symbol == "==") symbol = "=";
  const auto* const known_symbol = std::ranges::find(kOperators, symbol);
  if (!column || known_symbol == kOperators.end()) {
    return make_error(
        "is not a column, one of = != < <= > >=, and a value, as in event=damaged,lost");
  }
  Condition condition{std::move(*column),
                      static_cast<Comparison>(known_symbol - kOperators.begin())};
  while (true) {
    std::optional<std::string> value = ConsumeOperand(rest, ",");
    if (!value || (!rest.empty() && !rest.starts_with(','))) {
      return make_error(
          "has a missing or wrongly quoted value; the empty text is \"\", and quoted text is a "
          "JSON string");
    }
    condition.values.push_back(std::move(*value));
    if (rest.empty()) break;
    rest.remove_prefix(1);
  }
  if (condition.values.size() > 1 && condition.comparison > Comparison::kNotEqual)
    return make_error("has several values, which only = and != take; quote a value with a comma");
  return condition;
}

std::string FormatCondition(const Condition& condition) {
  std::string text;
  AppendOperand(condition.column, text);
  text += kOperators.at(static_cast<std::size_t>(condition.comparison));
  for (const std::string& value : condition.values) {
    if (&value != &condition.values.front()) text += ',';
    AppendOperand(value, text);
  }
  return text;
}

}  // namespace rpstore
