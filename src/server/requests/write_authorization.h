#pragma once

#include "protocol/client.pb.h"
#include "protocol/transport.h"

namespace rpstore {

// Returns kPermissionDenied unless the sender of `incoming` may make every mutation of `request`,
// and logs a client's erasures. Nodes trust each other, so the first node must call this before it
// forwards or relays the request. The handler of `incoming` must be running.
Status AuthorizeWrite(const Transport& transport, const Incoming& incoming,
                      const wire::WriteRequest& request);

}  // namespace rpstore
