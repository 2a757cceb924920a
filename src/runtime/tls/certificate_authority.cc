#include "runtime/tls/certificate_authority.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdint>
#include <memory>
#include <system_error>
#include <utility>

#include "base/error.h"
#include "runtime/posix_file_system.h"
#include "runtime/tls/tls_context.h"

namespace rpstore {
namespace {

constexpr char kAuthorityKeyFile[] = "ca.key";
constexpr std::size_t kMaxFileNamePrefixBytes = 200;
// Certificates are backdated, so that a machine with a slow clock accepts a new one.
constexpr std::chrono::seconds kClockTolerance = std::chrono::hours(1);

using Attributes = std::vector<std::pair<int, std::string>>;  // OpenSSL NID, value.

struct Credential {
  std::shared_ptr<EVP_PKEY> key;
  std::shared_ptr<X509> certificate;
};

std::uint64_t DrawSerialNumber() {
  std::uint64_t number = 0;
  RP_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(&number), sizeof(number)) == 1);
  return number;
}

Status MakeAttributeError(int nid, const std::string& value) {
  return MakeStatus(StatusCode::kInvalidArgument, "invalid {} \"{}\": {}", OBJ_nid2ln(nid), value,
                    TakeOpenSslError());
}

// A null `issuer` makes the certificate self-signed.
Result<Credential> CreateCredential(const Attributes& subject, const Attributes& extensions,
                                    std::chrono::days validity, const Credential* issuer) {
  Credential credential{{EVP_EC_gen("P-256"), EVP_PKEY_free}, {X509_new(), X509_free}};
  if (issuer == nullptr) issuer = &credential;
  X509* certificate = credential.certificate.get();
  RP_CHECK(credential.key && certificate != nullptr);
  for (const auto& [nid, value] : subject) {
    const auto* text = reinterpret_cast<const unsigned char*>(value.c_str());
    if (X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), nid, MBSTRING_UTF8, text, -1,
                                   -1, 0) != 1) {
      return MakeError(MakeAttributeError(nid, value));
    }
  }
  RP_CHECK(X509_set_version(certificate, X509_VERSION_3) &&
           ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), DrawSerialNumber()) &&
           X509_gmtime_adj(X509_getm_notBefore(certificate), -kClockTolerance.count()) &&
           X509_time_adj_ex(X509_getm_notAfter(certificate), validity.count(), 0, nullptr) &&
           X509_set_pubkey(certificate, credential.key.get()) &&
           X509_set_issuer_name(certificate, X509_get_subject_name(issuer->certificate.get())));
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer->certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [nid, value] : extensions) {
    const std::shared_ptr<X509_EXTENSION> extension(
        X509V3_EXT_conf_nid(nullptr, &context, nid, value.c_str()), X509_EXTENSION_free);
    if (!extension) return MakeError(MakeAttributeError(nid, value));
    RP_CHECK(X509_add_ext(certificate, extension.get(), -1) == 1);
  }
  // Without a digest, OpenSSL takes the key's default: SHA-256, or none for Ed25519 and Ed448.
  if (X509_sign(certificate, issuer->key.get(), nullptr) <= 0) {
    return MakeError(StatusCode::kInvalidArgument, "cannot sign: {}", TakeOpenSslError());
  }
  return credential;
}

template <typename Encoder>
Status WritePemFile(const std::string& path, int flags, mode_t permissions, Encoder encode) {
  const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | flags, permissions);
  if (descriptor >= 0) {
    const std::shared_ptr<BIO> file(BIO_new_fd(descriptor, BIO_CLOSE), BIO_free);
    if (encode(file.get()) == 1 && fsync(descriptor) == 0) return Status::Ok();
  }
  const std::error_code error(errno, std::generic_category());
  return MakeStatus(error.value() == EEXIST ? StatusCode::kAlreadyExists : StatusCode::kIoError,
                    "cannot write {}: {}", path, error.message());
}

Status WriteCertificate(const std::string& path, const Credential& credential) {
  return WritePemFile(path, O_TRUNC, 0644, [&](BIO* file) {
    return PEM_write_bio_X509(file, credential.certificate.get());
  });
}

Status WriteCredential(const std::string& key_path, const std::string& certificate_path,
                       const Result<Credential>& credential) {
  if (!credential) return credential.error();
  RP_RETURN_IF_ERROR(GetPosixFileSystem().CreateDirectories(GetParentDirectory(key_path)));
  RP_RETURN_IF_ERROR(WritePemFile(key_path, O_EXCL, 0600, [&](BIO* file) {
    return PEM_write_bio_PrivateKey(file, credential->key.get(), nullptr, nullptr, 0, nullptr,
                                    nullptr);
  }));
  return WriteCertificate(certificate_path, *credential);
}

Result<Credential> ReadAuthority(const std::string& directory) {
  const auto open_file = [&](const char* name) {
    return std::shared_ptr<BIO>(BIO_new_file((directory + "/" + name).c_str(), "r"), BIO_free);
  };
  const auto key_file = open_file(kAuthorityKeyFile);
  const auto certificate_file = open_file(kAuthorityCertificateFile);
  if (key_file && certificate_file) {
    Credential authority{
        {PEM_read_bio_PrivateKey(key_file.get(), nullptr, nullptr, nullptr), EVP_PKEY_free},
        {PEM_read_bio_X509(certificate_file.get(), nullptr, nullptr, nullptr), X509_free}};
    if (authority.key && authority.certificate &&
        X509_check_private_key(authority.certificate.get(), authority.key.get()) == 1) {
      return authority;
    }
  }
  return MakeError(StatusCode::kInvalidArgument, "cannot use {} and {} in {}: {}",
                   kAuthorityCertificateFile, kAuthorityKeyFile, directory, TakeOpenSslError());
}

// `cert revoke` needs the certificate also after its holder has lost it.
Status WriteIssuedCopy(const std::string& authority_directory, std::string name,
                       const Credential& credential) {
  std::ranges::replace_if(
      name, [](char byte) { return byte == '/' || absl::ascii_iscntrl(byte); }, '_');
  name.resize(std::min(name.size(), kMaxFileNamePrefixBytes));
  const std::string directory = authority_directory + "/issued";
  RP_RETURN_IF_ERROR(GetPosixFileSystem().CreateDirectories(directory));
  return WriteCertificate(
      fmt::format("{}/{}.{}.crt", directory, name, GetCertificateId(credential.certificate.get())),
      credential);
}

// `file` holds the intermediate authorities, if any. Ignores the validity period, since a
// certificate may become valid later.
Status VerifyIssuer(X509* certificate, BIO* file, const std::string& authority_path) {
  const std::shared_ptr<STACK_OF(X509)> chain(
      sk_X509_new_null(), [](STACK_OF(X509) * stack) { sk_X509_pop_free(stack, X509_free); });
  while (X509* intermediate = PEM_read_bio_X509(file, nullptr, nullptr, nullptr))
    RP_CHECK(sk_X509_push(chain.get(), intermediate) > 0);
  ERR_clear_error();  // The end of `file`.
  const std::shared_ptr<X509_STORE> store(X509_STORE_new(), X509_STORE_free);
  const std::shared_ptr<X509_STORE_CTX> verifier(X509_STORE_CTX_new(), X509_STORE_CTX_free);
  X509_STORE_set_flags(store.get(), X509_V_FLAG_PARTIAL_CHAIN | X509_V_FLAG_NO_CHECK_TIME);
  if (X509_STORE_load_file(store.get(), authority_path.c_str()) != 1 ||
      X509_STORE_CTX_init(verifier.get(), store.get(), certificate, chain.get()) != 1) {
    return MakeStatus(StatusCode::kInvalidArgument, "cannot read {}: {}", authority_path,
                      TakeOpenSslError());
  }
  if (X509_verify_cert(verifier.get()) == 1) return Status::Ok();
  return MakeStatus(StatusCode::kInvalidArgument,
                    "no authority in {} has issued it ({}); if the nodes trust a further "
                    "authority, append it to that file",
                    authority_path,
                    X509_verify_cert_error_string(X509_STORE_CTX_get_error(verifier.get())));
}

std::string FormatAlternativeName(const std::string& host) {
  const std::shared_ptr<ASN1_OCTET_STRING> address(a2i_IPADDRESS(host.c_str()),
                                                   ASN1_OCTET_STRING_free);
  return (address ? "IP:" : "DNS:") + host;
}

}  // namespace

Status CreateCertificateAuthority(const std::string& directory, std::chrono::days validity) {
  // The random name tells two authorities apart in a ca.crt that holds both during a rotation.
  const Attributes subject = {
      {NID_commonName, fmt::format("rpstore CA {:016x}", DrawSerialNumber())}};
  const Attributes extensions = {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                 {NID_key_usage, "critical,keyCertSign,cRLSign"},
                                 {NID_subject_key_identifier, "hash"}};
  return WriteCredential(directory + "/" + kAuthorityKeyFile,
                         directory + "/" + kAuthorityCertificateFile,
                         CreateCredential(subject, extensions, validity, nullptr));
}

Status IssueCertificate(const std::string& authority_directory, const CertificateRequest& request,
                        const std::string& output_directory) {
  const Result<Credential> authority = ReadAuthority(authority_directory);
  if (!authority) return authority.error();
  const ASN1_TIME* authority_end = X509_get0_notAfter(authority->certificate.get());
  if (X509_cmp_current_time(authority_end) <= 0) {
    return MakeStatus(StatusCode::kInvalidArgument,
                      "the authority in {} has expired, so no peer would accept the certificate; "
                      "create a new one with `rpstore cert create-ca`",
                      authority_directory);
  }
  if (int day_count = 0, second_count = 0;
      ASN1_TIME_diff(&day_count, &second_count, nullptr, authority_end) == 1 &&
      day_count + 1 < request.validity.count()) {
    spdlog::warn("the authority in {} expires within {} days, and the certificate with it",
                 authority_directory, day_count + 1);
  }
  const Attributes subject = {{NID_organizationalUnitName, std::string(GetRoleName(request.role))},
                              {NID_commonName, request.name}};
  // A gateway has a client's role. Its key cannot pose as a node, whose role is checked.
  const bool is_server = request.role == Role::kNode || request.is_gateway;
  Attributes extensions = {{NID_basic_constraints, "critical,CA:FALSE"},
                           {NID_key_usage, "critical,digitalSignature"},
                           {NID_ext_key_usage, is_server ? "serverAuth,clientAuth" : "clientAuth"},
                           {NID_subject_key_identifier, "hash"},
                           {NID_authority_key_identifier, "keyid"}};
  std::vector<std::string> names = request.hosts;
  for (std::string& name : names) name = FormatAlternativeName(name);
  if (!names.empty()) {
    extensions.emplace_back(NID_subject_alt_name, fmt::to_string(fmt::join(names, ",")));
  }
  const Result<Credential> credential =
      CreateCredential(subject, extensions, request.validity, &*authority);
  RP_RETURN_IF_ERROR(WriteCredential(output_directory + "/" + kPrivateKeyFile,
                                     output_directory + "/" + kCertificateFile, credential));
  // The authority may be on a read-only medium.
  if (const Status status = WriteIssuedCopy(authority_directory, request.name, *credential);
      !status.ok()) {
    spdlog::warn("keep a copy of {}/{}, which `rpstore cert revoke` needs: {}", output_directory,
                 kCertificateFile, status.message());
  }
  return WriteCertificate(output_directory + "/" + kAuthorityCertificateFile, *authority);
}

Result<CertificateSummary> ReadCertificateSummary(const std::string& path,
                                                  const std::string& tls_directory) {
  const std::shared_ptr<BIO> file(BIO_new_file(path.c_str(), "r"), BIO_free);
  const std::shared_ptr<X509> certificate(
      file ? PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr) : nullptr, X509_free);
  if (!certificate) {
    return MakeError(StatusCode::kInvalidArgument, "cannot read a certificate from {}: {}", path,
                     TakeOpenSslError());
  }
  const std::optional<Role> role = GetCertificateRole(certificate.get());
  if (!role) return MakeError(StatusCode::kInvalidArgument, "the certificate {} has no role", path);
  const Status status =
      VerifyIssuer(certificate.get(), file.get(), tls_directory + "/" + kAuthorityCertificateFile);
  if (!status.ok()) return MakeError(status.AddContext(path));
  return CertificateSummary{GetCertificateId(certificate.get()),
                            GetCertificateName(certificate.get()), *role};
}

}  // namespace rpstore
