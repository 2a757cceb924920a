#pragma once

#include <boost/asio/ip/tcp.hpp>

#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "runtime/reactor.h"

namespace rpstore {

// Resolves each host name on its own thread, so that a slow name delays neither another name nor
// the destructor. Asio's resolver has one thread for all names, and joins it.
class NameResolver {
 public:
  using Addresses = std::vector<boost::asio::ip::address>;

  explicit NameResolver(Reactor& reactor);
  ~NameResolver() { Stop(); }

  // Runs `done` on the loop, with at least one address or with kUnavailable. Concurrent calls for
  // one `host` share a look-up, and its addresses are reused for a second.
  void Resolve(const std::string& host, Callback<const Result<Addresses>&> done);
  // Drops the pending callbacks. Call once the event loop will not run again.
  void Stop();

 private:
  // Outlives the resolver while a thread runs.
  struct SharedState {
    std::mutex mutex;
    NameResolver* resolver = nullptr;  // Null after Stop.
  };

  struct CachedAddresses {
    Addresses addresses;
    TimePoint expiry_time;
  };

  void CacheAddresses(const std::string& host, const Addresses& addresses);
  void PostResult(const std::string& host, Result<Addresses> result);

  Reactor& reactor_;
  const std::shared_ptr<SharedState> state_ = std::make_shared<SharedState>();
  std::map<std::string, std::vector<Callback<const Result<Addresses>&>>> callbacks_by_host_;
  std::map<std::string, CachedAddresses> cache_;
};

}  // namespace rpstore
