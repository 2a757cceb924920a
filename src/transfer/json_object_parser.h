#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "rpstore/status.h"

namespace rpstore {

struct JsonMember {
  enum class Type : std::uint8_t { kString, kNumber, kOther };

  std::string name;
  Type type = Type::kOther;
  std::string text;  // The content of a string, and JSON text for the other types.
  // The member has no UTF-8 form, so `text` is its source. Only ParseObject accepts that.
  bool has_unpaired_surrogate = false;
};

// Splits JSON objects into their top-level members. It builds no document, so it reuses its memory
// and keeps the digits of every number. See journal/import-export.md.
class JsonObjectParser {
 public:
  JsonObjectParser();
  ~JsonObjectParser();

  // Returns kInvalidArgument unless `text` is exactly one object.
  Status ParseObject(std::string_view text);
  // Calls `consume_object` after each element of `text`, and returns its first error. Returns
  // kInvalidArgument unless `text` is exactly one array of objects.
  Status ParseArray(std::string_view text, const std::function<Status()>& consume_object);

  // These describe the object parsed last. FindMember returns nullptr if there is none.
  const JsonMember* FindMember(std::string_view name) const;
  std::span<const JsonMember> GetMembers() const;
  std::size_t GetMemberCount() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace rpstore
