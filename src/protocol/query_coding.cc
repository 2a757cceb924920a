#include "protocol/query_coding.h"

#include <algorithm>

#include "base/error.h"
#include "protocol/query.pb.h"

namespace rpstore {
namespace {

// Leaves room for the tags and lengths, and bounds the memory that parsing allocates.
constexpr std::size_t kMaxEncodedQueryBytes = query::kMaxQueryBytes * 5 / 4;

}  // namespace

std::string EncodeQuery(const query::RecordQuery& query) {
  wire::Query message;
  for (const Condition& condition : query.conditions()) {
    wire::Condition& encoded = *message.add_conditions();
    encoded.set_column(condition.column);
    encoded.set_comparison(static_cast<std::uint32_t>(condition.comparison));
    encoded.mutable_values()->Add(condition.values.begin(), condition.values.end());
  }
  if (const auto& members = query.members()) {
    message.set_is_projection(true);
    message.mutable_members()->Add(members->begin(), members->end());
  }
  return message.SerializeAsString();
}

Result<std::shared_ptr<const query::RecordQuery>> DecodeQuery(std::string_view bytes) {
  if (bytes.empty()) return nullptr;
  wire::Query message;
  if (bytes.size() > kMaxEncodedQueryBytes ||
      !message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the query of {} bytes is malformed, or exceeds {} bytes", bytes.size(),
                     kMaxEncodedQueryBytes);
  }
  std::vector<Condition> conditions;
  for (const wire::Condition& encoded : message.conditions()) {
    const auto comparison = std::min<std::uint32_t>(encoded.comparison(), UINT8_MAX);
    conditions.push_back({encoded.column(),
                          static_cast<Comparison>(comparison),
                          {encoded.values().begin(), encoded.values().end()}});
  }
  std::optional<std::vector<std::string>> members;
  if (message.is_projection()) members.emplace(message.members().begin(), message.members().end());
  return query::RecordQuery::Create(std::move(conditions), std::move(members));
}

}  // namespace rpstore
