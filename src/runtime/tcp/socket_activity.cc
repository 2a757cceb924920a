#include "runtime/tcp/socket_activity.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

namespace rpstore {

SocketActivity GetSocketActivity(int descriptor) {
  tcp_info info{};
  socklen_t size_bytes = sizeof(info);
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size_bytes);
  return {std::chrono::milliseconds(info.tcpi_last_data_recv),
          std::chrono::milliseconds(info.tcpi_last_data_sent), info.tcpi_state != TCP_ESTABLISHED};
}

}  // namespace rpstore
