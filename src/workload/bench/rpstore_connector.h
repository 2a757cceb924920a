#pragma once

#include "rpstore/client.h"
#include "workload/bench/store_client.h"

namespace rpstore::workload {

// Runs the benchmark against rpstore through the public client API.
StoreConnector MakeRpstoreConnector(const ClientOptions& client_options,
                                    const IoThreadOptions& thread_options);

}  // namespace rpstore::workload
