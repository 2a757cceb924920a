#include "transfer/json_object_parser.h"

#include <boost/json/basic_parser_impl.hpp>
#include <boost/json/src.hpp>
#include <charconv>
#include <vector>

#include "base/error.h"
#include "query/json_members.h"
#include "transfer/record_output.h"

namespace rpstore {
namespace {

using ErrorCode = boost::json::error_code;
using Type = JsonMember::Type;

constexpr std::size_t kMaxDepth = 256;
constexpr std::size_t kMaxMemberCount = 65536;  // A member takes 15 times its shortest text.

// A Boost.JSON handler. A token may arrive as several parts, followed by its last one.
class MemberCollector {
 public:
  static constexpr std::size_t max_object_size = SIZE_MAX;
  static constexpr std::size_t max_array_size = SIZE_MAX;
  static constexpr std::size_t max_key_size = SIZE_MAX;
  static constexpr std::size_t max_string_size = SIZE_MAX;

  bool on_document_begin(ErrorCode&) {
    member_count = depth_ = 0;
    is_inside_array_ = false;
    token_.clear();
    return true;
  }
  bool on_document_end(ErrorCode&) { return true; }
  bool on_comment_part(std::string_view, ErrorCode&) { return true; }
  bool on_comment(std::string_view, ErrorCode&) { return true; }

  bool on_object_begin(ErrorCode&) {
    if (depth_ == 0) member_count = 0;
    return OpenContainer('{');
  }
  bool on_array_begin(ErrorCode& error) {
    if (depth_ > 0) return OpenContainer('[');
    return !std::exchange(is_inside_array_, true) || RejectElement(error);
  }
  bool on_object_end(std::size_t, ErrorCode& error) {
    if (--depth_ > 0) return CloseContainer("}", error);
    return !consume_object || consume_object() || RejectElement(error);
  }
  bool on_array_end(std::size_t, ErrorCode& error) {
    if (depth_ == 0) return true;
    --depth_;
    return CloseContainer("]", error);
  }

  bool on_key_part(std::string_view part, std::size_t, ErrorCode&) { return AddPart(part); }
  bool on_string_part(std::string_view part, std::size_t, ErrorCode&) { return AddPart(part); }
  bool on_number_part(std::string_view part, ErrorCode&) { return AddPart(part); }

  bool on_key(std::string_view part, std::size_t, ErrorCode& error) {
    AddPart(part);
    if (depth_ == 1) {
      if (member_count == kMaxMemberCount) {
        error = boost::json::error::object_too_large;
        return false;
      }
      if (member_count++ == members.size()) members.emplace_back();
      GetMember().name = token_;
      GetMember().text.clear();
      GetMember().has_unpaired_surrogate = false;
    } else {
      AppendJsonString(token_, GetMember().text);
      GetMember().text += ':';
    }
    token_.clear();
    return true;
  }

  bool on_string(std::string_view part, std::size_t, ErrorCode& error) {
    return EndValue(part, Type::kString, error);
  }
  bool on_int64(std::int64_t, std::string_view part, ErrorCode& error) {
    return EndNumber(part, error);
  }
  bool on_uint64(std::uint64_t, std::string_view part, ErrorCode& error) {
    return EndNumber(part, error);
  }
  bool on_double(double, std::string_view part, ErrorCode& error) { return EndNumber(part, error); }
  bool on_bool(bool value, ErrorCode& error) {
    return EndValue(value ? "true" : "false", Type::kOther, error);
  }
  bool on_null(ErrorCode& error) { return EndValue("null", Type::kOther, error); }

  std::vector<JsonMember> members;  // Only the first `member_count` are in use.
  std::size_t member_count = 0;
  std::function<bool()> consume_object;  // Optional. Returns false to stop the parser.

 private:
  static bool RejectElement(ErrorCode& error) {
    error = boost::json::error::not_object;
    return false;
  }

  JsonMember& GetMember() { return members[member_count - 1]; }

  bool AddPart(std::string_view part) {
    token_ += part;
    return true;
  }

  bool OpenContainer(char bracket) {
    if (depth_++ > 0) GetMember().text += bracket;
    return true;
  }

  bool CloseContainer(std::string_view bracket, ErrorCode& error) {
    if (GetMember().text.ends_with(',')) GetMember().text.pop_back();
    return EndValue(bracket, Type::kOther, error);
  }

  bool EndNumber(std::string_view last_part, ErrorCode& error) {
    return EndValue(last_part, Type::kNumber, error);
  }

  bool EndValue(std::string_view last_part, Type type, ErrorCode& error) {
    if (depth_ == 0) return RejectElement(error);
    AddPart(last_part);
    JsonMember& member = GetMember();
    if (depth_ > 1 && type == Type::kString) {
      AppendJsonString(token_, member.text);
    } else {
      member.text += token_;
    }
    if (depth_ > 1) member.text += ',';
    member.type = type;
    token_.clear();
    return true;
  }

  std::size_t depth_ = 0;  // Not counting an array around the objects.
  bool is_inside_array_ = false;
  std::string token_;
};

// Returns `json` with U+FFFD for each escape of an unpaired surrogate, which RFC 8259 allows but
// Boost.JSON refuses.
std::string ReplaceUnpairedSurrogates(std::string_view json) {
  constexpr std::string_view kReplacement = "\\ufffd";
  constexpr unsigned kHighSurrogate = 0xd800;
  constexpr unsigned kLowSurrogate = 0xdc00;
  // Returns the code unit of the escape at `offset` without its lowest ten bits, or 0.
  const auto read_block = [&](std::size_t offset) {
    const std::string_view escape = json.substr(std::min(offset, json.size()), kReplacement.size());
    unsigned unit = 0;
    const bool is_escape =
        escape.size() == kReplacement.size() && escape.starts_with("\\u") &&
        std::from_chars(escape.data() + 2, escape.data() + escape.size(), unit, 16).ec ==
            std::errc();
    return is_escape ? unit & ~0x3ffU : 0;
  };
  std::string text(json);
  for (std::size_t offset = json.find('\\'); offset != std::string_view::npos;
       offset = json.find('\\', offset + 2)) {
    const unsigned block = read_block(offset);
    if (block == kHighSurrogate && read_block(offset + kReplacement.size()) == kLowSurrogate) {
      offset += kReplacement.size();
    } else if (block == kHighSurrogate || block == kLowSurrogate) {
      text.replace(offset, kReplacement.size(), kReplacement);
    }
  }
  return text;
}

}  // namespace

struct JsonObjectParser::State {
  // Returns the reason if `text` is not exactly one JSON value.
  std::optional<std::string> FindSyntaxError(std::string_view text) {
    ErrorCode error;
    parser.reset();
    const std::size_t parsed_size =
        parser.write_some(/*more=*/false, text.data(), text.size(), error);
    if (!error && parsed_size == text.size()) return std::nullopt;
    return fmt::format("{} at byte {}", error ? error.message() : "extra text", parsed_size + 1);
  }

  // The same for an object that Boost.JSON has refused for `error`.
  std::optional<std::string> ParseWithSurrogates(std::string_view text, std::string error) {
    const std::string replaced = ReplaceUnpairedSurrogates(text);
    if (replaced == text) return error;
    if (std::optional<std::string> other_error = FindSyntaxError(replaced)) return other_error;
    query::JsonMemberReader reader;
    if (!reader.ReadObject(text) || reader.members().size() != parser.handler().member_count)
      return error;
    for (std::size_t index = 0; index < reader.members().size(); ++index) {
      const query::JsonMember& original = reader.members()[index];
      if (ReplaceUnpairedSurrogates(original.source) == original.source) continue;
      JsonMember& member = parser.handler().members[index];
      member = {std::string(original.name), member.type, std::string(original.source),
                /*has_unpaired_surrogate=*/true};
    }
    return std::nullopt;
  }

  boost::json::basic_parser<MemberCollector> parser{{.max_depth = kMaxDepth}};
};

JsonObjectParser::JsonObjectParser() : state_(std::make_unique<State>()) {}

JsonObjectParser::~JsonObjectParser() = default;

Status JsonObjectParser::ParseObject(std::string_view text) {
  if (!text.starts_with('{')) {
    return MakeStatus(
        StatusCode::kInvalidArgument, "expected one JSON object per line; {}",
        text.starts_with('[') ? "`jq -c '.[]'` converts an array" : "for CSV, pass --format csv");
  }
  std::optional<std::string> error = state_->FindSyntaxError(text);
  if (error) error = state_->ParseWithSurrogates(text, std::move(*error));
  if (!error) return Status::Ok();
  return MakeStatus(StatusCode::kInvalidArgument, "expected one JSON object per line; {}", *error);
}

Status JsonObjectParser::ParseArray(std::string_view text,
                                    const std::function<Status()>& consume_object) {
  Status status;
  std::optional<std::string> error = "it does not start with [";
  if (const std::size_t start = text.find_first_not_of(" \t\r\n");
      start != std::string_view::npos && text[start] == '[') {
    state_->parser.handler().consume_object = [&] { return (status = consume_object()).ok(); };
    error = state_->FindSyntaxError(text);
    state_->parser.handler().consume_object = nullptr;
  }
  if (!error || !status.ok()) return status;
  if (ReplaceUnpairedSurrogates(text) != text)
    *error += "; an escape of an unpaired surrogate has no UTF-8 form, so send it in value_base64";
  return MakeStatus(StatusCode::kInvalidArgument,
                    "expected a JSON array of objects, nested at most {} deep; {}", kMaxDepth,
                    *error);
}

std::span<const JsonMember> JsonObjectParser::GetMembers() const {
  return {state_->parser.handler().members.data(), GetMemberCount()};
}

const JsonMember* JsonObjectParser::FindMember(std::string_view name) const {
  // The last duplicate wins, as in most JSON libraries.
  for (std::size_t index = GetMemberCount(); index-- > 0;) {
    const JsonMember& member = state_->parser.handler().members[index];
    if (member.name == name) return &member;
  }
  return nullptr;
}

std::size_t JsonObjectParser::GetMemberCount() const {
  return state_->parser.handler().member_count;
}

}  // namespace rpstore
