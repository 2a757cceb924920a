#pragma once

#include <string_view>

#include "base/error.h"

namespace rpstore::workload {

template <typename Number>
Status ValidateRange(std::string_view name, Number value, std::type_identity_t<Number> minimum,
                     std::type_identity_t<Number> maximum) {
  if (value >= minimum && value <= maximum) return Status::Ok();
  return MakeStatus(StatusCode::kInvalidArgument, "{} is {}; it must be from {} to {}", name, value,
                    minimum, maximum);
}

}  // namespace rpstore::workload
