#pragma once

#include <openssl/types.h>

#include <memory>
#include <optional>
#include <string>

#include "rpstore/status.h"
#include "runtime/role.h"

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

  SSL_CTX* native_handle() const { return context_.get(); }
  // The role in this side's own certificate.
  Role role() const { return role_; }

 private:
  std::shared_ptr<SSL_CTX> context_;
  Role role_ = Role::kReader;
};

// Returns the role named by the subject's organizational unit. `certificate` may be null.
std::optional<Role> GetCertificateRole(const X509* certificate);

// Describes the oldest error in this thread's OpenSSL error queue, and empties the queue.
std::string TakeOpenSslError();

}  // namespace rpstore
