#include "rpstore/condition.h"

#include <algorithm>
#include <array>

#include "base/error.h"
#include "query/operand.h"

namespace rpstore {
namespace {

// In the order of Comparison.
constexpr std::array<std::string_view, 6> kOperators = {"=", "!=", "<", "<=", ">", ">="};

}  // namespace

Result<Condition> ParseCondition(std::string_view text) {
  const auto make_error = [text](std::string_view reason) {
    return MakeError(StatusCode::kInvalidArgument, "condition \"{}\" {}", text, reason);
  };
  std::string_view rest = text;
  Result<std::string> column = query::ConsumeOperand(rest, query::kOperatorBytes);
  if (!column) return make_error(column.error().message());
  std::string_view symbol = rest.substr(0, rest.find_first_not_of(query::kOperatorBytes));
  rest.remove_prefix(symbol.size());
  if (symbol == "==") symbol = "=";
  const auto* const known_symbol = std::ranges::find(kOperators, symbol);
  if (known_symbol == kOperators.end()) {
    return make_error(
        "is not a column, one of = != < <= > >=, and a value, as in event=damaged,lost");
  }
  Result<std::vector<std::string>> values = query::ParseOperandList(rest, query::kOperatorBytes);
  if (!values) return make_error(values.error().message());
  const auto comparison = static_cast<Comparison>(known_symbol - kOperators.begin());
  if (values->size() > 1 && comparison > Comparison::kNotEqual)
    return make_error("has several values, which only = and != take; quote a value with a comma");
  return Condition{std::move(*column), comparison, std::move(*values)};
}

std::string FormatCondition(const Condition& condition) {
  std::string text = query::FormatOperand(condition.column);
  text += kOperators.at(static_cast<std::size_t>(condition.comparison));
  for (const std::string& value : condition.values) {
    if (&value != &condition.values.front()) text += ',';
    text += query::FormatOperand(value);
  }
  return text;
}

}  // namespace rpstore
