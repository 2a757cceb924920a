#pragma once

#include <string>
#include <vector>

#include "rpstore/client.h"

namespace rpstore {

// Fails with kInvalidArgument if this process can reach one of the nodes that `names` denote for
// `node remove --dead`. A node that is cut off only from the other servers still serves clients.
// Another node at the same address does not count.
Status CheckNodesAreSilent(Client& client, const std::vector<std::string>& names,
                           const std::string& tls_directory);

}  // namespace rpstore
