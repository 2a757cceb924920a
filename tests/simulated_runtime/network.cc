#include "simulated_runtime/network.h"

#include <algorithm>
#include <list>

#include "base/error.h"
#include "simulated_runtime/process.h"
#include "simulated_runtime/world.h"

namespace rpstore {
namespace {

constexpr Duration kConnectRetryInterval = std::chrono::milliseconds(250);
constexpr int kConnectAttempts = 12;
constexpr Duration kTransmissionTimePerByte{1};
constexpr Duration kMinIdleTime = std::chrono::seconds(30);
// Connections share a rate-limited interface in turns of this size.
constexpr std::size_t kSegmentBytes = std::size_t{16} << 10;

Status MakeResetStatus() { return {StatusCode::kOutcomeUnknown, "connection reset by peer"}; }

}  // namespace

struct SimulatedNetwork::OutgoingFrame {
  Slice frame;
  FrameFault fault;
  bool starts_packet = false;
  std::size_t unsent_bytes = frame.size();
};

// One end of a connection. A closed socket keeps only a weak reference to its peer, which breaks
// the cycle.
struct SimulatedNetwork::Socket {
  std::uint64_t id = 0;
  SimulatedProcess* process = nullptr;
  SimulatedMachine* peer_machine = nullptr;
  SocketPointer peer;  // Set while the socket is established and open.
  std::weak_ptr<Socket> weak_peer;
  bool closed = false;
  bool is_forgotten = false;
  bool is_accepted = false;
  bool has_lost_packet = false;
  bool awaits_handshake = false;
  bool is_acknowledgment_scheduled = false;
  Callback<Slice> on_frame;
  Callback<Status> on_close;
  std::vector<Slice> frames_before_connect;
  std::list<OutgoingFrame> unsent_frames;  // They wait for a rate-limited interface.
  std::size_t unsent_bytes = 0;
  std::size_t unread_bytes = 0;
  TimePoint last_send_time;
  TimePoint last_arrival_time;
  TimePoint last_segment_time = TimePoint::min();  // When a part of a large frame last left.
};

class SimulatedNetwork::SocketHandle final : public Connection {
 public:
  SocketHandle(SimulatedNetwork& network, SocketPointer socket)
      : network_(network), socket_(std::move(socket)) {}
  ~SocketHandle() override { network_.CloseSocket(socket_); }

  void Start(Callback<Slice> on_frame, Callback<Status> on_close) override {
    socket_->on_frame = std::move(on_frame);
    socket_->on_close = std::move(on_close);
  }

  void Send(std::string_view head, std::span<const Slice> tail) override {
    std::string frame(head);
    for (const Slice& slice : tail) frame.append(slice.view());
    RP_CHECK(frame.size() <= kMaxFrameBytes);
    network_.SendFrame(socket_, Slice(std::move(frame)));
  }

  std::size_t GetQueuedBytes() const override {
    return socket_->peer ? socket_->unsent_bytes + socket_->peer->unread_bytes : 0;
  }

  bool IsSendingBacklog() const override {
    return !socket_->unsent_frames.empty() && !IsUnacknowledged();
  }

  bool IsReceivingFrame() const override {
    const SocketPointer& peer = socket_->peer;
    return peer && !peer->unsent_frames.empty() && !IsUnacknowledged();
  }

  TimePoint GetLastTransferTime() const override {
    const SocketPointer& peer = socket_->peer;
    if (IsUnacknowledged() || peer->last_segment_time == TimePoint::min()) return TimePoint::min();
    return socket_->process->Now() - (network_.events_.Now() - peer->last_segment_time);
  }

  bool IsUnacknowledged() const override {
    return !socket_->peer || socket_->is_forgotten ||
           !network_.IsReachable(socket_->process->machine(), *socket_->peer_machine);
  }

  std::string GetPeerAddress() const override {
    return socket_->peer_machine == nullptr ? "" : socket_->peer_machine->name();
  }

  Role GetPeerRole() const override {
    if (socket_->peer_machine == nullptr) return Role::kNode;
    const auto role = network_.roles_.find(socket_->peer_machine->index());
    return role == network_.roles_.end() ? Role::kNode : role->second;
  }

 private:
  SimulatedNetwork& network_;
  SocketPointer socket_;
};

void SimulatedNetwork::SetFrameFilter(FrameFilter filter) {
  filter_ = filter ? std::make_shared<FrameFilter>(std::move(filter)) : nullptr;
}

void SimulatedNetwork::CutOneWayLink(const SimulatedMachine& from, const SimulatedMachine& to,
                                     LinkCutMode mode) {
  if (&from != &to) cuts_[{from.index(), to.index()}].mode = mode;
}

void SimulatedNetwork::CutLink(const SimulatedMachine& first, const SimulatedMachine& second,
                               LinkCutMode mode) {
  CutOneWayLink(first, second, mode);
  CutOneWayLink(second, first, mode);
}

void SimulatedNetwork::IsolateMachine(const SimulatedMachine& machine, LinkCutMode mode) {
  for (std::size_t index = 0; index < machine.world().machine_count(); ++index) {
    CutLink(machine, machine.world().machine(index), mode);
  }
}

void SimulatedNetwork::ForgetConnections(const SimulatedMachine& machine) {
  for (const auto& [id, socket] : open_sockets_) {
    socket->is_forgotten |= socket->peer && (&socket->process->machine() == &machine ||
                                             socket->peer_machine == &machine);
  }
}

void SimulatedNetwork::BlockPort(const SimulatedMachine& machine) {
  blocked_ports_.insert(machine.index());
  for (const auto& [id, socket] : open_sockets_) {
    if (socket->is_accepted && socket->peer && &socket->process->machine() == &machine) {
      socket->is_forgotten = socket->peer->is_forgotten = true;
    }
  }
}

void SimulatedNetwork::HealOneWayLink(Link link) {
  auto cut = cuts_.extract(link);
  if (!cut) return;
  for (Task& arrival : cut.mapped().held_arrivals) {
    events_.ScheduleAt(events_.Now(), std::move(arrival));
  }
}

void SimulatedNetwork::HealLink(const SimulatedMachine& first, const SimulatedMachine& second) {
  HealOneWayLink({first.index(), second.index()});
  HealOneWayLink({second.index(), first.index()});
}

void SimulatedNetwork::HealAllLinks() {
  while (!cuts_.empty()) HealOneWayLink(cuts_.begin()->first);
}

Status SimulatedNetwork::Listen(SimulatedProcess& process, const std::string& address,
                                Callback<std::unique_ptr<Connection>> on_accept) {
  if (listeners_.contains(address)) {
    return MakeStatus(StatusCode::kUnavailable, "cannot listen on {}: address in use", address);
  }
  listeners_[address] = std::make_shared<Listener>(Listener{&process, std::move(on_accept)});
  address_owners_[address] = &process.machine();
  return Status::Ok();
}

void SimulatedNetwork::StopListening(const SimulatedProcess& process) {
  std::erase_if(listeners_, [&](const auto& entry) { return entry.second->process == &process; });
}

SimulatedNetwork::SocketPointer SimulatedNetwork::CreateSocket(SimulatedProcess& process) {
  auto socket = std::make_shared<Socket>(Socket{.id = next_socket_id_++, .process = &process});
  open_sockets_[socket->id] = socket;
  return socket;
}

std::unique_ptr<Connection> SimulatedNetwork::Connect(SimulatedProcess& process,
                                                      const std::string& address) {
  SocketPointer socket = CreateSocket(process);
  if (process.IsRunning()) {
    const Duration latency = events_.DrawDuration(conditions_.min_latency, conditions_.max_latency);
    ScheduleConnectAttempt(socket, address, 2 * latency + conditions_.extra_connect_delay,
                           kConnectAttempts);
  }
  return std::make_unique<SocketHandle>(*this, std::move(socket));
}

bool SimulatedNetwork::IsReachable(const SimulatedMachine& from, const std::string& address) const {
  const auto owner = address_owners_.find(address);
  if (owner == address_owners_.end()) return true;
  return !blocked_ports_.contains(owner->second->index()) && IsReachable(from, *owner->second);
}

bool SimulatedNetwork::IsReachable(const SimulatedMachine& from, const SimulatedMachine& to) const {
  return to.IsPoweredOn() && !cuts_.contains({from.index(), to.index()}) &&
         !cuts_.contains({to.index(), from.index()});
}

void SimulatedNetwork::ScheduleConnectAttempt(const SocketPointer& socket,
                                              const std::string& address, Duration delay,
                                              int remaining_attempts) {
  events_.ScheduleAt(events_.Now() + delay, [this, socket, address, remaining_attempts] {
    if (socket->closed) return;
    const bool reachable = IsReachable(socket->process->machine(), address);
    if (const auto listener = listeners_.find(address); reachable && listener != listeners_.end()) {
      Establish(socket, listener->second);
    } else if (!reachable && remaining_attempts > 0) {
      ScheduleConnectAttempt(socket, address, kConnectRetryInterval, remaining_attempts - 1);
    } else {
      const std::errc cause = reachable ? std::errc::connection_refused : std::errc::timed_out;
      const std::string reason = std::make_error_code(cause).message();
      ReportClose(socket,
                  {StatusCode::kUnavailable, fmt::format("{}: {}", address, reason), cause});
    }
  });
}

void SimulatedNetwork::Establish(const SocketPointer& socket,
                                 const std::shared_ptr<Listener>& listener) {
  const SocketPointer accepted = CreateSocket(*listener->process);
  accepted->is_accepted = true;
  listener->process->machine().network_interface().CountAcceptedConnection();
  for (const auto& [local, remote] : {std::pair(socket, accepted), std::pair(accepted, socket)}) {
    local->weak_peer = local->peer = remote;
    local->peer_machine = &remote->process->machine();
    SimulatedCpu& cpu = local->process->machine().cpu();
    cpu.EnqueueWork(cpu.costs().per_connection, [] {});
  }
  listener->process->Post([reference = std::weak_ptr(listener),
                           handle = std::make_unique<SocketHandle>(*this, accepted)]() mutable {
    if (const auto current = reference.lock()) current->on_accept(std::move(handle));
  });
  socket->awaits_handshake = true;
  SimulatedCpu& cpu = listener->process->machine().cpu();
  cpu.EnqueueBackgroundWork(
      cpu.costs().per_handshake,
      [this, socket] {
        socket->awaits_handshake = false;
        for (const Slice& frame : std::exchange(socket->frames_before_connect, {})) {
          SendFrame(socket, frame);
        }
      },
      [socket] { return socket->closed; });
}

FrameFault SimulatedNetwork::DrawFault(SimulatedMachine& from, SimulatedMachine& to,
                                       const Slice& frame) {
  FrameFault fault;
  if (const auto filter = filter_) {
    from.world().RunInsideProcess([&] { fault = (*filter)(from, to, frame); });
  }
  if (&from == &to) return fault;
  fault.drop |= events_.DrawBoolean(conditions_.drop_probability);
  fault.duplicate |= events_.DrawBoolean(conditions_.duplicate_probability);
  if (events_.DrawBoolean(conditions_.delay_probability)) {
    fault.extra_delay += events_.DrawDuration({}, conditions_.max_extra_delay);
  }
  return fault;
}

TimePoint SimulatedNetwork::DrawArrivalTime(Socket& sender, TimePoint departure_time,
                                            std::size_t size_bytes) {
  Duration latency = events_.DrawDuration(conditions_.min_latency, conditions_.max_latency);
  const TimePoint last_use =
      sender.peer ? std::max(sender.last_arrival_time, sender.peer->last_arrival_time)
                  : TimePoint{};
  if (last_use != TimePoint{} && departure_time - last_use > kMinIdleTime) {
    latency += conditions_.extra_delay_after_idle;
  }
  sender.last_arrival_time = std::max(sender.last_arrival_time, departure_time + latency) +
                             kTransmissionTimePerByte * static_cast<std::int64_t>(size_bytes);
  return sender.last_arrival_time;
}

void SimulatedNetwork::SendFrame(const SocketPointer& socket, const Slice& frame) {
  if (socket->closed) return;
  if (!socket->peer || socket->awaits_handshake)
    return socket->frames_before_connect.push_back(frame);
  ++sent_frame_count_;
  sent_bytes_ += frame.size();
  const bool starts_packet = std::exchange(socket->last_send_time, events_.Now()) != events_.Now();
  SimulatedCpu& cpu = socket->process->machine().cpu();
  cpu.ChargeTime(cpu.ComputeFrameCost(frame.size(), starts_packet));
  const SocketPointer peer = socket->peer;  // The filter may crash the sender.
  const FrameFault fault = DrawFault(socket->process->machine(), *socket->peer_machine, frame);
  if (fault.reset_connection) {
    ReportClose(socket, MakeResetStatus());
    ReportClose(peer, MakeResetStatus());
  }
  if (fault.drop || fault.reset_connection) return;
  OutgoingFrame outgoing{frame, fault, starts_packet};
  SimulatedNetworkInterface& source = socket->process->machine().network_interface();
  SimulatedNetworkInterface& destination = socket->peer_machine->network_interface();
  if (starts_packet) source.CountPacket(destination);
  const bool is_rate_limited = source.IsRateLimited() || destination.IsRateLimited();
  if (socket->unsent_frames.empty() && (!is_rate_limited || frame.size() <= kSegmentBytes)) {
    return DeliverFrame(*socket, peer, outgoing,
                        source.TransferBytes(destination, frame.size(), events_.Now()));
  }
  socket->unsent_bytes += frame.size();
  unsent_bytes_[socket->process->machine().index()] += frame.size();
  socket->unsent_frames.push_back(std::move(outgoing));
  if (socket->unsent_frames.size() == 1) SendNextSegment(socket);
}

void SimulatedNetwork::SendNextSegment(const SocketPointer& socket) {
  const std::size_t size_bytes = std::min(kSegmentBytes, socket->unsent_bytes);
  const TimePoint end_time = socket->process->machine().network_interface().TransferBytes(
      socket->peer_machine->network_interface(), size_bytes, events_.Now());
  events_.ScheduleAt(end_time, [this, socket, remaining_bytes = size_bytes,
                                machine_index = socket->process->machine().index()]() mutable {
    std::list<OutgoingFrame>& frames = socket->unsent_frames;
    unsent_bytes_[machine_index] -= socket->closed ? socket->unsent_bytes : remaining_bytes;
    if (socket->closed) return frames.clear();
    socket->unsent_bytes -= remaining_bytes;
    socket->last_segment_time = events_.Now();
    for (; !frames.empty() && frames.front().unsent_bytes <= remaining_bytes; frames.pop_front()) {
      remaining_bytes -= frames.front().unsent_bytes;
      DeliverFrame(*socket, socket->peer, frames.front(), events_.Now());
    }
    if (frames.empty()) return;
    frames.front().unsent_bytes -= remaining_bytes;
    SendNextSegment(socket);
  });
}

void SimulatedNetwork::DeliverFrame(Socket& sender, const SocketPointer& receiver,
                                    const OutgoingFrame& outgoing, TimePoint departure_time) {
  const TimePoint arrival_time =
      DrawArrivalTime(sender, departure_time, outgoing.frame.size()) + outgoing.fault.extra_delay;
  sender.has_lost_packet |=
      cuts_.contains({sender.process->machine().index(), sender.peer_machine->index()});
  const auto receive = [this, receiver, frame = outgoing.frame,
                        starts_packet = outgoing.starts_packet] {
    ReceiveFrame(receiver, frame, starts_packet);
  };
  Transmit(sender, arrival_time, receive);
  if (outgoing.fault.duplicate) {
    Transmit(sender, arrival_time + events_.DrawDuration({}, conditions_.max_extra_delay), receive);
  }
}

// A cut affects what is sent during it. Frames already in flight still arrive.
void SimulatedNetwork::Transmit(const Socket& sender, TimePoint arrival_time, Task on_arrival) {
  if (sender.is_forgotten) return;
  const auto cut = cuts_.find({sender.process->machine().index(), sender.peer_machine->index()});
  if (cut == cuts_.end()) {
    events_.ScheduleAt(arrival_time, std::move(on_arrival));
  } else if (cut->second.mode == LinkCutMode::kHold) {
    cut->second.held_arrivals.push_back(std::move(on_arrival));
  }
}

void SimulatedNetwork::ReceiveFrame(const SocketPointer& socket, const Slice& frame,
                                    bool starts_packet) {
  if (socket->closed) return SendReset(socket);
  socket->unread_bytes += frame.size();
  SimulatedCpu& cpu = socket->process->machine().cpu();
  if (cpu.costs().per_acknowledgment > Duration{} ||
      socket->peer_machine->cpu().costs().per_acknowledgment > Duration{})
    ScheduleAcknowledgment(socket);
  const Duration cost = cpu.ComputeFrameCost(frame.size(), starts_packet) +
                        cpu.costs().per_received_byte * static_cast<std::int64_t>(frame.size());
  cpu.EnqueueWork(cost, [socket, frame, arrival_time = socket->process->Now()] {
    socket->process->Dispatch([socket, frame, arrival_time] {
      socket->process->RecordArrival(arrival_time, std::exchange(socket->has_lost_packet, false));
      socket->unread_bytes -= frame.size();
      if (!socket->closed && socket->on_frame) socket->on_frame(frame);
    });
  });
}

void SimulatedNetwork::ScheduleAcknowledgment(const SocketPointer& socket) {
  constexpr Duration kDelay = std::chrono::milliseconds(40);
  if (std::exchange(socket->is_acknowledgment_scheduled, true)) return;
  events_.ScheduleAt(events_.Now() + kDelay, [socket, arrival_time = events_.Now()] {
    socket->is_acknowledgment_scheduled = false;
    if (socket->closed || socket->last_send_time >= arrival_time) return;
    SimulatedMachine& machine = socket->process->machine();
    machine.network_interface().CountPacket(socket->peer_machine->network_interface());
    for (SimulatedCpu* cpu : {&machine.cpu(), &socket->peer_machine->cpu()})
      cpu->EnqueueWork(cpu->costs().per_acknowledgment, [] {});
  });
}

void SimulatedNetwork::SendReset(const SocketPointer& socket) {
  const SocketPointer peer = socket->weak_peer.lock();
  if (!peer || peer->closed || !socket->process->machine().IsPoweredOn()) return;
  Transmit(*socket, DrawArrivalTime(*socket, events_.Now(), 0),
           [this, peer] { ReportClose(peer, MakeResetStatus()); });
}

void SimulatedNetwork::CloseSocket(const SocketPointer& socket) {
  if (std::exchange(socket->closed, true)) return;
  SendReset(socket);
  socket->peer = nullptr;
  open_sockets_.erase(socket->id);
}

void SimulatedNetwork::ReportClose(const SocketPointer& socket, Status status) {
  if (socket->closed) return;
  socket->process->Post([this, socket, status = std::move(status)] {
    if (socket->closed) return;
    CloseSocket(socket);
    if (socket->on_close) socket->on_close(status);
  });
}

void SimulatedNetwork::CloseSockets(const SimulatedProcess& process) {
  StopListening(process);
  for (auto entry = open_sockets_.begin(); entry != open_sockets_.end();) {
    const SocketPointer socket = (entry++)->second;
    if (socket->process == &process) CloseSocket(socket);
  }
}

}  // namespace rpstore
