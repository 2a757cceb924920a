#pragma once

#include <algorithm>
#include <span>

namespace rpstore {

// Returns how many elements at the start of `elements` satisfy `predicate`, which no later element
// may satisfy. It takes time logarithmic in the result, so a merge of a sparse sequence into a
// dense one costs O(log gap) comparisons per step.
template <typename Element, typename Predicate>
std::size_t CountLeadingMatches(std::span<Element> elements, Predicate predicate) {
  std::size_t bound = 1;
  while (bound <= elements.size() && predicate(elements[bound - 1])) bound *= 2;
  return std::partition_point(elements.begin() + bound / 2,
                              elements.begin() + std::min(bound - 1, elements.size()), predicate) -
         elements.begin();
}

}  // namespace rpstore
