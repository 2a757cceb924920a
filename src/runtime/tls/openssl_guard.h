#pragma once

namespace rpstore {

// Delays fork() while it exists, so that no child inherits a locked mutex of OpenSSL. Every call of
// OpenSSL in the client library needs one. Guards may nest, and do not exclude each other.
class OpenSslGuard {
 public:
  OpenSslGuard();
  OpenSslGuard(const OpenSslGuard&) = delete;
  OpenSslGuard& operator=(const OpenSslGuard&) = delete;
  ~OpenSslGuard();
};

// A deleter that calls `Free` inside a guard.
template <auto Free, typename Object>
void FreeWithGuard(Object* object) {
  const OpenSslGuard guard;
  Free(object);
}

}  // namespace rpstore
