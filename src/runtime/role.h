#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "rpstore/status.h"

namespace rpstore {

// Roles have no order: compare them only for equality, and ask HasPermission otherwise.
enum class Role : std::uint8_t { kReader, kInserter, kWriter, kAdmin, kNode, kInsertOnly };

enum class Permission : std::uint8_t {
  kLocate,  // Find the nodes and the owner of a key, as every client must.
  kRead,
  kInsert,
  kOverwrite,  // Put and erase single keys.
  kAdminister,
  kReplicate,
};

// Returns "reader", "inserter", "writer", "admin", "node" or "insert-only".
std::string_view GetRoleName(Role role);
std::optional<Role> ParseRole(std::string_view name);

constexpr bool HasPermission(Role role, Permission permission) {
  switch (role) {
    case Role::kReader:
      return permission == Permission::kLocate || permission == Permission::kRead;
    case Role::kInsertOnly:
      return permission == Permission::kLocate || permission == Permission::kInsert;
    case Role::kInserter:
      return permission <= Permission::kInsert;
    case Role::kWriter:
      return permission <= Permission::kOverwrite;
    case Role::kAdmin:
      return permission <= Permission::kAdminister;
    case Role::kNode:
      return true;
  }
  return false;
}

// Returns kPermissionDenied, naming a sufficient role, unless `role` has `permission`.
Status CheckPermission(Role role, Permission permission);

// The sender of a request.
struct Caller {
  Role role = Role::kReader;
  std::optional<std::string> certificate_name;  // Absent without TLS.
  std::string address;
  std::string certificate_id;  // See GetCertificateId. Empty without TLS.
};

}  // namespace rpstore
