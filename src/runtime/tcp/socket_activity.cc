#include "runtime/tcp/socket_activity.h"

#include <linux/sockios.h>
#include <linux/tcp.h>  // The C library's tcp_info lacks the later fields.
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

namespace rpstore {
namespace {

constexpr int kEstablishedState = 1;  // TCP_ESTABLISHED of <netinet/tcp.h>.

tcp_info ReadTcpInfo(int descriptor) {
  tcp_info info{};
  socklen_t size_bytes = sizeof(info);
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size_bytes);
  return info;
}

}  // namespace

bool HasMovingBacklog(int descriptor) {
  constexpr int kMinBacklogBytes = 4096;
  constexpr std::uint32_t kMaxAcknowledgmentGapMs = 200;
  int backlog_bytes = 0;
  ioctl(descriptor, SIOCOUTQ, &backlog_bytes);
  const tcp_info info = ReadTcpInfo(descriptor);
  // Nothing is in flight while the peer's receive buffer is full.
  return backlog_bytes >= kMinBacklogBytes && info.tcpi_unacked > 0 &&
         info.tcpi_last_ack_recv < kMaxAcknowledgmentGapMs;
}

bool IsRetransmitting(int descriptor) {
  const tcp_info info = ReadTcpInfo(descriptor);
  return info.tcpi_retransmits > 0 || info.tcpi_probes > 0;
}

int CountLostPackets(int descriptor) {
  const tcp_info info = ReadTcpInfo(descriptor);
  return static_cast<int>(info.tcpi_total_retrans - info.tcpi_dsack_dups);
}

SocketActivity GetSocketActivity(int descriptor) {
  const tcp_info info = ReadTcpInfo(descriptor);
  return {std::chrono::milliseconds(info.tcpi_last_data_recv),
          std::chrono::milliseconds(info.tcpi_last_data_sent),
          info.tcpi_state != kEstablishedState};
}

Duration GetRoundTripTime(int descriptor) {
  return std::chrono::microseconds(ReadTcpInfo(descriptor).tcpi_rtt);
}

void DelayAcknowledgments(int descriptor) {
  const int is_quick = 0;
  setsockopt(descriptor, IPPROTO_TCP, TCP_QUICKACK, &is_quick, sizeof(is_quick));
}

}  // namespace rpstore
