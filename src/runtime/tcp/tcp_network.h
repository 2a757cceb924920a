#pragma once

#include <boost/asio/ip/tcp.hpp>

#include <memory>
#include <string>
#include <vector>

#include "runtime/network.h"
#include "runtime/tcp/tcp_stream.h"

namespace rpstore {

// The Network of one event loop. The first loop of a group owns the listening socket: it reads each
// connection's preamble, and passes the socket to the loop that the preamble names.
class TcpNetwork final : public Network {
 public:
  // Constant once the loops run.
  using Group = std::vector<TcpNetwork*>;

  // Appends this network to `group`. `tls` may be null.
  TcpNetwork(Reactor& reactor, std::shared_ptr<const TlsContext> tls, ReplyWriter& reply_writer,
             HandshakeWorker& handshakes, LoadMeter& load_meter,
             std::size_t max_incomplete_frame_bytes, std::shared_ptr<Group> group);

  Status Listen(const std::string& address,
                Callback<std::unique_ptr<Connection>> on_accept) override;
  void StopListening() override;
  std::unique_ptr<Connection> Connect(const std::string& address) override;
  void ResolveAddress(const std::string& address, Callback<std::vector<std::string>> done) override;
  TimePoint GetArrivalTime() const override { return context_.arrival_time; }
  bool CheckPacketLoss() override {
    return context_.receiving_stream != nullptr && context_.receiving_stream->CheckPacketLoss();
  }
  Duration GetArrivalUncertainty() const override { return context_.arrival_uncertainty; }
  bool HasUnreadInput() const override { return context_.poller.HasUnreadSockets(); }
  std::size_t GetUnsentBytes() const override { return context_.unsent_bytes; }
  std::optional<std::chrono::sys_seconds> GetCertificateExpiry() const override;
  void SetTicketKeys(const TicketKeys& keys) override { context_.tls->SetTicketKeys(keys); }
  std::shared_ptr<RevocationList> GetRevocationList() const override {
    return context_.tls ? context_.tls->revocations() : nullptr;
  }
  HandshakeCounts GetHandshakeCounts() const override { return context_.handshake_counts; }
  bool HasHandshakeBacklog() const override { return context_.handshakes.HasBacklog(); }
  bool UsesTls() const override { return context_.tls != nullptr; }

  // Call once the event loop will not run again.
  void StopResolver() { context_.resolver.Stop(); }

 private:
  void CheckCertificateExpiry();
  void AcceptNext();
  // Returns false if accepting must pause.
  bool AcceptWaitingSockets();
  void ReadPreamble(TcpSocket socket);
  void RouteSocket(TcpSocket socket, const Preamble& preamble);
  void AdoptSocket(TcpSocket socket);

  TcpContext context_;
  std::shared_ptr<Group> group_;
  boost::asio::basic_socket_acceptor<boost::asio::ip::tcp, Reactor::executor_type> acceptor_;
  Callback<std::unique_ptr<Connection>> on_accept_;
  std::unique_ptr<Timer> accept_retry_timer_;
  std::unique_ptr<Timer> expiry_timer_;
  std::size_t sockets_awaiting_preamble_ = 0;
};

}  // namespace rpstore
