#include "runtime/tls/tls_session.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <utility>

#include "base/error.h"
#include "runtime/tls/openssl_guard.h"

namespace rpstore {
namespace {

// The first is over ten times cheaper than P-384, which some systems prefer. The server's OpenSSL
// configuration still decides which groups are acceptable.
constexpr char kOfferedGroups[] = "X25519:P-256:P-384:P-521";

// In TLS 1.3 the client finishes its handshake before the server has checked its certificate, so a
// rejection arrives later, as one of these alerts.
bool IsCertificateAlert(int reason) {
  return (reason >= SSL_R_SSLV3_ALERT_BAD_CERTIFICATE &&
          reason <= SSL_R_SSLV3_ALERT_CERTIFICATE_UNKNOWN) ||
         reason == SSL_R_TLSV1_ALERT_UNKNOWN_CA || reason == SSL_R_TLSV1_ALERT_DECRYPT_ERROR;
}

}  // namespace

// Unlike a memory BIO, this one holds no buffer of its own.
const BIO_METHOD* TlsSession::GetBioMethod() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* created = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "rpstore");
    BIO_meth_set_write(created, [](BIO* bio, const char* bytes, int length) {
      static_cast<TlsSession*>(BIO_get_data(bio))->write_ciphertext_({bytes, bytes + length});
      return length;
    });
    BIO_meth_set_read(created, [](BIO* bio, char* buffer, int capacity) {
      std::string_view& received = static_cast<TlsSession*>(BIO_get_data(bio))->received_;
      const std::size_t count = received.copy(buffer, capacity);
      received.remove_prefix(count);
      BIO_clear_retry_flags(bio);
      if (count > 0) return static_cast<int>(count);
      BIO_set_retry_read(bio);
      return -1;
    });
    BIO_meth_set_ctrl(created, [](BIO*, int command, long, void*) {
      return command == BIO_CTRL_FLUSH ? 1L : 0L;
    });
    return created;
  }();
  return method;
}

TlsSession::TlsSession(std::shared_ptr<const TlsContext> context, bool is_server,
                       std::shared_ptr<TicketCache> tickets)
    : context_(std::move(context)),
      is_server_(is_server),
      tickets_(std::move(tickets)),
      offered_ticket_(tickets_ ? tickets_->ticket : nullptr) {}

void TlsSession::CreateNativeSession() {
  ssl_.reset(SSL_new(context_->AcquireNativeHandle().get()), FreeWithGuard<SSL_free, SSL>);
  // An application that has used OpenSSL before loading this library shuts it down at exit.
  if (!ssl_) return;
  BIO* bio = BIO_new(GetBioMethod());
  RP_CHECK(bio != nullptr);
  BIO_set_data(bio, this);
  SSL_set_bio(ssl_.get(), bio, bio);
  (is_server_ ? SSL_set_accept_state : SSL_set_connect_state)(ssl_.get());
  // The call fails, and the system's list stays, if a group is missing, as in FIPS mode.
  if (!is_server_) SSL_set1_groups_list(ssl_.get(), kOfferedGroups);
  if (offered_ticket_) OfferTicket(ssl_.get(), *std::exchange(offered_ticket_, nullptr));
  if (is_server_) AttachRevocationList(ssl_.get(), *context_->revocations());
  if (is_server_) ticket_keys_ = context_->ListTicketKeys();
  if (!ticket_keys_.empty()) AttachTicketKeys(ssl_.get(), ticket_keys_);
}

Status TlsSession::AdvanceHandshake(std::string& input, std::string& output) {
  const OpenSslGuard guard;
  if (IsOpenSslStopped()) return {StatusCode::kUnavailable, kProcessIsExiting};
  if (!ssl_) CreateNativeSession();
  received_ = input;
  write_ciphertext_ = [&output](std::string_view bytes) { output.append(bytes); };
  Status status = RunHandshake();
  write_ciphertext_ = nullptr;
  input.erase(0, input.size() - std::exchange(received_, {}).size());
  return status;
}

Status TlsSession::RunHandshake() {
  if (!ssl_) return {StatusCode::kUnavailable, "OpenSSL cannot create a session"};
  ERR_clear_error();
  if (const int result = SSL_do_handshake(ssl_.get()); result != 1) {
    if (SSL_get_error(ssl_.get(), result) == SSL_ERROR_WANT_READ) return Status::Ok();
    std::string reason = TakeOpenSslError();
    const auto verify_result = SSL_get_verify_result(ssl_.get());
    if (verify_result != X509_V_OK) {
      reason += fmt::format(": {}", X509_verify_cert_error_string(verify_result));
    }
    // A validity period concerns this one peer, so the caller should try another.
    const bool is_peer_unavailable = verify_result == X509_V_ERR_CERT_HAS_EXPIRED ||
                                     verify_result == X509_V_ERR_CERT_NOT_YET_VALID;
    return MakeStatus(
        is_peer_unavailable ? StatusCode::kUnavailable : StatusCode::kPermissionDenied,
        "TLS handshake failed: {}", reason);
  }
  Status status = IdentifyPeer();
  ticket_keys_ = TicketKeys();
  return status;
}

// A client's resumed session has the certificate of the node that issued the ticket.
Status TlsSession::IdentifyPeer() {
  if (is_server_ && IsResumed()) {
    std::optional<ClientIdentity> identity = GetResumedIdentity(ssl_.get());
    if (!identity) return {StatusCode::kPermissionDenied, "the client's ticket names no role"};
    peer_role_ = identity->role;
    client_expiry_time_ = identity->expiry_time;
    peer_name_ = std::move(identity->name);
    peer_certificate_id_ = std::move(identity->certificate_id);
    return Status::Ok();
  }
  const X509* certificate = SSL_get0_peer_certificate(ssl_.get());
  const std::optional<Role> role = GetCertificateRole(certificate);
  if (!role) return {StatusCode::kPermissionDenied, "the peer's certificate names no role"};
  if (!is_server_ && role != Role::kNode) {
    return {StatusCode::kPermissionDenied, "the server's certificate does not have the role node"};
  }
  peer_role_ = role;
  peer_name_ = GetCertificateName(certificate);
  peer_certificate_id_ = GetCertificateId(certificate);
  if (role == Role::kNode) return Status::Ok();
  client_expiry_time_ = GetPeerExpiryTime(ssl_.get());
  if (!ticket_keys_.empty())
    IssueTicket(ssl_.get(), {*role, *client_expiry_time_, peer_name_, peer_certificate_id_});
  return Status::Ok();
}

bool TlsSession::IsResumed() const { return SSL_session_reused(ssl_.get()) == 1; }

// A ticket precedes the server's first plaintext.
void TlsSession::StoreReceivedTicket() {
  const std::shared_ptr<TicketCache> tickets = std::exchange(tickets_, nullptr);
  if (!tickets) return;
  if (auto ticket = CopyReceivedTicket(ssl_.get())) tickets->ticket = std::move(ticket);
}

Result<std::size_t> TlsSession::Decrypt(std::span<char> buffer) {
  if (received_.empty() && SSL_pending(ssl_.get()) == 0) return 0;
  const OpenSslGuard guard;
  if (IsOpenSslStopped()) return MakeError(Status(StatusCode::kOutcomeUnknown, kProcessIsExiting));
  ERR_clear_error();
  if (std::size_t count = 0; SSL_read_ex(ssl_.get(), buffer.data(), buffer.size(), &count) == 1) {
    if (!std::exchange(received_plaintext_, true)) StoreReceivedTicket();
    return count;
  }
  if (SSL_get_error(ssl_.get(), 0) == SSL_ERROR_WANT_READ) return 0;
  const bool rejected =
      !received_plaintext_ && IsCertificateAlert(ERR_GET_REASON(ERR_peek_error()));
  return MakeError(rejected ? StatusCode::kPermissionDenied : StatusCode::kOutcomeUnknown,
                   "TLS error: {}", TakeOpenSslError());
}

bool TlsSession::HasIncompleteRecord() const { return SSL_has_pending(ssl_.get()) == 1; }

Status TlsSession::Encrypt(std::string_view plaintext) {
  const OpenSslGuard guard;
  if (IsOpenSslStopped()) return {StatusCode::kOutcomeUnknown, kProcessIsExiting};
  std::size_t count = 0;
  if (SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &count) == 1) return {};
  return MakeStatus(StatusCode::kOutcomeUnknown, "TLS error: {}", TakeOpenSslError());
}

}  // namespace rpstore
