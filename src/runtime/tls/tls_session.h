#pragma once

#include <openssl/bio.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/callback.h"
#include "runtime/network.h"
#include "runtime/tls/session_tickets.h"
#include "runtime/tls/tls_context.h"

namespace rpstore {

// One end of a TLS connection. Performs no I/O, so the caller batches system calls as it does
// without TLS. One thread at a time may use it.
class TlsSession {
 public:
  // A client resumes the session in `tickets`, which may be null, and Decrypt stores a new one
  // there.
  TlsSession(std::shared_ptr<const TlsContext> context, bool is_server,
             std::shared_ptr<TicketCache> tickets = nullptr);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  // Removes the handshake's records from `input`, and appends the bytes for the peer to `output`,
  // also on failure. A client starts with an empty `input`. Fails with kPermissionDenied if either
  // side rejected the handshake, or kUnavailable if the peer's certificate is outside its validity
  // period.
  Status AdvanceHandshake(std::string& input, std::string& output);

  // The next five methods require IsEstablished(), and this one must precede the others.
  void SetCiphertextWriter(Callback<std::string_view> write) {
    write_ciphertext_ = std::move(write);
  }
  // `bytes` must stay valid until Decrypt returns 0 or fails.
  void SetReceivedCiphertext(std::string_view bytes) { received_ = bytes; }
  // Decrypts into `buffer`. Returns the number of bytes, which is 0 once the ciphertext is used up.
  // Fails with kPermissionDenied if the server has rejected this side's certificate, so that no
  // plaintext was delivered, and with kOutcomeUnknown otherwise.
  Result<std::size_t> Decrypt(std::span<char> buffer);
  // Whether the last Decrypt has left a part of a record, which can have 16 KiB.
  bool HasIncompleteRecord() const;
  Status Encrypt(std::string_view plaintext);

  // Whether the peer has proved a certificate with a role. A server's role must be kNode.
  bool IsEstablished() const { return peer_role_.has_value(); }
  Role GetPeerRole() const { return peer_role_.value_or(Role::kReader); }
  const std::string& GetPeerName() const { return peer_name_; }
  const std::string& GetPeerCertificateId() const { return peer_certificate_id_; }
  bool IsResumed() const;
  // Whether the peer is no node, and its certificate has expired since the handshake. A node closes
  // its own connections, unless it has renewed its certificate.
  bool HasClientExpired() const { return client_expiry_time_ && HasExpired(*client_expiry_time_); }

 private:
  static const BIO_METHOD* GetBioMethod();
  void CreateNativeSession();
  Status RunHandshake();
  Status IdentifyPeer();
  void StoreReceivedTicket();

  std::shared_ptr<SSL> ssl_;
  Callback<std::string_view> write_ciphertext_;
  std::string_view received_;
  std::optional<Role> peer_role_;
  std::optional<std::chrono::sys_seconds> client_expiry_time_;
  bool received_plaintext_ = false;
  const std::shared_ptr<const TlsContext> context_;
  const bool is_server_;
  std::string peer_name_;
  std::string peer_certificate_id_;
  std::shared_ptr<TicketCache> tickets_;
  std::shared_ptr<const SessionTicket> offered_ticket_;  // Until the handshake starts.
  TicketKeys ticket_keys_;                               // Of a server, during the handshake.
};

}  // namespace rpstore
