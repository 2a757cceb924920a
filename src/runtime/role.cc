#include "runtime/role.h"

#include <algorithm>
#include <array>

#include "base/error.h"

namespace rpstore {
namespace {

constexpr std::array<std::string_view, 6> kRoleNames = {"reader", "inserter", "writer",
                                                        "admin",  "node",     "insert-only"};

}  // namespace

std::string_view GetRoleName(Role role) { return kRoleNames.at(static_cast<std::size_t>(role)); }

std::optional<Role> ParseRole(std::string_view name) {
  const auto* const entry = std::find(kRoleNames.begin(), kRoleNames.end(), name);
  if (entry == kRoleNames.end()) return std::nullopt;
  return static_cast<Role>(entry - kRoleNames.begin());
}

Status CheckPermission(Role role, Permission permission) {
  if (HasPermission(role, permission)) return Status::Ok();
  constexpr std::array kRolesByRights = {Role::kReader, Role::kInserter, Role::kWriter,
                                         Role::kAdmin, Role::kNode};
  const Role sufficient_role = *std::ranges::find_if(
      kRolesByRights, [permission](Role other) { return HasPermission(other, permission); });
  return MakeStatus(StatusCode::kPermissionDenied,
                    "the request needs the role {}, but the certificate has the role {}",
                    GetRoleName(sufficient_role), GetRoleName(role));
}

}  // namespace rpstore
