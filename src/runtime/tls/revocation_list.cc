#include "runtime/tls/revocation_list.h"

#include <fmt/format.h>
#include <openssl/ssl.h>

#include <array>
#include <span>

#include "base/error.h"
#include "runtime/tls/tls_context.h"

namespace rpstore {
namespace {

int GetListIndex() {
  static const int index = SSL_get_ex_new_index(0, nullptr, nullptr, nullptr, nullptr);
  return index;
}

// See SSL_set_verify(3). The error makes OpenSSL send the alert certificate_revoked.
int RejectRevokedCertificate(int is_valid, X509_STORE_CTX* verifier) {
  if (is_valid == 0 || X509_STORE_CTX_get_error_depth(verifier) != 0) return is_valid;
  const auto* connection = static_cast<const SSL*>(
      X509_STORE_CTX_get_ex_data(verifier, SSL_get_ex_data_X509_STORE_CTX_idx()));
  const X509* certificate = X509_STORE_CTX_get0_cert(verifier);
  const std::optional<Role> role = GetCertificateRole(certificate);
  if (!role || !FindRevocationList(connection)->IsRevoked(*role, GetCertificateId(certificate)))
    return 1;
  X509_STORE_CTX_set_error(verifier, X509_V_ERR_CERT_REVOKED);
  return 0;
}

}  // namespace

std::string GetCertificateId(const X509* certificate) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  RP_CHECK(X509_pubkey_digest(certificate, EVP_sha256(), digest.data(), nullptr) == 1);
  return fmt::format("{:02x}", fmt::join(std::span(digest).first(kCertificateIdLength / 2), ""));
}

bool IsCertificateId(std::string_view text) {
  return text.size() == kCertificateIdLength &&
         text.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

void RevocationList::Add(const std::string& certificate_id) {
  const std::lock_guard lock(mutex_);
  certificate_ids_.insert(certificate_id);
}

bool RevocationList::IsRevoked(Role role, const std::string& certificate_id) const {
  if (role == Role::kNode) return false;
  const std::lock_guard lock(mutex_);
  return certificate_ids_.contains(certificate_id);
}

void AttachRevocationList(SSL* connection, const RevocationList& list) {
  RP_CHECK(SSL_set_ex_data(connection, GetListIndex(), const_cast<RevocationList*>(&list)) == 1);
  SSL_set_verify(connection, SSL_get_verify_mode(connection), RejectRevokedCertificate);
}

const RevocationList* FindRevocationList(const SSL* connection) {
  return static_cast<const RevocationList*>(SSL_get_ex_data(connection, GetListIndex()));
}

}  // namespace rpstore
