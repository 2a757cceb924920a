#pragma once

#include <openssl/x509.h>

#include <chrono>

namespace rpstore {

// Verifies the certificate of `context` against its authorities, and sets the chain that it sends:
// every unexpired intermediate authority of tls.crt, and those of ca.crt up to the root. A peer may
// trust any of them, and selects among an authority's certificates by the time of its handshake.
// Returns false, with the reason in OpenSSL's error queue, if the verification fails.
bool BuildSentChain(SSL_CTX* context);

// Returns the time from which `authorities` no longer admit `certificate`, whose chain may use
// `intermediates`. A renewed certificate of an authority extends it. `verified_chain` is the chain
// at the current time, or null if that is unknown.
std::chrono::sys_seconds FindExpiryTime(X509_STORE* authorities, X509* certificate,
                                        STACK_OF(X509) * intermediates,
                                        const STACK_OF(X509) * verified_chain);

}  // namespace rpstore
