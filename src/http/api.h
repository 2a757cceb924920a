#pragma once

#include "http/http_message.h"
#include "rpstore/client.h"

namespace rpstore {

// Answers a request below /v1/, as assets/openapi.yaml describes. Blocks on `client`.
HttpResponse HandleApiRequest(Client& client, HttpRequest request);

}  // namespace rpstore
