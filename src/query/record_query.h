#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "query/predicate.h"

namespace rpstore::query {

// These bound the size of a request and the time per record.
inline constexpr std::size_t kMaxConditions = 32;
inline constexpr std::size_t kMaxProjectedMembers = 1024;
inline constexpr std::size_t kMaxConditionValues = 1024;              // Of all conditions.
inline constexpr std::size_t kMaxQueryBytes = std::size_t{32} << 10;  // Of all names and values.

// The validated ScanOptions::where and ScanOptions::members of a scan. Immutable.
class RecordQuery {
 public:
  // Returns null if there is no condition and no projection, and kInvalidArgument for an invalid
  // condition or beyond a limit.
  static Result<std::shared_ptr<const RecordQuery>> Create(
      std::vector<Condition> conditions, std::optional<std::vector<std::string>> members);

  RecordQuery() = default;
  RecordQuery(const RecordQuery&) = delete;
  RecordQuery& operator=(const RecordQuery&) = delete;

  const std::vector<Condition>& conditions() const { return conditions_; }
  // Not set if values are returned whole.
  const std::optional<std::vector<std::string>>& members() const { return members_; }
  // Those on members come first, since they are the fastest to test on encoded columns.
  std::span<const Predicate> predicates() const { return predicates_; }

  bool IsKeysOnly() const { return members_ && members_->empty(); }
  bool IsProjected(std::string_view member) const;

 private:
  std::vector<Condition> conditions_;
  std::optional<std::vector<std::string>> members_;
  std::vector<std::string_view> sorted_members_;  // They point into `members_`.
  std::vector<Predicate> predicates_;
};

// Evaluates a query on decoded records by parsing their values. This defines the result of a query;
// the evaluation on encoded columns must agree with it. For one thread.
class RecordEvaluator {
 public:
  // `query` must outlive the evaluator.
  explicit RecordEvaluator(const RecordQuery& query) : query_(query) {}

  // Returns nothing unless the record matches. Otherwise returns its projected value, which is no
  // longer than `value`, and valid until the next call and while `value` is.
  std::optional<std::string_view> EvaluateRecord(std::string_view key, std::string_view value);

 private:
  bool MatchesPredicate(const Predicate& predicate, std::string_view key, std::string_view value);
  // Parses `value` at most once per record, and returns whether it is an object.
  bool ReadMembers(std::string_view value);
  std::string_view ProjectValue(std::string_view value);

  const RecordQuery& query_;
  JsonMemberReader reader_;
  std::optional<bool> is_object_;  // Not set until the current value is parsed.
  std::string projected_value_;
};

}  // namespace rpstore::query
