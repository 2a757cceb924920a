#include "group/retained_copy.h"

#include <tuple>

namespace rpstore {

std::string_view GetCopyReasonName(CopyReason reason) {
  const std::size_t index = ToInteger(reason);
  return kCopyReasonNames[index < kCopyReasonNames.size() ? index : 0];
}

bool IsCopyListedBefore(const RetainedCopy& left, const RetainedCopy& right) {
  const auto get_sort_key = [](const RetainedCopy& copy) {
    return std::tuple(copy.reason != CopyReason::kDiverged, copy.reason == CopyReason::kCutoff,
                      std::string_view(copy.name));
  };
  return get_sort_key(left) < get_sort_key(right);
}

}  // namespace rpstore
