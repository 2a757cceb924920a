// Reads arbitrary bytes as a JSON object. The reader must agree with Boost.JSON.

#include "base/error.h"
#include "query/json_members.h"
#include "transfer/json_object_parser.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  rpstore::query::JsonMemberReader reader;
  const bool is_object = reader.ReadObject(text);
  rpstore::JsonObjectParser expected;
  if (!text.starts_with('{')) return 0;
  const rpstore::Status status = expected.ParseObject(text);
  // Only Boost.JSON limits the exponent of a number.
  if (status.message().find("exponent") != std::string::npos) return 0;
  RP_CHECK(is_object == status.ok());
  if (!is_object) return 0;
  RP_CHECK(reader.members().size() == expected.GetMemberCount());
  for (std::size_t index = 0; index < expected.GetMemberCount(); ++index) {
    const rpstore::query::JsonMember& member = reader.members()[index];
    RP_CHECK(member.name == expected.GetMembers()[index].name);
    // Boost.JSON rewrites the text of containers.
    RP_CHECK(member.value.type >= rpstore::query::JsonType::kArray ||
             expected.GetMembers()[index].has_unpaired_surrogate ||
             member.value.text == expected.GetMembers()[index].text);
  }
  return 0;
}
