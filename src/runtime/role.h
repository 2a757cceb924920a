#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "rpstore/status.h"

namespace rpstore {

// Each role includes the rights of those before it.
enum class Role : std::uint8_t { kReader, kInserter, kWriter, kAdmin, kNode };

// Returns "reader", "inserter", "writer", "admin" or "node".
std::string_view GetRoleName(Role role);
std::optional<Role> ParseRole(std::string_view name);
// Returns the kPermissionDenied status for a request that `role` may not make.
Status MakeRoleError(Role role, Role required_role);

// The sender of a request.
struct Caller {
  Role role = Role::kReader;
  std::optional<std::string> certificate_name;  // Absent without TLS.
  std::string address;
};

}  // namespace rpstore
