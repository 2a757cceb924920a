#include "transfer/json_object_parser.h"

#include <boost/json/basic_parser_impl.hpp>
#include <boost/json/src.hpp>
#include <vector>

#include "base/error.h"
#include "transfer/record_output.h"

namespace rpstore {
namespace {

using ErrorCode = boost::json::error_code;
using Type = JsonMember::Type;

constexpr std::size_t kMaxDepth = 256;

// A Boost.JSON handler. A token may arrive as several parts, followed by its last one.
class MemberCollector {
 public:
  static constexpr std::size_t max_object_size = SIZE_MAX;
  static constexpr std::size_t max_array_size = SIZE_MAX;
  static constexpr std::size_t max_key_size = SIZE_MAX;
  static constexpr std::size_t max_string_size = SIZE_MAX;

  bool on_document_begin(ErrorCode&) {
    member_count = depth_ = 0;
    token_.clear();
    return true;
  }
  bool on_document_end(ErrorCode&) { return true; }
  bool on_comment_part(std::string_view, ErrorCode&) { return true; }
  bool on_comment(std::string_view, ErrorCode&) { return true; }

  bool on_object_begin(ErrorCode&) { return OpenContainer('{'); }
  bool on_array_begin(ErrorCode&) { return OpenContainer('['); }
  bool on_object_end(std::size_t, ErrorCode&) { return CloseContainer("}"); }
  bool on_array_end(std::size_t, ErrorCode&) { return CloseContainer("]"); }

  bool on_key_part(std::string_view part, std::size_t, ErrorCode&) { return AddPart(part); }
  bool on_string_part(std::string_view part, std::size_t, ErrorCode&) { return AddPart(part); }
  bool on_number_part(std::string_view part, ErrorCode&) { return AddPart(part); }

  bool on_key(std::string_view part, std::size_t, ErrorCode&) {
    AddPart(part);
    if (depth_ == 1) {
      if (member_count++ == members.size()) members.emplace_back();
      GetMember().name = token_;
      GetMember().text.clear();
    } else {
      AppendJsonString(token_, GetMember().text);
      GetMember().text += ':';
    }
    token_.clear();
    return true;
  }

  bool on_string(std::string_view part, std::size_t, ErrorCode&) {
    return EndValue(part, Type::kString);
  }
  bool on_int64(std::int64_t, std::string_view part, ErrorCode&) { return EndNumber(part); }
  bool on_uint64(std::uint64_t, std::string_view part, ErrorCode&) { return EndNumber(part); }
  bool on_double(double, std::string_view part, ErrorCode&) { return EndNumber(part); }
  bool on_bool(bool value, ErrorCode&) { return EndValue(value ? "true" : "false", Type::kOther); }
  bool on_null(ErrorCode&) { return EndValue("null", Type::kOther); }

  std::vector<JsonMember> members;  // Only the first `member_count` are in use.
  std::size_t member_count = 0;

 private:
  JsonMember& GetMember() { return members[member_count - 1]; }

  bool AddPart(std::string_view part) {
    token_ += part;
    return true;
  }

  bool OpenContainer(char bracket) {
    if (depth_++ > 0) GetMember().text += bracket;
    return true;
  }

  bool CloseContainer(std::string_view bracket) {
    if (--depth_ == 0) return true;
    if (GetMember().text.ends_with(',')) GetMember().text.pop_back();
    return EndValue(bracket, Type::kOther);
  }

  bool EndNumber(std::string_view last_part) { return EndValue(last_part, Type::kNumber); }

  bool EndValue(std::string_view last_part, Type type) {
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

  std::size_t depth_ = 0;
  std::string token_;
};

}  // namespace

struct JsonObjectParser::State {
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
  ErrorCode error;
  state_->parser.reset();
  const std::size_t parsed_size =
      state_->parser.write_some(/*more=*/false, text.data(), text.size(), error);
  if (!error && parsed_size == text.size()) return Status::Ok();
  return MakeStatus(StatusCode::kInvalidArgument,
                    "expected one JSON object per line; {} at byte {}",
                    error ? error.message() : "extra text", parsed_size + 1);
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
