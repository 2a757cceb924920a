#pragma once

#include <openssl/types.h>

#include <chrono>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "rpstore/status.h"
#include "runtime/role.h"
#include "runtime/tls/revocation_list.h"
#include "runtime/tls/session_tickets.h"

namespace rpstore {

// The files of a TLS directory.
inline constexpr char kAuthorityCertificateFile[] = "ca.crt";
inline constexpr char kCertificateFile[] = "tls.crt";
inline constexpr char kPrivateKeyFile[] = "tls.key";

// The credentials and policy for mutual TLS 1.3, for both ends of a connection. Thread-safe.
class TlsContext {
 public:
  // Fails with kInvalidArgument if a file is missing, the key does not match the certificate, or
  // the certificate has no role, has expired or was not issued by the authority.
  static Result<std::shared_ptr<const TlsContext>> Load(const std::string& directory);

  // Returns the OpenSSL context for a new connection. At most once a second, it first loads the
  // directory again if a file has changed. Files that Load would refuse, or a certificate with
  // another role or fewer purposes, leave the previous credentials in use.
  std::shared_ptr<SSL_CTX> AcquireNativeHandle() const;
  // Returns when this side's certificate or its authority expires. Reloads like
  // AcquireNativeHandle.
  std::chrono::sys_seconds GetExpiryTime() const;
  void SetTicketKeys(TicketKeys keys) const;
  // Returns the keys that have not expired, and none if this side's certificate has. Its clients
  // would not notice that in a resumed session.
  TicketKeys ListTicketKeys() const;
  // The role in this side's own certificate.
  Role role() const { return role_; }
  // The clients that a server's TlsSession rejects.
  const std::shared_ptr<RevocationList>& revocations() const { return revocations_; }

 private:
  void ReloadChangedFiles() const;

  std::string directory_;
  Role role_ = Role::kReader;
  const std::shared_ptr<RevocationList> revocations_ = std::make_shared<RevocationList>();
  mutable std::mutex mutex_;  // Guards the members below.
  mutable std::shared_ptr<SSL_CTX> context_;
  mutable std::chrono::sys_seconds expiry_time_;
  mutable TicketKeys ticket_keys_;
  mutable std::string loaded_version_;
  mutable std::string refused_version_;
  mutable std::chrono::steady_clock::time_point next_check_time_;
};

// Returns when the peer's certificate or its authority expires. Requires a finished handshake.
std::chrono::sys_seconds GetPeerExpiryTime(const SSL* connection);
// Returns whether the authorities of `context` admit the client of the server's `connection`.
bool IsClientTrusted(const SSL* connection, SSL_CTX* context);
bool HasExpired(std::chrono::sys_seconds expiry_time);

// Returns the role named by the subject's organizational unit. `certificate` may be null.
std::optional<Role> GetCertificateRole(const X509* certificate);
// Returns the subject's common name, or "" if it has none. `certificate` may be null.
std::string GetCertificateName(const X509* certificate);

// Describes the oldest error in this thread's OpenSSL error queue, and empties the queue.
std::string TakeOpenSslError();

}  // namespace rpstore
