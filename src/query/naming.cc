#include "query/naming.h"

namespace rpstore::query {
namespace {

constexpr std::string_view kMemberPrefix = "value.";

}  // namespace

ColumnSource ResolveColumnName(std::string_view name) {
  using Kind = ColumnSource::Kind;
  if (name == "route") return {Kind::kRoute, std::string(name)};
  if (name == "time") return {Kind::kTime, std::string(name)};
  if (name == "id") return {Kind::kId, std::string(name)};
  if (name == "key") return {Kind::kKey};
  if (name == "value") return {Kind::kValue};
  if (name.starts_with(kMemberPrefix)) name.remove_prefix(kMemberPrefix.size());
  return {Kind::kMember, std::string(name)};
}

std::string GetMemberColumnName(std::string_view member) {
  const ColumnSource source = ResolveColumnName(member);
  const bool needs_prefix = source.kind != ColumnSource::Kind::kMember || source.member != member;
  return std::string(needs_prefix ? kMemberPrefix : "").append(member);
}

}  // namespace rpstore::query
