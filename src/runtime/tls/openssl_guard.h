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

// If the application has used OpenSSL before loading this library, OpenSSL frees its mutexes at
// exit, while other threads may still call it. An earlier exit handler then waits for the existing
// guards, and makes this return true: the caller must fail without calling OpenSSL. Requires a
// guard.
bool IsOpenSslStopped();
inline constexpr char kProcessIsExiting[] = "TLS is unavailable, because the process is exiting";

// A deleter that calls `Free` inside a guard.
template <auto Free, typename Object>
void FreeWithGuard(Object* object) {
  const OpenSslGuard guard;
  if (!IsOpenSslStopped()) Free(object);
}

}  // namespace rpstore
