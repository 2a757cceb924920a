#include "runtime/role.h"

#include <algorithm>
#include <array>

#include "base/error.h"

namespace rpstore {
namespace {

constexpr std::array<std::string_view, 5> kRoleNames = {"reader", "inserter", "writer", "admin",
                                                        "node"};

}  // namespace

std::string_view GetRoleName(Role role) { return kRoleNames.at(static_cast<std::size_t>(role)); }

std::optional<Role> ParseRole(std::string_view name) {
  const auto* const entry = std::find(kRoleNames.begin(), kRoleNames.end(), name);
  if (entry == kRoleNames.end()) return std::nullopt;
  return static_cast<Role>(entry - kRoleNames.begin());
}

Status MakeRoleError(Role role, Role required_role) {
  return MakeStatus(StatusCode::kPermissionDenied,
                    "the request needs the role {}, but the certificate has the role {}",
                    GetRoleName(required_role), GetRoleName(role));
}

}  // namespace rpstore
