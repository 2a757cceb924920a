#include "query/record_query.h"

#include <algorithm>

#include "base/error.h"

namespace rpstore::query {
namespace {

using Kind = ColumnSource::Kind;

Status CheckLimit(std::string_view unit, std::size_t count, std::size_t limit) {
  if (count <= limit) return Status::Ok();
  return MakeStatus(StatusCode::kInvalidArgument, "the query has {} {}; the limit is {}", count,
                    unit, limit);
}

Status CheckLimits(std::span<const Condition> conditions, std::span<const std::string> members) {
  std::size_t value_count = 0;
  std::size_t size_bytes = 0;
  for (const Condition& condition : conditions) {
    value_count += condition.values.size();
    size_bytes += condition.column.size();
    for (const std::string& value : condition.values) size_bytes += value.size();
  }
  for (const std::string& member : members) size_bytes += member.size();
  RP_RETURN_IF_ERROR(CheckLimit("conditions", conditions.size(), kMaxConditions));
  RP_RETURN_IF_ERROR(CheckLimit("values in its conditions", value_count, kMaxConditionValues));
  RP_RETURN_IF_ERROR(CheckLimit("members", members.size(), kMaxProjectedMembers));
  return CheckLimit("bytes of names and values", size_bytes, kMaxQueryBytes);
}

// Most names differ in length, which is faster to compare than their bytes.
bool IsNameBefore(std::string_view left, std::string_view right) {
  return left.size() != right.size() ? left.size() < right.size() : left < right;
}

}  // namespace

Result<std::shared_ptr<const RecordQuery>> RecordQuery::Create(
    std::vector<Condition> conditions, std::optional<std::vector<std::string>> members) {
  if (conditions.empty() && !members) return nullptr;
  Status status = CheckLimits(conditions, members ? *members : std::span<const std::string>());
  if (!status.ok()) return MakeError(std::move(status));
  auto query = std::make_shared<RecordQuery>();
  for (const Condition& condition : conditions) {
    Result<Predicate> predicate = Predicate::Create(condition);
    if (!predicate) return MakeError(predicate.error());
    query->predicates_.push_back(std::move(*predicate));
  }
  std::stable_partition(
      query->predicates_.begin(), query->predicates_.end(),
      [](const Predicate& predicate) { return predicate.source().kind == Kind::kMember; });
  query->conditions_ = std::move(conditions);
  query->members_ = std::move(members);
  if (const auto& names = query->members_)
    query->sorted_members_.assign(names->begin(), names->end());
  std::ranges::sort(query->sorted_members_, IsNameBefore);
  return query;
}

bool RecordQuery::IsProjected(std::string_view member) const {
  return std::ranges::binary_search(sorted_members_, member, IsNameBefore);
}

std::optional<std::string_view> RecordEvaluator::EvaluateRecord(std::string_view key,
                                                                std::string_view value) {
  is_object_.reset();
  for (const Predicate& predicate : query_.predicates()) {
    if (!MatchesPredicate(predicate, key, value)) return std::nullopt;
  }
  if (query_.IsKeysOnly()) return std::string_view();
  return query_.members() && ReadMembers(value) ? ProjectValue(value) : value;
}

bool RecordEvaluator::MatchesPredicate(const Predicate& predicate, std::string_view key,
                                       std::string_view value) {
  const ColumnSource& source = predicate.source();
  if (source.kind == Kind::kValue) return predicate.MatchesCell({JsonType::kString, value});
  if (const std::optional<bool> is_match = predicate.MatchesKey(key)) return *is_match;
  if ((!is_object_ && !predicate.MayMatchMemberOf(value)) || !ReadMembers(value)) return false;
  const JsonMember* member = reader_.FindMember(source.member);
  return member != nullptr && predicate.MatchesCell(member->value);
}

bool RecordEvaluator::ReadMembers(std::string_view value) {
  if (!is_object_) is_object_ = reader_.ReadObject(value);
  return *is_object_;
}

std::string_view RecordEvaluator::ProjectValue(std::string_view value) {
  if (projected_value_.size() < value.size()) projected_value_.resize(value.size());
  char* const start = projected_value_.data();
  char* cursor = start + 1;
  for (const JsonMember& member : reader_.members()) {
    if (!query_.IsProjected(member.name)) continue;
    if (cursor != start + 1) *cursor++ = ',';
    cursor = std::ranges::copy(member.source, cursor).out;
  }
  *start = '{';
  *cursor++ = '}';
  return {start, cursor};
}

}  // namespace rpstore::query
