#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "rpstore/status.h"
#include "runtime/role.h"

namespace rpstore {

struct CertificateRequest {
  Role role = Role::kReader;
  std::string name;  // The subject's common name.
  // The DNS names and IP addresses under which HTTPS clients reach a node or a gateway.
  std::vector<std::string> hosts;
  std::chrono::days validity{365};
  bool is_gateway = false;  // Lets a client's certificate serve HTTPS.
};

// Both functions create the directory if needed, use ECDSA P-256 keys that only the owner can
// read, and fail with kAlreadyExists rather than overwrite a key.

// Writes a new self-signed authority to `directory` as ca.crt and ca.key.
Status CreateCertificateAuthority(const std::string& directory, std::chrono::days validity);
// Writes a TLS directory (ca.crt, tls.crt, tls.key) signed by the authority.
Status IssueCertificate(const std::string& authority_directory, const CertificateRequest& request,
                        const std::string& output_directory);

struct CertificateSummary {
  std::string id;  // See GetCertificateId.
  std::string name;
  Role role{};
};

// Reads the first certificate of the PEM file `path`. Fails with kInvalidArgument if there is none,
// it has no role, or no authority that `tls_directory` trusts has issued it.
Result<CertificateSummary> ReadCertificateSummary(const std::string& path,
                                                  const std::string& tls_directory);

}  // namespace rpstore
