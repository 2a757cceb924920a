#pragma once

#include "server/requests/forwarder.h"

namespace rpstore {

// Answers kLocate. The arguments must stay valid while the transport delivers messages.
void RegisterLocateHandler(const NodeContext& context, Locator& locator, Forwarder& forwarder);

}  // namespace rpstore
