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
  // Those of texts() that are numbers, in ascending order.
  const std::vector<DecimalNumber>& numbers() const { return numbers_; }

  bool MatchesCell(const JsonValue& cell) const;
  // Requires that source() is the time.
  bool MatchesTime(Timestamp time) const;
  // Returns false only if no member of the JSON text `value` can match. It is faster than parsing.
  bool MayMatchMemberOf(std::string_view value) const;

 private:
  Predicate() = default;

  template <typename Constants, typename Cell>
  bool Compare(const Cell& cell, const Constants& constants) const;

  ColumnSource source_;
  Comparison comparison_ = Comparison::kEqual;
  std::vector<std::string> texts_;
  std::vector<DecimalNumber> numbers_;
  std::vector<Timestamp> times_;
};

}  // namespace rpstore::query
