#include "runtime/tcp/name_resolver.h"

#include <boost/asio/post.hpp>

#include <thread>
#include <utility>

#include "base/error.h"

namespace rpstore {
namespace {

constexpr std::size_t kMaxPendingNames = 1024;
constexpr std::size_t kMaxCachedNames = 4096;
// getaddrinfo reports no TTL. This bounds the rate of look-ups, and hardly delays a new address.
constexpr Duration kCacheLifetime = std::chrono::seconds(1);

Result<NameResolver::Addresses> LookUpAddresses(const std::string& host) {
  using boost::asio::ip::tcp;
  boost::asio::io_context context;
  boost::system::error_code error;
  NameResolver::Addresses addresses;
  for (const auto& entry :
       tcp::resolver(context).resolve(host, "0", tcp::resolver::numeric_service, error)) {
    addresses.push_back(entry.endpoint().address());
  }
  if (addresses.empty()) return MakeError(StatusCode::kUnavailable, "{}", error.message());
  return addresses;
}

}  // namespace

NameResolver::NameResolver(Reactor& reactor) : reactor_(reactor) { state_->resolver = this; }

void NameResolver::Resolve(const std::string& host, Callback<const Result<Addresses>&> done) {
  auto& callbacks = callbacks_by_host_[host];
  callbacks.push_back(std::move(done));
  if (callbacks.size() > 1) return;
  if (const auto cached = cache_.find(host);
      cached != cache_.end() && std::chrono::steady_clock::now() < cached->second.expiry_time) {
    return PostResult(host, cached->second.addresses);
  }
  cache_.erase(host);
  if (callbacks_by_host_.size() > kMaxPendingNames) {
    return PostResult(host, MakeError(StatusCode::kUnavailable,
                                      "{} other host names are being resolved", kMaxPendingNames));
  }
  try {
    // The lock keeps the thread alive during detach(). glibc 2.36 reads the thread's descriptor
    // after marking it detached, which crashes if the thread has exited and its stack is unmapped.
    const std::lock_guard detach_lock(state_->mutex);
    std::thread([state = state_, host] {
      Result<Addresses> result = LookUpAddresses(host);
      const std::lock_guard lock(state->mutex);
      if (state->resolver != nullptr) state->resolver->PostResult(host, std::move(result));
    }).detach();
  } catch (const std::system_error& error) {
    PostResult(host,
               MakeError(StatusCode::kUnavailable, "cannot start a thread: {}", error.what()));
  }
}

// Keeps the expiry time of an entry that has answered the call itself.
void NameResolver::CacheAddresses(const std::string& host, const Addresses& addresses) {
  if (cache_.size() == kMaxCachedNames) cache_.clear();
  cache_.try_emplace(host,
                     CachedAddresses{addresses, std::chrono::steady_clock::now() + kCacheLifetime});
}

void NameResolver::PostResult(const std::string& host, Result<Addresses> result) {
  boost::asio::post(reactor_.get_executor(), [this, host, result = std::move(result)] {
    if (result) CacheAddresses(host, *result);
    const auto entry = callbacks_by_host_.extract(host);
    for (auto& done : entry.mapped()) done(result);
  });
}

void NameResolver::Stop() {
  callbacks_by_host_.clear();
  const std::lock_guard lock(state_->mutex);
  state_->resolver = nullptr;
}

}  // namespace rpstore
