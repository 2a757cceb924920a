#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace rpstore::query {

enum class JsonType : std::uint8_t { kNull, kBoolean, kNumber, kString, kArray, kObject };

struct JsonValue {
  JsonType type = JsonType::kNull;
  std::string_view text;  // The unescaped content of a string, and the source of any other type.
};

struct JsonMember {
  std::string_view name;  // Unescaped.
  JsonValue value;
  std::string_view source;       // From the name's opening quote to the end of the value.
  std::size_t value_offset = 0;  // In `source`.
};

// Text beyond these limits is not JSON for the reader.
inline constexpr std::size_t kMaxJsonDepth = 256;
inline constexpr std::size_t kMaxJsonMembers = 65536;

// Validates JSON (RFC 8259, in UTF-8) and splits an object into its top-level members. It copies
// only strings that have escapes. Results are valid until the next call, and while the input is.
class JsonMemberReader {
 public:
  // Returns false, and leaves no members, unless `text` is one object, with optional whitespace.
  bool ReadObject(std::string_view text);
  // Returns nothing unless `text` is exactly one value of any type. Leaves no members.
  std::optional<JsonValue> ReadValue(std::string_view text);

  std::span<const JsonMember> members() const { return {members_.data(), member_count_}; }
  // Returns the last member with `name`, as most JSON libraries do, or nullptr.
  const JsonMember* FindMember(std::string_view name) const;

 private:
  // Each Parse method takes the first byte of its token, and returns the first byte after it, or
  // nullptr for invalid input.
  const char* ParseMembers(const char* position);
  const char* ParseValue(const char* position, std::size_t depth, JsonValue& value);
  const char* ParseContainer(const char* position, std::size_t depth);
  const char* ParseString(const char* position, std::string_view& content);
  // `position` is the first byte after `start` that is not printable ASCII.
  const char* ParseStringTail(const char* start, const char* position, std::string_view& content);
  const char* ParseEscape(const char* position);
  const char* ParseNumber(const char* position) const;
  const char* ParseLiteral(const char* position, std::string_view literal) const;
  // Parses a name and its colon, and returns the first byte of the value.
  const char* ParseName(const char* position, std::string_view& name);
  const char* SkipWhitespace(const char* position) const;
  void SetInput(std::string_view text);

  bool IsAt(const char* position, char byte) const { return position != end_ && *position == byte; }

  const char* begin_ = nullptr;
  const char* end_ = nullptr;
  std::vector<JsonMember> members_;  // Only the first `member_count_` are in use.
  std::size_t member_count_ = 0;
  std::string unescaped_;  // Has the capacity of the whole input once it is used.
};

// Returns whether `text` stands for itself between the quotes of a JSON string: it is UTF-8 without
// quotes, backslashes and control characters.
bool IsPlainJsonText(std::string_view text);

}  // namespace rpstore::query
