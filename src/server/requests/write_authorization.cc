#include "server/requests/write_authorization.h"

#include <algorithm>
#include <vector>

#include "runtime/audit_log.h"

namespace rpstore {
namespace {

Role GetRequiredRole(const wire::Mutation& mutation) {
  if (mutation.kind() == wire::Mutation::INSERT || mutation.kind() == wire::Mutation::INSERT_BLOCKS)
    return Role::kInserter;
  return mutation.kind() == wire::Mutation::ERASE_RANGE ? Role::kAdmin : Role::kWriter;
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
  Role required_role = Role::kInserter;
  for (const wire::Mutation& mutation : request.mutations()) {
    required_role = std::max(required_role, GetRequiredRole(mutation));
  }
  if (incoming.sender_role < required_role) {
    return MakeRoleError(incoming.sender_role, required_role);
  }
  if (required_role > Role::kInserter && incoming.sender == NodeId{}) {
    LogErasures(transport, request);
  }
  return Status::Ok();
}

}  // namespace rpstore
