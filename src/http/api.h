#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "http/http_server.h"
#include "rpstore/client.h"

namespace rpstore {

// Returns ok if the upgrade is finalized, and otherwise the refusal of `feature`. Thread-safe.
using UpgradeCheck = std::function<Status(std::string_view feature)>;

// Returns the handler of the requests below /v1/, which assets/openapi.yaml describes.
HttpServer::Handler CreateApiHandler(std::unique_ptr<Client> client, UpgradeCheck check_upgrade);

}  // namespace rpstore
