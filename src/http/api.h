#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "base/cluster_version.h"
#include "http/http_server.h"
#include "rpstore/client.h"

namespace rpstore {

// Returns the refusal of `feature` unless the cluster version is at least `required`. Thread-safe.
using UpgradeCheck = std::function<Status(ClusterVersion required, std::string_view feature)>;

// Returns the handler of the requests below /v1/, which assets/openapi.yaml describes.
HttpServer::Handler CreateApiHandler(std::unique_ptr<Client> client, UpgradeCheck check_upgrade);

}  // namespace rpstore
