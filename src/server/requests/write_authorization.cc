#include "server/requests/write_authorization.h"

#include <algorithm>
#include <vector>

#include "base/error.h"
#include "runtime/audit_log.h"

namespace rpstore {
namespace {

Permission GetRequiredPermission(const wire::Mutation& mutation) {
  if (mutation.kind() == wire::Mutation::INSERT || mutation.kind() == wire::Mutation::INSERT_BLOCKS)
    return Permission::kInsert;
  return mutation.kind() == wire::Mutation::ERASE_RANGE ? Permission::kAdminister
                                                        : Permission::kOverwrite;
}

void LogErasures(const Transport& transport, const wire::WriteRequest& request) {
  std::vector<std::string_view> erased_keys;
  for (const wire::Mutation& mutation : request.mutations()) {
    if (mutation.kind() == wire::Mutation::ERASE) erased_keys.emplace_back(mutation.key());
    if (mutation.kind() != wire::Mutation::ERASE_RANGE) continue;
    LogRangeErasure(transport.GetCurrentCaller(), {mutation.key(), mutation.value()});
  }
  if (!erased_keys.empty()) LogKeyErasure(transport.GetCurrentCaller(), erased_keys);
}

}  // namespace

Status AuthorizeWrite(const Transport& transport, const Incoming& incoming,
                      const wire::WriteRequest& request) {
  // A role that may overwrite or administer also has the lesser permissions.
  Permission permission = Permission::kInsert;
  for (const wire::Mutation& mutation : request.mutations()) {
    permission = std::max(permission, GetRequiredPermission(mutation));
  }
  RP_RETURN_IF_ERROR(CheckPermission(incoming.sender_role, permission));
  if (permission != Permission::kInsert && incoming.sender == NodeId{}) {
    LogErasures(transport, request);
  }
  return Status::Ok();
}

}  // namespace rpstore
