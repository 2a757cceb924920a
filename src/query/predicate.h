#pragma once

#include <optional>
#include <string>
#include <vector>

#include "query/decimal_number.h"
#include "query/json_members.h"
#include "query/naming.h"
#include "rpstore/condition.h"
#include "rpstore/key_codec.h"

namespace rpstore::query {

// A validated Condition, which tests one cell. Lists are sorted, so that their length hardly
// affects the time per cell.
class Predicate {
 public:
  struct IntegerRange {
    std::uint64_t begin = 0;
    std::uint64_t end = 0;  // Exclusive.
  };

  static Result<Predicate> Create(const Condition& condition);

  // `numbers_` point into the elements of `texts_`.
  Predicate(const Predicate&) = delete;
  Predicate& operator=(const Predicate&) = delete;
  Predicate(Predicate&&) = default;
  Predicate& operator=(Predicate&&) = default;
  ~Predicate() = default;

  const ColumnSource& source() const { return source_; }
  Comparison comparison() const { return comparison_; }
  const std::vector<std::string>& texts() const { return texts_; }
  // Whether it is <, <=, > or >= with a number.
  bool IsNumericOrdering() const {
    return comparison_ > Comparison::kNotEqual && !numbers_.empty();
  }

  // Compatibility with 0.7.0: whether its nodes may select other records.
  bool IsMisreadByPreviousRelease() const;

  // These two describe the predicate for the integers from 0 to below 10^18. For = and != they are
  // the listed ones, in ascending order, and for an ordering the matching ones.
  const std::vector<std::uint64_t>& integers() const { return integers_; }
  IntegerRange integer_range() const { return integer_range_; }

  bool MatchesCell(const JsonValue& cell) const;
  // Returns nothing unless the column is the key, or a part that `key` has.
  std::optional<bool> MatchesKey(std::string_view key) const;
  // Returns false only if no member of the JSON text `value` can match. It is faster than parsing.
  bool MayMatchMemberOf(std::string_view value) const;

 private:
  Predicate() = default;

  void DescribeIntegers();
  bool MatchesTimeMember(std::string_view text) const;
  template <typename Constants, typename Cell>
  bool Compare(const Cell& cell, const Constants& constants) const;

  ColumnSource source_;
  Comparison comparison_ = Comparison::kEqual;
  std::vector<std::string> texts_;
  std::vector<DecimalNumber> numbers_;
  std::vector<Timestamp> times_;
  std::vector<Timestamp> local_times_;  // For a member without a UTC offset.
  std::vector<std::uint64_t> integers_;
  IntegerRange integer_range_;
};

}  // namespace rpstore::query
