#pragma once

#include <openssl/types.h>

#include <array>
#include <chrono>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/role.h"

struct ssl_session_st;

namespace rpstore {

// Session resumption with OpenSSL's stateless tickets. A client presents the ticket of one node to
// all others, which share the keys. See docs/guide/security.md and journal/tls-connections.md.
// All functions require an OpenSslGuard.

// Also the longest time for which a client offers a ticket, since a key's holder can pose as a node
// to that client.
inline constexpr std::chrono::seconds kTicketKeyLifetime{180};

struct TicketKey {
  // The key's name, then its AES-256 key, then its HMAC-SHA-256 key.
  using Bytes = std::array<unsigned char, 16 + 32 + 32>;

  Bytes bytes{};
  std::chrono::steady_clock::time_point expiry_time;
};

// The first one encrypts new tickets.
using TicketKeys = std::vector<TicketKey>;

// What a server has verified in a client's certificate.
struct ClientIdentity {
  Role role{};
  std::chrono::sys_seconds expiry_time;
  std::string name;
  std::string certificate_id;
};

// A client's copy of a session that it can resume.
struct SessionTicket {
  std::shared_ptr<SSL_CTX> credentials;  // It is valid only with these.
  std::shared_ptr<ssl_session_st> session;
};

TicketKey::Bytes GenerateTicketKey();

// Call once `context` has its authorities. Only a context with the same ones resumes its tickets.
void ConfigureTickets(SSL_CTX* context);

// Lets a server's `connection` resume and issue tickets. `keys` must not be empty, and must outlive
// the handshake. Requires AttachRevocationList.
void AttachTicketKeys(SSL* connection, const TicketKeys& keys);
// After a full handshake, sends a ticket that holds `identity` instead of the certificate, whose
// decoding would take half of a resumption. The connection's session loses the certificate too.
void IssueTicket(SSL* connection, const ClientIdentity& identity);
// Requires a resumed connection of a server.
std::optional<ClientIdentity> GetResumedIdentity(const SSL* connection);

// Returns null unless a client's `connection` has received a ticket.
std::shared_ptr<const SessionTicket> CopyReceivedTicket(const SSL* connection);
// Does nothing if `ticket` belongs to other credentials than those of `connection`.
void OfferTicket(SSL* connection, const SessionTicket& ticket);

}  // namespace rpstore
