#include "runtime/tls/tls_context.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <sys/stat.h>

#include <array>
#include <system_error>
#include <utility>

#include "base/error.h"
#include "base/logger.h"
#include "runtime/tls/certificate_chain.h"
#include "runtime/tls/openssl_guard.h"

namespace rpstore {
namespace {

constexpr std::chrono::seconds kReloadCheckInterval{1};

void ConfigurePolicy(SSL_CTX* context) {
  RP_CHECK(SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1);
  RP_CHECK(SSL_CTX_set_ciphersuites(context,
                                    "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:"
                                    "TLS_CHACHA20_POLY1305_SHA256") == 1);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  // An intermediate authority is a trust anchor by itself. Its root would also admit its siblings.
  X509_STORE_set_flags(SSL_CTX_get_cert_store(context), X509_V_FLAG_PARTIAL_CHAIN);
  // BuildSentChain decides which authorities are sent.
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
}

// Returns a string that changes whenever a file of `directory` is written or replaced.
std::string ReadFileVersions(const std::string& directory) {
  std::string versions;
  for (const char* name : {kAuthorityCertificateFile, kCertificateFile, kPrivateKeyFile}) {
    struct stat file {};
    if (stat((directory + "/" + name).c_str(), &file) != 0) continue;
    versions += fmt::format("{} {} {}.{};", file.st_ino, file.st_size, file.st_ctim.tv_sec,
                            file.st_ctim.tv_nsec);
  }
  return versions;
}

std::string GetSubjectAttribute(const X509* certificate, int nid) {
  if (certificate == nullptr) return "";
  std::array<char, 257> text{};  // RFC 5280 allows 64 characters, of up to 4 bytes each.
  const int length =
      X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), nid, text.data(), text.size());
  return length < 0 ? "" : std::string(text.data(), length);
}

std::chrono::sys_seconds FindOwnExpiryTime(SSL_CTX* context) {
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(context, &intermediates);
  return FindExpiryTime(SSL_CTX_get_cert_store(context), SSL_CTX_get0_certificate(context),
                        intermediates, /*verified_chain=*/nullptr);
}

struct Credentials {
  std::shared_ptr<SSL_CTX> context;
  Role role{};
};

Result<Credentials> LoadCredentials(const std::string& directory) {
  std::shared_ptr<SSL_CTX> owner(SSL_CTX_new(TLS_method()), FreeWithGuard<SSL_CTX_free, SSL_CTX>);
  SSL_CTX* context = owner.get();
  RP_CHECK(context != nullptr);
  ConfigurePolicy(context);

  const std::string authority_path = directory + "/" + kAuthorityCertificateFile;
  const std::string certificate_path = directory + "/" + kCertificateFile;
  const std::string key_path = directory + "/" + kPrivateKeyFile;
  const auto make_error = [](const std::string& path, const std::string& reason) {
    return MakeError(StatusCode::kInvalidArgument, "cannot use {}: {}", path, reason);
  };
  // By default OpenSSL waits for a passphrase on the terminal or on standard input.
  SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return -1; });
  if (SSL_CTX_load_verify_file(context, authority_path.c_str()) != 1) {
    return make_error(authority_path, TakeOpenSslError());
  }
  ConfigureTickets(context);
  if (SSL_CTX_use_certificate_chain_file(context, certificate_path.c_str()) != 1 ||
      !BuildSentChain(context)) {
    return make_error(certificate_path, TakeOpenSslError());
  }
  if (SSL_CTX_use_PrivateKey_file(context, key_path.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    return make_error(
        key_path,
        TakeOpenSslError() + "; it must be the key of the certificate, without a passphrase");
  }
  const std::optional<Role> role = GetCertificateRole(SSL_CTX_get0_certificate(context));
  if (!role)
    return make_error(certificate_path,
                      "its OU is not node, admin, writer, inserter, insert-only or reader");
  return Credentials{std::move(owner), *role};
}

// Returns why the `renewed` credentials cannot take the place of `current`, if so.
Status CheckRenewal(SSL_CTX* current, Role role, const Result<Credentials>& renewed) {
  if (!renewed) return renewed.error();
  if (renewed->role != role)
    return {StatusCode::kInvalidArgument, "the new certificate has another role"};
  for (const auto& [purpose, name] : {std::pair(X509_PURPOSE_SSL_SERVER, "serverAuth"),
                                      std::pair(X509_PURPOSE_SSL_CLIENT, "clientAuth")}) {
    if (X509_check_purpose(SSL_CTX_get0_certificate(current), purpose, 0) == 1 &&
        X509_check_purpose(SSL_CTX_get0_certificate(renewed->context.get()), purpose, 0) != 1) {
      return MakeStatus(StatusCode::kInvalidArgument, "the new certificate does not allow {}",
                        name);
    }
  }
  return Status::Ok();
}

}  // namespace

Result<std::shared_ptr<const TlsContext>> TlsContext::Load(const std::string& directory) {
  const OpenSslGuard guard;
  if (IsOpenSslStopped()) return MakeError(Status(StatusCode::kUnavailable, kProcessIsExiting));
  auto result = std::make_shared<TlsContext>();
  result->directory_ = directory;
  result->loaded_version_ = ReadFileVersions(directory);
  Result<Credentials> credentials = LoadCredentials(directory);
  if (!credentials) return MakeError(credentials.error());
  result->context_ = std::move(credentials->context);
  result->expiry_time_ = FindOwnExpiryTime(result->context_.get());
  result->role_ = credentials->role;
  return result;
}

std::shared_ptr<SSL_CTX> TlsContext::AcquireNativeHandle() const {
  const OpenSslGuard guard;
  const std::lock_guard lock(mutex_);
  ReloadChangedFiles();
  return context_;
}

std::chrono::sys_seconds TlsContext::GetExpiryTime() const {
  const OpenSslGuard guard;
  const std::lock_guard lock(mutex_);
  ReloadChangedFiles();
  return expiry_time_;
}

void TlsContext::SetTicketKeys(TicketKeys keys) const {
  const OpenSslGuard guard;
  const std::lock_guard lock(mutex_);
  ticket_keys_ = std::move(keys);
}

TicketKeys TlsContext::ListTicketKeys() const {
  const OpenSslGuard guard;
  const std::lock_guard lock(mutex_);
  const auto now = std::chrono::steady_clock::now();
  std::erase_if(ticket_keys_, [now](const TicketKey& key) { return key.expiry_time <= now; });
  return HasExpired(expiry_time_) ? TicketKeys() : ticket_keys_;
}

void TlsContext::ReloadChangedFiles() const {
  const auto now = std::chrono::steady_clock::now();
  if (now < next_check_time_ || IsOpenSslStopped()) return;
  next_check_time_ = now + kReloadCheckInterval;
  std::string version = ReadFileVersions(directory_);
  if (version == loaded_version_) return;
  Result<Credentials> credentials = LoadCredentials(directory_);
  const Status status = CheckRenewal(context_.get(), role_, credentials);
  if (status.ok()) {
    context_ = std::move(credentials->context);
    expiry_time_ = FindOwnExpiryTime(context_.get());
    loaded_version_ = std::move(version);
    GetLogger().info("loaded new TLS files from {}", directory_);
  } else if (std::exchange(refused_version_, version) != version) {
    GetLogger().warn("still using the previous TLS files of {}: {}", directory_, status.message());
  }
}

std::chrono::sys_seconds GetPeerExpiryTime(const SSL* connection) {
  return FindExpiryTime(SSL_CTX_get_cert_store(SSL_get_SSL_CTX(connection)),
                        SSL_get0_peer_certificate(connection), SSL_get_peer_cert_chain(connection),
                        SSL_get0_verified_chain(connection));
}

bool IsClientTrusted(const SSL* connection, SSL_CTX* context) {
  const std::shared_ptr<X509_STORE_CTX> verifier(X509_STORE_CTX_new(), X509_STORE_CTX_free);
  RP_CHECK(X509_STORE_CTX_init(verifier.get(), SSL_CTX_get_cert_store(context),
                               SSL_get0_peer_certificate(connection),
                               SSL_get_peer_cert_chain(connection)) == 1);
  X509_STORE_CTX_set_default(verifier.get(), "ssl_client");
  const bool is_trusted = X509_verify_cert(verifier.get()) == 1;
  ERR_clear_error();
  return is_trusted;
}

bool HasExpired(std::chrono::sys_seconds expiry_time) {
  return expiry_time <= std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
}

std::optional<Role> GetCertificateRole(const X509* certificate) {
  return ParseRole(GetSubjectAttribute(certificate, NID_organizationalUnitName));
}

std::string GetCertificateName(const X509* certificate) {
  return GetSubjectAttribute(certificate, NID_commonName);
}

std::string TakeOpenSslError() {
  const char* detail = "";
  const auto code = ERR_peek_error_data(&detail, nullptr);
  const char* reason = ERR_reason_error_string(code);
  std::string message = reason == nullptr ? "the TLS session ended" : reason;
  if (*detail != '\0') message += fmt::format(" ({})", detail);
  if (ERR_SYSTEM_ERROR(code)) message = std::generic_category().message(ERR_GET_REASON(code));
  ERR_clear_error();
  return message;
}

}  // namespace rpstore
