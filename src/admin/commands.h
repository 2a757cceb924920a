#pragma once

#include "controller/controller.h"
#include "node_context/invocation.h"

namespace rpstore::admin {

// A command reads its arguments before it starts any work, and throws nlohmann::json::exception if
// one is missing or has the wrong type.
void RunInit(const InvocationPointer& invocation);
void RunConfigGet(const InvocationPointer& invocation);
void RunConfigSet(const InvocationPointer& invocation);
void RunCertList(const InvocationPointer& invocation);
void RunCertRevoke(const InvocationPointer& invocation);
void RunStatus(const InvocationPointer& invocation);
void RunBuckets(const InvocationPointer& invocation);
void RunCopiesList(const InvocationPointer& invocation);
void RunCopiesDelete(const InvocationPointer& invocation);
void RunVerify(const InvocationPointer& invocation);
void RunCompact(const InvocationPointer& invocation);
void RunRepair(const InvocationPointer& invocation);
void RunNodeConfirmDisks(const InvocationPointer& invocation);
void RunNodeDrain(const InvocationPointer& invocation);
void RunNodeRemove(const InvocationPointer& invocation);
void RunNodeSafeToStop(const InvocationPointer& invocation);
void RunUpgradeFinalize(const InvocationPointer& invocation);

}  // namespace rpstore::admin
