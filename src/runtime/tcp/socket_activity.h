#pragma once

#include "runtime/runtime.h"

namespace rpstore {

// What the kernel has recorded for a TCP socket, also while the process was paused. The ages do not
// depend on the wall clock, and have a resolution of up to 10 ms.
struct SocketActivity {
  Duration receive_age{};  // Of the last received byte.
  Duration send_age{};     // Of the last sent byte, or of the connection if there is none.
  bool has_peer_closed = false;
};

SocketActivity GetSocketActivity(int descriptor);

// Returns the kernel's estimate. For a socket that has sent no data, it is that of the handshake.
Duration GetRoundTripTime(int descriptor);

// These two return false for an invalid `descriptor`. See Connection::IsSendingBacklog.
bool HasMovingBacklog(int descriptor);
// Returns whether a retransmission or a window probe awaits its acknowledgment.
bool IsRetransmitting(int descriptor);
// Returns the retransmissions, less those that the peer has reported as duplicates.
int CountLostPackets(int descriptor);

// A new connection acknowledges each of its first packets at once. This lets the answers carry
// those acknowledgments. Call it before connecting, or on the listening socket.
void DelayAcknowledgments(int descriptor);

}  // namespace rpstore
