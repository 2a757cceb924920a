#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "runtime/network.h"
#include "simulated_runtime/event_queue.h"
#include "simulated_runtime/machine.h"

namespace rpstore {

// Applied to each frame between two different machines.
struct NetworkConditions {
  Duration min_latency = std::chrono::microseconds(50);
  Duration max_latency = std::chrono::microseconds(500);
  Duration extra_connect_delay{};
  // For the first frame after 30 s of silence on a connection.
  Duration extra_delay_after_idle{};
  double drop_probability = 0;
  double duplicate_probability = 0;
  // A delayed frame, like a duplicate, takes up to `max_extra_delay` longer, and later frames
  // overtake it.
  double delay_probability = 0;
  Duration max_extra_delay = std::chrono::milliseconds(50);
  bool uses_tls = false;  // Only sets the result of Network::UsesTls. Nothing is encrypted.
  bool has_handshake_backlog = false;  // Likewise, of Network::HasHandshakeBacklog.
};

// A frame filter's decision. The default delivers the frame normally.
struct FrameFault {
  bool drop = false;
  bool duplicate = false;
  // Loses the frame and resets the connection at both ends.
  bool reset_connection = false;
  // Later frames overtake the delayed one.
  Duration extra_delay{};
};

enum class LinkCutMode : std::uint8_t {
  kDrop,  // Frames are lost.
  kHold,  // Frames arrive when the link heals, as with TCP retransmission.
};

// The links between machines. Connections deliver in order unless a fault says otherwise.
class SimulatedNetwork {
 public:
  // `frame` can be inspected with DecodeFrame in protocol/frame.h.
  using FrameFilter = absl::AnyInvocable<FrameFault(SimulatedMachine& from, SimulatedMachine& to,
                                                    const Slice& frame)>;

  explicit SimulatedNetwork(SimulatedEventQueue& events) : events_(events) {}

  void SetConditions(const NetworkConditions& conditions) { conditions_ = conditions; }
  const NetworkConditions& conditions() const { return conditions_; }
  // `filter` sees every frame as it is sent, and may inject any fault.
  void SetFrameFilter(FrameFilter filter);
  // Sets the role that the peers of `machine` see. The default is kNode.
  void SetRole(const SimulatedMachine& machine, Role role) { roles_[machine.index()] = role; }

  void CutOneWayLink(const SimulatedMachine& from, const SimulatedMachine& to,
                     LinkCutMode mode = LinkCutMode::kDrop);
  void CutLink(const SimulatedMachine& first, const SimulatedMachine& second,
               LinkCutMode mode = LinkCutMode::kDrop);
  // Cuts the links between `machine` and every other existing machine.
  void IsolateMachine(const SimulatedMachine& machine, LinkCutMode mode = LinkCutMode::kDrop);
  // Loses all further frames of the open connections of `machine`, like a firewall that restarts.
  void ForgetConnections(const SimulatedMachine& machine);
  // Drops all packets to the port of `machine`. The connections that it opens keep working.
  void BlockPort(const SimulatedMachine& machine);
  // Heals both directions.
  void HealLink(const SimulatedMachine& first, const SimulatedMachine& second);
  void HealAllLinks();

  std::uint64_t sent_frame_count() const { return sent_frame_count_; }
  std::uint64_t sent_bytes() const { return sent_bytes_; }

 private:
  friend class SimulatedProcess;
  struct OutgoingFrame;
  struct Socket;
  class SocketHandle;
  using SocketPointer = std::shared_ptr<Socket>;
  using Link = std::pair<std::size_t, std::size_t>;  // Machine indexes: from, to.
  struct Listener {
    SimulatedProcess* process;
    Callback<std::unique_ptr<Connection>> on_accept;
  };
  struct LinkCut {
    LinkCutMode mode = LinkCutMode::kDrop;
    std::vector<Task> held_arrivals;
  };

  Status Listen(SimulatedProcess& process, const std::string& address,
                Callback<std::unique_ptr<Connection>> on_accept);
  void StopListening(const SimulatedProcess& process);
  std::unique_ptr<Connection> Connect(SimulatedProcess& process, const std::string& address);
  void CloseSockets(const SimulatedProcess& process);
  std::size_t GetUnsentBytes(std::size_t machine_index) { return unsent_bytes_[machine_index]; }

  SocketPointer CreateSocket(SimulatedProcess& process);
  void ScheduleConnectAttempt(const SocketPointer& socket, const std::string& address,
                              Duration delay, int remaining_attempts);
  bool IsReachable(const SimulatedMachine& from, const std::string& address) const;
  bool IsReachable(const SimulatedMachine& from, const SimulatedMachine& to) const;
  void Establish(const SocketPointer& socket, const std::shared_ptr<Listener>& listener);
  void SendFrame(const SocketPointer& socket, const Slice& frame);
  FrameFault DrawFault(SimulatedMachine& from, SimulatedMachine& to, const Slice& frame);
  void SendNextSegment(const SocketPointer& socket);
  void DeliverFrame(Socket& sender, const SocketPointer& receiver, const OutgoingFrame& outgoing,
                    TimePoint departure_time);
  TimePoint DrawArrivalTime(Socket& sender, TimePoint departure_time, std::size_t size_bytes);
  void Transmit(const Socket& sender, TimePoint arrival_time, Task on_arrival);
  void ReceiveFrame(const SocketPointer& socket, const Slice& frame, bool starts_packet);
  // Charges for a pure ACK, unless `socket` sends a frame first.
  void ScheduleAcknowledgment(const SocketPointer& socket);
  void CloseSocket(const SocketPointer& socket);
  void SendReset(const SocketPointer& socket);
  void ReportClose(const SocketPointer& socket, Status status);
  void HealOneWayLink(Link link);

  SimulatedEventQueue& events_;
  NetworkConditions conditions_;
  std::shared_ptr<FrameFilter> filter_;  // Shared, so that a filter can replace itself.
  std::map<std::size_t, Role> roles_;
  absl::btree_map<Link, LinkCut> cuts_;
  std::set<std::size_t> blocked_ports_;  // Machine indexes.
  std::map<std::string, std::shared_ptr<Listener>> listeners_;
  std::map<std::string, const SimulatedMachine*> address_owners_;  // Outlives the listeners.
  std::map<std::uint64_t, SocketPointer> open_sockets_;
  std::map<std::size_t, std::size_t> unsent_bytes_;  // Of the sockets, by machine index.
  std::uint64_t next_socket_id_ = 0;
  std::uint64_t sent_frame_count_ = 0;
  std::uint64_t sent_bytes_ = 0;
};

}  // namespace rpstore
