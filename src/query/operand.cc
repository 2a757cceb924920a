#include "query/operand.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "base/error.h"
#include "query/json_members.h"

namespace rpstore::query {
namespace {

constexpr std::string_view kWhitespace = " \t\r\n";
// The opening and closing quotes of SQL, Python and word processors.
constexpr std::array<std::pair<std::string_view, std::string_view>, 5> kOtherQuotes = {
    {{"'", "'"}, {"`", "`"}, {"\u2018", "\u2019"}, {"\u201c", "\u201d"}, {"\u201e", "\u201c"}}};

void SkipWhitespace(std::string_view& text) {
  text.remove_prefix(std::min(text.find_first_not_of(kWhitespace), text.size()));
}

// Returns the text within one of kOtherQuotes at the start of `text`.
std::optional<std::string_view> FindOtherQuotation(std::string_view text) {
  for (const auto& [opening, closing] : kOtherQuotes) {
    if (!text.starts_with(opening)) continue;
    const std::size_t end = text.find(closing, opening.size());
    if (end != std::string_view::npos) return text.substr(opening.size(), end - opening.size());
  }
  return std::nullopt;
}

std::string QuoteOperand(std::string_view operand) {
  std::string text = "\"";
  for (const char byte : operand) {
    if (byte == '"' || byte == '\\') text += '\\';
    text += absl::ascii_iscntrl(byte) ? fmt::format("\\u{:04x}", byte) : std::string(1, byte);
  }
  return text + '"';
}

Result<std::string> ConsumeJsonString(std::string_view& text) {
  std::size_t end = 1;
  while (end < text.size() && text[end] != '"') end += text[end] == '\\' ? 2 : 1;
  JsonMemberReader reader;
  const std::optional<JsonValue> operand = reader.ReadValue(text.substr(0, end + 1));
  if (!operand)
    return MakeError(StatusCode::kInvalidArgument, "has quoted text that is no JSON string");
  text.remove_prefix(end + 1);
  SkipWhitespace(text);
  return std::string(operand->text);
}

}  // namespace

Result<std::string> ConsumeOperand(std::string_view& text, std::string_view delimiters,
                                   std::string_view refused_bytes) {
  SkipWhitespace(text);
  if (text.starts_with('"')) return ConsumeJsonString(text);
  if (const std::optional<std::string_view> quotation = FindOtherQuotation(text)) {
    return MakeError(StatusCode::kInvalidArgument, "has text in other than double quotes; write {}",
                     QuoteOperand(*quotation));
  }
  std::string_view operand = text.substr(0, text.find_first_of(delimiters));
  text.remove_prefix(operand.size());
  operand = operand.substr(0, operand.find_last_not_of(kWhitespace) + 1);
  if (operand.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "has a name or value that is empty; the empty text is \"\"");
  }
  if (operand.find_first_of(refused_bytes) != std::string_view::npos) {
    return MakeError(StatusCode::kInvalidArgument,
                     "has an operator in a value; pass each condition separately, or write the "
                     "value as {}",
                     QuoteOperand(operand));
  }
  return std::string(operand);
}

Result<std::vector<std::string>> ParseOperandList(std::string_view text,
                                                  std::string_view refused_bytes) {
  std::vector<std::string> operands;
  for (;; text.remove_prefix(1)) {
    Result<std::string> operand = ConsumeOperand(text, ",", refused_bytes);
    if (!operand) return MakeError(operand.error());
    operands.push_back(std::move(*operand));
    if (text.empty()) return operands;
    if (!text.starts_with(','))
      return MakeError(StatusCode::kInvalidArgument, "has text after a closing quote");
  }
}

std::string FormatOperand(std::string_view operand) {
  const auto is_unambiguous = [](char byte) {
    return absl::ascii_isgraph(byte) &&
           std::string_view("=!<>,\"'`").find(byte) == std::string_view::npos;
  };
  const bool needs_quotes = operand.empty() || !std::ranges::all_of(operand, is_unambiguous);
  return needs_quotes ? QuoteOperand(operand) : std::string(operand);
}

}  // namespace rpstore::query
