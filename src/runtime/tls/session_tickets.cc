#include "runtime/tls/session_tickets.h"

#include <openssl/core_names.h>
#include <openssl/rand.h>
#include <openssl/ssl.h>
#include <boost/endian/arithmetic.hpp>

#include <algorithm>
#include <cstring>
#include <set>
#include <span>

#include "base/error.h"
#include "runtime/tls/openssl_guard.h"
#include "runtime/tls/tls_context.h"

namespace rpstore {
namespace {

constexpr std::size_t kKeyNameBytes = 16;
constexpr std::size_t kSecretBytes = 32;

// A ticket's application data is this, followed by the client's name.
struct IdentityHeader {
  Role role{};
  boost::endian::little_int64_t expiry_seconds = 0;
  std::array<char, kCertificateIdLength> certificate_id{};
};
static_assert(sizeof(IdentityHeader) == 9 + kCertificateIdLength);

using SessionPointer = std::unique_ptr<SSL_SESSION, decltype(&SSL_SESSION_free)>;

int GetKeysIndex() {
  static const int index = SSL_get_ex_new_index(0, nullptr, nullptr, nullptr, nullptr);
  return index;
}

// See SSL_CTX_set_tlsext_ticket_key_evp_cb(3). Returns 0 to ignore a ticket, and -1 for an error.
int SelectTicketKey(SSL* connection, unsigned char* name, unsigned char* initialization_vector,
                    EVP_CIPHER_CTX* cipher, EVP_MAC_CTX* mac, int is_encrypting) {
  const auto* keys = static_cast<const TicketKeys*>(SSL_get_ex_data(connection, GetKeysIndex()));
  if (keys == nullptr) return 0;
  const auto key = std::ranges::find_if(*keys, [&](const TicketKey& candidate) {
    return is_encrypting != 0 || std::memcmp(candidate.bytes.data(), name, kKeyNameBytes) == 0;
  });
  if (key == keys->end()) return 0;
  const unsigned char* cipher_key = key->bytes.data() + kKeyNameBytes;
  if (is_encrypting != 0) {
    std::memcpy(name, key->bytes.data(), kKeyNameBytes);
    if (RAND_bytes(initialization_vector, EVP_CIPHER_get_iv_length(EVP_aes_256_cbc())) != 1)
      return -1;
  }
  std::string digest_name = "SHA256";
  const std::array parameters = {
      OSSL_PARAM_construct_octet_string(
          OSSL_MAC_PARAM_KEY, const_cast<unsigned char*>(cipher_key + kSecretBytes), kSecretBytes),
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest_name.data(), 0),
      OSSL_PARAM_construct_end()};
  const bool is_ready = EVP_CipherInit_ex(cipher, EVP_aes_256_cbc(), nullptr, cipher_key,
                                          initialization_vector, is_encrypting) == 1 &&
                        EVP_MAC_CTX_set_params(mac, parameters.data()) == 1;
  return is_ready ? 1 : -1;
}

std::span<const char> GetApplicationData(SSL_SESSION* session) {
  void* data = nullptr;
  std::size_t size_bytes = 0;
  SSL_SESSION_get0_ticket_appdata(session, &data, &size_bytes);
  return {static_cast<const char*>(data), size_bytes};
}

std::optional<ClientIdentity> ReadIdentity(SSL_SESSION* session) {
  const std::span<const char> data = GetApplicationData(session);
  IdentityHeader header;
  if (data.size() < sizeof(header)) return std::nullopt;
  std::memcpy(&header, data.data(), sizeof(header));
  // A node always proves its certificate.
  if (header.role == Role::kNode || !HasPermission(header.role, Permission::kLocate))
    return std::nullopt;
  return ClientIdentity{header.role,
                        std::chrono::sys_seconds(std::chrono::seconds(header.expiry_seconds)),
                        {data.begin() + sizeof(header), data.end()},
                        {header.certificate_id.begin(), header.certificate_id.end()}};
}

// Runs just before the session is encrypted. No function removes a session's certificate, so this
// overwrites the session by a copy of its other fields.
int RemoveCertificate(SSL* connection, void* /*argument*/) {
  SSL_SESSION* session = SSL_get_session(connection);
  const SessionPointer copy(SSL_SESSION_new(), SSL_SESSION_free);
  std::array<unsigned char, EVP_MAX_MD_SIZE> secret{};
  const std::size_t secret_bytes =
      SSL_SESSION_get_master_key(session, secret.data(), secret.size());
  unsigned int context_bytes = 0;
  const unsigned char* context = SSL_SESSION_get0_id_context(session, &context_bytes);
  const std::span<const char> data = GetApplicationData(session);
  const bool is_copied =
      copy && SSL_SESSION_set1_master_key(copy.get(), secret.data(), secret_bytes) == 1 &&
      SSL_SESSION_set_cipher(copy.get(), SSL_SESSION_get0_cipher(session)) == 1 &&
      SSL_SESSION_set_protocol_version(copy.get(), TLS1_3_VERSION) == 1 &&
      SSL_SESSION_set_timeout(copy.get(), SSL_SESSION_get_timeout(session)) == 1 &&
      SSL_SESSION_set1_id_context(copy.get(), context, context_bytes) == 1 &&
      SSL_SESSION_set1_ticket_appdata(copy.get(), data.data(), data.size()) == 1;
  OPENSSL_cleanse(secret.data(), secret.size());
  unsigned char* encoded = nullptr;
  const int encoded_bytes = is_copied ? i2d_SSL_SESSION(copy.get(), &encoded) : 0;
  if (encoded_bytes <= 0) return 0;
  const unsigned char* input = encoded;
  const bool is_replaced = d2i_SSL_SESSION(&session, &input, encoded_bytes) != nullptr;
  OPENSSL_clear_free(encoded, encoded_bytes);
  return is_replaced ? 1 : 0;
}

// No result asks for a new ticket, so only a verified certificate ever yields one.
SSL_TICKET_RETURN CheckTicket(SSL* connection, SSL_SESSION* session,
                              const unsigned char* /*key_name*/, std::size_t /*key_name_bytes*/,
                              SSL_TICKET_STATUS status, void* /*argument*/) {
  if (status != SSL_TICKET_SUCCESS && status != SSL_TICKET_SUCCESS_RENEW)
    return SSL_TICKET_RETURN_IGNORE;
  const std::optional<ClientIdentity> identity = ReadIdentity(session);
  const bool is_valid =
      identity && !HasExpired(identity->expiry_time) &&
      !FindRevocationList(connection)->IsRevoked(identity->role, identity->certificate_id);
  return is_valid ? SSL_TICKET_RETURN_USE : SSL_TICKET_RETURN_IGNORE;
}

using Digest = std::array<unsigned char, SHA256_DIGEST_LENGTH>;

// Does not depend on the order of the authorities.
Digest ComputeAuthoritiesDigest(SSL_CTX* context) {
  std::set<Digest> digests;
  STACK_OF(X509_OBJECT)* objects = X509_STORE_get0_objects(SSL_CTX_get_cert_store(context));
  for (int index = 0; index < sk_X509_OBJECT_num(objects); ++index) {
    const X509* authority = X509_OBJECT_get0_X509(sk_X509_OBJECT_value(objects, index));
    if (authority == nullptr) continue;
    Digest digest{};
    RP_CHECK(X509_digest(authority, EVP_sha256(), digest.data(), nullptr) == 1);
    digests.insert(digest);
  }
  const std::vector<Digest> sorted(digests.begin(), digests.end());
  Digest result{};
  RP_CHECK(EVP_Digest(sorted.data(), std::span(sorted).size_bytes(), result.data(), nullptr,
                      EVP_sha256(), nullptr) == 1);
  return result;
}

}  // namespace

TicketKey::Bytes GenerateTicketKey() {
  TicketKey::Bytes bytes{};
  RP_CHECK(RAND_priv_bytes(bytes.data(), bytes.size()) == 1);
  return bytes;
}

void ConfigureTickets(SSL_CTX* context) {
  const Digest digest = ComputeAuthoritiesDigest(context);
  RP_CHECK(SSL_CTX_set_session_id_context(context, digest.data(), digest.size()) == 1 &&
           SSL_CTX_set_tlsext_ticket_key_evp_cb(context, SelectTicketKey) == 1 &&
           SSL_CTX_set_session_ticket_cb(context, RemoveCertificate, CheckTicket, nullptr) == 1);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_timeout(context, kTicketKeyLifetime.count());
}

void AttachTicketKeys(SSL* connection, const TicketKeys& keys) {
  RP_CHECK(SSL_set_ex_data(connection, GetKeysIndex(), const_cast<TicketKeys*>(&keys)) == 1);
}

void IssueTicket(SSL* connection, const ClientIdentity& identity) {
  IdentityHeader header{identity.role, identity.expiry_time.time_since_epoch().count()};
  identity.certificate_id.copy(header.certificate_id.data(), header.certificate_id.size());
  std::string data(reinterpret_cast<const char*>(&header), sizeof(header));
  data += identity.name;
  if (SSL_SESSION_set1_ticket_appdata(SSL_get_session(connection), data.data(), data.size()) == 1 &&
      SSL_new_session_ticket(connection) == 1) {
    SSL_do_handshake(connection);  // After a failure, the first read reports it.
  }
}

std::optional<ClientIdentity> GetResumedIdentity(const SSL* connection) {
  return ReadIdentity(SSL_get_session(connection));
}

std::shared_ptr<const SessionTicket> CopyReceivedTicket(const SSL* connection) {
  const SSL_SESSION* session = SSL_get_session(connection);
  if (SSL_session_reused(connection) == 1 || SSL_SESSION_has_ticket(session) == 0) return nullptr;
  SSL_CTX* credentials = SSL_get_SSL_CTX(connection);
  SSL_CTX_up_ref(credentials);
  auto ticket = std::make_shared<SessionTicket>(
      SessionTicket{{credentials, FreeWithGuard<SSL_CTX_free, SSL_CTX>},
                    {SSL_SESSION_dup(session), FreeWithGuard<SSL_SESSION_free, SSL_SESSION>}});
  return ticket->session ? ticket : nullptr;
}

// OpenSSL invalidates the session of a connection that ends without an alert, so each gets a copy.
void OfferTicket(SSL* connection, const SessionTicket& ticket) {
  if (ticket.credentials.get() != SSL_get_SSL_CTX(connection)) return;
  const SessionPointer copy(SSL_SESSION_dup(ticket.session.get()), SSL_SESSION_free);
  if (copy) SSL_set_session(connection, copy.get());
}

}  // namespace rpstore
