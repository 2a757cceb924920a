#include <dlfcn.h>
#include <gmock/gmock.h>
#include <linux/filter.h>
#include <openssl/ssl.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include <atomic>
#include <filesystem>
#include <fstream>

#include "runtime/tls/certificate_authority.h"
#include "runtime/tls/tls_context.h"
#include "runtime/tls/tls_session.h"
#include "simulated_runtime/recording_endpoint.h"
#include "unit/runtime/runtime_fixture.h"

namespace {

std::atomic<bool> are_server_handshakes_blocked = false;
std::atomic<int> server_step_count = 0;

}  // namespace

// Replaces OpenSSL's function in this program.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int SSL_do_handshake(SSL* session) {
  if (SSL_is_server(session) == 1) {
    ++server_step_count;
    are_server_handshakes_blocked.wait(true);
  }
  return reinterpret_cast<int (*)(SSL*)>(dlsym(RTLD_NEXT, "SSL_do_handshake"))(session);
}

namespace rpstore {
namespace {

using std::chrono::days;
using testing::HasSubstr;

class TlsTest : public testing::Test {
 protected:
  // Returns a TLS directory for `role`, and creates `authority` on first use.
  std::string IssueDirectory(const std::string& authority, Role role, days validity = days(1)) {
    const std::string authority_path = directory_.path() + "/" + authority;
    if (!std::filesystem::exists(authority_path)) {
      EXPECT_TRUE(CreateCertificateAuthority(authority_path, days(1)).ok());
    }
    std::string path = fmt::format("{}-{}", authority_path, GetRoleName(role));
    const CertificateRequest request{role, "test", {"localhost", "127.0.0.1"}, validity};
    EXPECT_EQ(IssueCertificate(authority_path, request, path).ToString(), "ok");
    return path;
  }

  void ConnectAndSend(const std::string& client_directory, const std::string& server_directory) {
    client_loop_ = EventLoop::Create({client_directory}).value();
    server_loop_ = EventLoop::Create({server_directory}).value();
    server_.Listen(*server_loop_, address_);
    client_.Connect(*client_loop_, address_);
    client_.Send("request");
  }

  // Alternates between the two loops on this thread.
  bool RunUntil(absl::FunctionRef<bool()> condition) {
    return RunLoopUntil(*client_loop_, [&] {
      int poll_count = 0;
      return RunLoopUntil(*server_loop_, [&] { return ++poll_count > 1; }) && condition();
    });
  }

  void ExpectRefusal(const std::string& expected_reason) {
    ASSERT_TRUE(RunUntil([&] { return client_.IsClosed(); }));
    EXPECT_EQ(client_.close_status->code(), StatusCode::kPermissionDenied);
    EXPECT_THAT(client_.close_status->message(), HasSubstr(expected_reason));
    EXPECT_TRUE(server_.frames.empty());
  }

  TemporaryDirectory directory_;
  const std::string address_ = PickFreeAddress();
  std::unique_ptr<EventLoop> client_loop_;
  std::unique_ptr<EventLoop> server_loop_;
  RecordingEndpoint client_;
  RecordingEndpoint server_;
};

TEST_F(TlsTest, CarriesFramesAndRoles) {
  ConnectAndSend(IssueDirectory("ca", Role::kWriter), IssueDirectory("ca", Role::kNode));
  ASSERT_TRUE(RunUntil([&] { return !server_.frames.empty(); }));
  EXPECT_EQ(server_.frames[0], "request");
  EXPECT_EQ(server_.connection->GetPeerRole(), Role::kWriter);
  EXPECT_EQ(client_.connection->GetPeerRole(), Role::kNode);

  const Slice reply(std::string(9 << 20, 'r'));
  server_.connection->Send("", {&reply, 1});
  ASSERT_TRUE(RunUntil([&] { return !client_.frames.empty(); }));
  EXPECT_TRUE(client_.frames[0] == reply.view());
}

TEST_F(TlsTest, HandshakeThatGetsNoCpuTimeDelaysNoEstablishedConnection) {
  ConnectAndSend(IssueDirectory("ca", Role::kWriter), IssueDirectory("ca", Role::kNode));
  ASSERT_TRUE(RunUntil([&] { return server_.frames.size() == 1; }));
  const std::unique_ptr<Connection> established = std::move(server_.connection);
  are_server_handshakes_blocked = true;
  server_step_count = 0;
  RecordingEndpoint late_client;
  late_client.Connect(*client_loop_, address_);
  late_client.Send("late");
  EXPECT_TRUE(RunUntil([] { return server_step_count == 1; }));
  client_.Send("prompt");
  EXPECT_TRUE(RunUntil([&] { return server_.frames.size() == 2; }));
  are_server_handshakes_blocked = false;
  are_server_handshakes_blocked.notify_all();
  ASSERT_TRUE(RunUntil([&] { return server_.frames.size() == 3; }));
  EXPECT_THAT(server_.frames, testing::ElementsAre("request", "prompt", "late"));
}

TEST_F(TlsTest, ReplacedFilesTakeEffectOnlyIfConsistentAndOfTheSameRole) {
  const std::string renewed = IssueDirectory("new", Role::kNode);
  const std::string other_role = IssueDirectory("new", Role::kAdmin);
  const auto is_reloaded = [&](const std::string& authority, const std::string& source) {
    const std::string path = IssueDirectory(authority, Role::kNode);
    const auto original = TlsContext::Load(path).value()->AcquireNativeHandle();
    const auto context = TlsContext::Load(path).value();
    std::filesystem::copy(path, path + ".next");
    std::filesystem::copy(source, path + ".next",
                          std::filesystem::copy_options::overwrite_existing |
                              std::filesystem::copy_options::recursive);
    std::filesystem::rename(path, path + ".previous");
    std::filesystem::rename(path + ".next", path);
    return X509_cmp(SSL_CTX_get0_certificate(original.get()),
                    SSL_CTX_get0_certificate(context->AcquireNativeHandle().get())) != 0;
  };
  EXPECT_TRUE(is_reloaded("first", renewed));
  EXPECT_FALSE(is_reloaded("second", renewed + "/" + kCertificateFile));
  EXPECT_FALSE(is_reloaded("third", other_role));
}

TEST_F(TlsTest, ServerRefusesPlaintextClient) {
  ConnectAndSend("", IssueDirectory("ca", Role::kNode));
  ExpectRefusal("requires TLS");
}

TEST_F(TlsTest, ClientRefusesPlaintextServer) {
  ConnectAndSend(IssueDirectory("ca", Role::kAdmin), "");
  ExpectRefusal("does not use TLS");
}

TEST_F(TlsTest, ClientRefusesServerOfAnotherAuthority) {
  ConnectAndSend(IssueDirectory("other", Role::kAdmin), IssueDirectory("ca", Role::kNode));
  ExpectRefusal("certificate verify failed");
}

TEST_F(TlsTest, ServerRefusesClientOfAnotherAuthority) {
  const std::string client_directory = IssueDirectory("other", Role::kAdmin);
  const std::string server_directory = IssueDirectory("ca", Role::kNode);
  std::ofstream(client_directory + "/ca.crt", std::ios::app)
      << std::ifstream(server_directory + "/ca.crt").rdbuf();
  ConnectAndSend(client_directory, server_directory);
  ExpectRefusal("unknown ca");
}

TEST_F(TlsTest, ClientCertificateCannotServe) {
  ConnectAndSend(IssueDirectory("ca", Role::kReader), IssueDirectory("ca", Role::kAdmin));
  ExpectRefusal("certificate purpose");
}

TEST_F(TlsTest, GatewayCertificateCannotPoseAsNode) {
  const std::string client_path = IssueDirectory("ca", Role::kReader);
  const std::string gateway_path = directory_.path() + "/gateway";
  const CertificateRequest request{
      Role::kAdmin, "test", {"127.0.0.1"}, days(1), /*is_gateway=*/true};
  ASSERT_TRUE(IssueCertificate(directory_.path() + "/ca", request, gateway_path).ok());
  ConnectAndSend(client_path, gateway_path);
  ExpectRefusal("does not have the role node");
}

TEST_F(TlsTest, UnusableFilesAreReportedAtStart) {
  EXPECT_THAT(EventLoop::Create({directory_.path()}).error().message(),
              HasSubstr("ca.crt: No such file"));
  EXPECT_THAT(EventLoop::Create({IssueDirectory("ca", Role::kNode, days(-1))}).error().message(),
              HasSubstr("expired"));
}

TEST_F(TlsTest, KeysArePrivateAndNeverOverwritten) {
  using std::filesystem::perms;
  const std::string path = IssueDirectory("ca", Role::kNode);
  EXPECT_EQ(std::filesystem::status(path + "/tls.key").permissions(),
            perms::owner_read | perms::owner_write);
  EXPECT_EQ(CreateCertificateAuthority(directory_.path() + "/ca", days(1)).code(),
            StatusCode::kAlreadyExists);
}

// The host acknowledges the ClientHello for a hung server, and then loses power.
TEST_F(TlsTest, HandshakeEndsIfTheServersHostFallsSilent) {
  using boost::asio::ip::tcp;
  client_loop_ = EventLoop::Create({IssueDirectory("ca", Role::kWriter)}).value();
  boost::asio::io_context context;
  tcp::acceptor acceptor(context, {boost::asio::ip::address_v4::loopback(), 0});
  client_.Connect(*client_loop_, fmt::format("127.0.0.1:{}", acceptor.local_endpoint().port()));
  client_.Send("request");
  tcp::socket socket = acceptor.accept();
  ASSERT_TRUE(RunLoopUntil(*client_loop_, [&] { return socket.available() > 0; }));
  const int is_enabled = 1;
  setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_QUICKACK, &is_enabled, sizeof(is_enabled));
  sock_filter drop_packet = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog filter{1, &drop_packet};
  ASSERT_EQ(
      setsockopt(socket.native_handle(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof(filter)), 0);
  ASSERT_TRUE(RunLoopUntil(*client_loop_, [&] { return client_.IsClosed(); }));
  EXPECT_EQ(client_.close_status->code(), StatusCode::kUnavailable);
}

class TlsResumptionTest : public TlsTest {
 protected:
  using ContextPointer = std::shared_ptr<const TlsContext>;

  static TicketKey MakeKey() { return {GenerateTicketKey(), TimePoint::max()}; }

  static ContextPointer LoadServer(const std::string& path, TicketKeys keys) {
    ContextPointer context = TlsContext::Load(path).value();
    context->SetTicketKeys(std::move(keys));
    return context;
  }

  // Returns "full", "resumed" or the server's error.
  std::string ConnectTo(const ContextPointer& context) {
    TlsSession client(client_context_, /*is_server=*/false, tickets_);
    server_session_.emplace(context, /*is_server=*/true);
    std::string request;
    std::string reply;
    for (int flight = 0; flight < 2; ++flight) {
      EXPECT_TRUE(client.AdvanceHandshake(reply, request).ok());
      const Status status = server_session_->AdvanceHandshake(request, reply);
      if (!status.ok()) return status.message();
    }
    server_session_->SetCiphertextWriter([&](std::string_view bytes) { reply += bytes; });
    EXPECT_TRUE(server_session_->Encrypt("reply").ok());
    client.SetReceivedCiphertext(reply);
    std::array<char, 16> buffer{};
    EXPECT_EQ(client.Decrypt(buffer).value_or(0), 5);
    EXPECT_EQ(client.GetPeerRole(), Role::kNode);
    return server_session_->IsResumed() ? "resumed" : "full";
  }

  const std::string node_path_ = IssueDirectory("ca", Role::kNode);
  const std::string client_path_ = IssueDirectory("ca", Role::kInserter);
  const TicketKey key_ = MakeKey();
  const ContextPointer issuer_ = LoadServer(node_path_, {key_});
  ContextPointer client_context_ = TlsContext::Load(client_path_).value();
  const std::shared_ptr<TicketCache> tickets_ = std::make_shared<TicketCache>();
  std::optional<TlsSession> server_session_;
};

TEST_F(TlsResumptionTest, OtherNodeResumesWithTheClientsRoleAndNameAndIssuesNoTicket) {
  ASSERT_EQ(ConnectTo(issuer_), "full");
  EXPECT_EQ(server_session_->GetPeerName(), "test");
  const auto ticket = tickets_->ticket;
  const unsigned char* ticket_bytes = nullptr;
  std::size_t size_bytes = 0;
  SSL_SESSION_get0_ticket(ticket->session.get(), &ticket_bytes, &size_bytes);
  EXPECT_LT(size_bytes, 300);  // The certificate alone is larger.
  EXPECT_EQ(SSL_SESSION_get_ticket_lifetime_hint(ticket->session.get()), 180);
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(ConnectTo(LoadServer(node_path_, {MakeKey(), key_})), "resumed");
    EXPECT_EQ(server_session_->GetPeerRole(), Role::kInserter);
    EXPECT_EQ(server_session_->GetPeerName(), "test");
    EXPECT_FALSE(server_session_->HasClientExpired());
  }
  EXPECT_EQ(tickets_->ticket, ticket);
}

TEST_F(TlsResumptionTest, RevokedCertificateNeitherResumesNorPassesFullHandshake) {
  ASSERT_EQ(ConnectTo(issuer_), "full");
  const std::string certificate_id = server_session_->GetPeerCertificateId();
  const ContextPointer other = LoadServer(node_path_, {key_});
  ASSERT_EQ(ConnectTo(other), "resumed");
  EXPECT_EQ(server_session_->GetPeerCertificateId(), certificate_id);
  other->revocations()->Add(certificate_id);
  EXPECT_THAT(ConnectTo(other), HasSubstr("certificate revoked"));
  EXPECT_EQ(ConnectTo(issuer_), "resumed");
}

TEST_F(TlsResumptionTest, NodeCertificateIsAcceptedAlthoughItsIdIsRevoked) {
  client_context_ = TlsContext::Load(node_path_).value();
  ASSERT_EQ(ConnectTo(issuer_), "full");
  issuer_->revocations()->Add(server_session_->GetPeerCertificateId());
  EXPECT_EQ(ConnectTo(issuer_), "full");
}

TEST_F(TlsResumptionTest, TicketNeedsItsKeyAndAnUnknownOneIsReplaced) {
  ASSERT_EQ(ConnectTo(issuer_), "full");
  EXPECT_EQ(ConnectTo(LoadServer(node_path_, {})), "full");
  EXPECT_EQ(ConnectTo(LoadServer(node_path_, {{key_.bytes, TimePoint()}})), "full");
  EXPECT_EQ(ConnectTo(issuer_), "resumed");
  TicketKey same_name = key_;
  same_name.bytes.back() ^= 1;
  const ContextPointer other = LoadServer(node_path_, {same_name});
  EXPECT_EQ(ConnectTo(other), "full");
  EXPECT_EQ(ConnectTo(other), "resumed");
}

TEST_F(TlsResumptionTest, TicketDoesNotOutliveTheAuthorityOfItsClient) {
  const std::string new_path = IssueDirectory("new", Role::kNode);
  const auto append_authority = [](const std::string& from, const std::string& to) {
    std::ofstream(to + "/ca.crt", std::ios::app) << std::ifstream(from + "/ca.crt").rdbuf();
  };
  append_authority(new_path, client_path_);
  client_context_ = TlsContext::Load(client_path_).value();
  ASSERT_EQ(ConnectTo(issuer_), "full");
  EXPECT_THAT(ConnectTo(LoadServer(new_path, {key_})), HasSubstr("verify failed"));
}

TEST_F(TlsResumptionTest, ClientWithNewCredentialsProvesThem) {
  ASSERT_EQ(ConnectTo(issuer_), "full");
  client_context_ = TlsContext::Load(IssueDirectory("ca", Role::kReader)).value();
  EXPECT_EQ(ConnectTo(issuer_), "full");
  EXPECT_EQ(server_session_->GetPeerRole(), Role::kReader);
}

TEST_F(TlsResumptionTest, NodeGetsNoTicket) {
  client_context_ = issuer_;
  ASSERT_EQ(ConnectTo(issuer_), "full");
  EXPECT_EQ(tickets_->ticket, nullptr);
}

}  // namespace
}  // namespace rpstore
