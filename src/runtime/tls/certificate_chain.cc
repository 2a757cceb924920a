#include "runtime/tls/certificate_chain.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <ctime>
#include <memory>
#include <optional>

#include "base/error.h"

namespace rpstore {
namespace {

using std::chrono::sys_seconds;
using CertificateList = std::shared_ptr<STACK_OF(X509)>;

CertificateList TakeList(STACK_OF(X509) * list) {
  return {list, [](STACK_OF(X509) * owned) { sk_X509_pop_free(owned, X509_free); }};
}

sys_seconds GetExpiryTime(const X509* certificate) {
  std::tm time{};
  ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &time);
  return sys_seconds(std::chrono::seconds(timegm(&time)));
}

sys_seconds FindEarliestExpiryTime(const STACK_OF(X509) * chain) {
  auto expiry_time = sys_seconds::max();
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    expiry_time = std::min(expiry_time, GetExpiryTime(sk_X509_value(chain, index)));
  }
  return expiry_time;
}

// Returns when the chain that a handshake at `time` would verify expires, if it has one.
std::optional<sys_seconds> VerifyChain(X509_STORE* authorities, X509* certificate,
                                       STACK_OF(X509) * intermediates, sys_seconds time) {
  const std::shared_ptr<X509_STORE_CTX> verifier(X509_STORE_CTX_new(), X509_STORE_CTX_free);
  RP_CHECK(X509_STORE_CTX_init(verifier.get(), authorities, certificate, intermediates) == 1);
  X509_STORE_CTX_set_time(verifier.get(), 0, time.time_since_epoch().count());
  const bool is_valid = X509_verify_cert(verifier.get()) == 1;
  ERR_clear_error();
  if (!is_valid) return std::nullopt;
  return FindEarliestExpiryTime(X509_STORE_CTX_get0_chain(verifier.get()));
}

// Both sides already have a root, so it is not sent.
void AddIntermediate(STACK_OF(X509) * chain, X509* authority) {
  if (X509_cmp_current_time(X509_get0_notAfter(authority)) < 0) return;
  RP_CHECK(X509_add_cert(chain, authority,
                         X509_ADD_FLAG_UP_REF | X509_ADD_FLAG_NO_DUP | X509_ADD_FLAG_NO_SS) == 1);
}

void AddIssuers(STACK_OF(X509) * chain, X509* subject, const STACK_OF(X509) * authorities) {
  for (int index = 0; index < sk_X509_num(authorities); ++index) {
    X509* authority = sk_X509_value(authorities, index);
    if (X509_check_issued(authority, subject) == X509_V_OK &&
        X509_verify(subject, X509_get0_pubkey(authority)) == 1) {
      AddIntermediate(chain, authority);
    }
  }
  ERR_clear_error();
}

}  // namespace

bool BuildSentChain(SSL_CTX* context) {
  STACK_OF(X509)* listed = nullptr;
  SSL_CTX_get0_chain_certs(context, &listed);
  const CertificateList candidates =
      TakeList(X509_STORE_get1_all_certs(SSL_CTX_get_cert_store(context)));
  const CertificateList chain = TakeList(sk_X509_new_null());
  for (int index = 0; index < sk_X509_num(listed); ++index) {
    AddIntermediate(chain.get(), sk_X509_value(listed, index));
  }
  // Only for its verdict: the chain that it builds ends at the first trusted authority.
  if (SSL_CTX_build_cert_chain(context, SSL_BUILD_CHAIN_FLAG_UNTRUSTED) != 1) return false;
  AddIssuers(chain.get(), SSL_CTX_get0_certificate(context), candidates.get());
  for (int index = 0; index < sk_X509_num(chain.get()); ++index) {
    AddIssuers(chain.get(), sk_X509_value(chain.get(), index), candidates.get());
  }
  return SSL_CTX_set1_chain(context, chain.get()) == 1;
}

sys_seconds FindExpiryTime(X509_STORE* authorities, X509* certificate,
                           STACK_OF(X509) * intermediates, const STACK_OF(X509) * verified_chain) {
  constexpr std::chrono::seconds kTimeResolution{1};
  sys_seconds expiry_time =
      verified_chain != nullptr
          ? FindEarliestExpiryTime(verified_chain)
          : std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now()) -
                kTimeResolution;
  while (expiry_time < GetExpiryTime(certificate)) {
    const std::optional<sys_seconds> later_time =
        VerifyChain(authorities, certificate, intermediates, expiry_time + kTimeResolution);
    if (!later_time || *later_time <= expiry_time) break;
    expiry_time = *later_time;
  }
  return expiry_time;
}

}  // namespace rpstore
