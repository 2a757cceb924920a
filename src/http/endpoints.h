#pragma once

#include <boost/asio/thread_pool.hpp>

#include <chrono>

#include "http/http_message.h"
#include "rpstore/client.h"

namespace rpstore {

// An authorized request with known parameter names.
struct ApiCall {
  Client& client;
  boost::asio::thread_pool& bulk_thread;  // Runs its tasks in order. Never block it.
  HttpRequest request;
  Responder respond;
  std::chrono::steady_clock::time_point start_time = std::chrono::steady_clock::now();
};

// Each of these either returns an error, or arranges for one call of `call.respond`.
Status GetRecord(ApiCall& call);
Status WriteRecord(ApiCall& call);
Status WriteRecords(ApiCall& call);
Status EraseRecords(ApiCall& call);
Status ScanRecords(ApiCall& call);
Status ReadChanges(ApiCall& call);

}  // namespace rpstore
