#pragma once

#include <map>
#include <string>
#include <vector>

#include "cli/connection_flags.h"
#include "rpstore/client.h"

namespace rpstore {

// Returns the addresses, by node id, of the seeds that answer and belong to the cluster of
// `client`.
Result<std::map<std::string, std::string>> ListRunningSeeds(Client& client,
                                                            const ConnectionFlags& connection);

// Fails with kInvalidArgument if this process can reach one of the nodes that `names` denote for
// `node remove --dead`. A node that is cut off only from the other servers still serves clients.
// Another node at the same address does not count.
Status CheckNodesAreSilent(Client& client, const std::vector<std::string>& names,
                           const std::string& tls_directory);

}  // namespace rpstore
