#pragma once

#include <absl/container/flat_hash_set.h>
#include <openssl/types.h>

#include <cstddef>
#include <mutex>
#include <string>
#include <string_view>

#include "runtime/role.h"

namespace rpstore {

inline constexpr std::size_t kCertificateIdLength = 32;

// Returns the first kCertificateIdLength hexadecimal digits of the SHA-256 digest of the public
// key. A digest of the whole certificate would not do: its holder can rewrite an ECDSA signature
// into another valid one.
std::string GetCertificateId(const X509* certificate);
bool IsCertificateId(std::string_view text);

// The ids of the revoked certificates that one process knows. It only grows. Thread-safe.
class RevocationList {
 public:
  void Add(const std::string& certificate_id);
  // Returns false for the role node, so that no entry can cut off a node.
  bool IsRevoked(Role role, const std::string& certificate_id) const;

 private:
  mutable std::mutex mutex_;
  absl::flat_hash_set<std::string> certificate_ids_;
};

// Makes the handshake of a server's `connection` reject the certificates in `list`, which must
// outlive it.
void AttachRevocationList(SSL* connection, const RevocationList& list);
// Returns the list that was attached to `connection`, or null.
const RevocationList* FindRevocationList(const SSL* connection);

}  // namespace rpstore
