#pragma once

#include <memory>

#include "http/http_server.h"
#include "rpstore/client.h"

namespace rpstore {

// Returns the handler of the requests below /v1/, which assets/openapi.yaml describes.
HttpServer::Handler CreateApiHandler(std::unique_ptr<Client> client);

}  // namespace rpstore
