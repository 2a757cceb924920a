#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/intrusive/list.hpp>

#include <array>
#include <cstddef>

#include "rpstore/status.h"
#include "runtime/reactor.h"
#include "runtime/tcp/stall_detector.h"

namespace rpstore {

// Watches the established sockets of one event loop through one edge-triggered epoll set, which
// Asio waits on as a whole. Asio's own readiness wait costs a system call for every message, and
// serves sockets in arrival order, so that a heartbeat waits for thousands of clients.
// See journal/transport.md.
class SocketPoller {
 public:
  struct ReadResult {
    std::size_t byte_count = 0;
    bool may_have_more = false;  // The read filled its buffer.
  };

  // Must be removed before its destruction.
  class Socket : public boost::intrusive::list_base_hook<
                     boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    virtual ~Socket() = default;
    // May remove and destroy any socket.
    virtual ReadResult HandleReadable() = 0;
    // Must not remove a socket.
    virtual void HandleWritable() = 0;

    TrafficClass traffic_class() const { return traffic_class_; }
    void set_traffic_class(TrafficClass traffic_class) { traffic_class_ = traffic_class; }
    bool has_ended() const { return has_ended_; }
    // Returns a time before which no unread byte arrived, unless HandleReadable declined to read.
    TimePoint drained_time() const { return drained_time_; }

   private:
    friend class SocketPoller;

    TrafficClass traffic_class_ = TrafficClass::kControl;
    bool is_added_ = false;
    bool has_ended_ = false;  // No further event will announce the end of the stream.
    bool awaits_writable_ = false;
    TimePoint drained_time_;
  };

  // Throws boost::system::system_error if the kernel refuses the epoll set.
  explicit SocketPoller(Reactor& reactor);
  ~SocketPoller();

  // Returns false, with errno set, if the kernel refuses.
  [[nodiscard]] bool AddSocket(int descriptor, Socket& socket);
  // Call before closing the descriptor. Does nothing if `socket` was not added.
  void RemoveSocket(int descriptor, Socket& socket);
  // Calls HandleReadable even without a new event, for a socket that has left bytes unread.
  void RequestRead(Socket& socket);
  // Calls HandleWritable once. Requires that a write has just failed with EAGAIN.
  static void WaitUntilWritable(Socket& socket) { socket.awaits_writable_ = true; }
  bool HasUnreadSockets() const;
  // Polls soon, even without an event.
  void ScheduleDispatch();

  // From now on, polls often enough for stalls() also without events.
  Status StartStallDetection();
  // Meaningful only after StartStallDetection.
  StallDetector& stalls() { return stalls_; }

 private:
  using SocketQueue = boost::intrusive::list<Socket, boost::intrusive::constant_time_size<false>>;

  void RestartProgressTimer(TimePoint now);
  void WaitForEvents();
  void DispatchEvents();
  void CollectEvents();
  void EnqueueSocket(Socket& socket, TimePoint drained_time);
  // Returns the number of sockets read.
  std::size_t ReadSockets(TrafficClass traffic_class);
  void CoalesceWakeUps(std::size_t read_count);

  Reactor& reactor_;
  boost::asio::posix::basic_stream_descriptor<Reactor::executor_type> epoll_;
  std::array<SocketQueue, 4> readable_sockets_;  // By TrafficClass.
  std::size_t socket_count_ = 0;
  bool dispatch_scheduled_ = false;

  StallDetector stalls_;
  // A timerfd in the epoll set. A timer of Asio would wake the loop also after it was postponed.
  int progress_timer_ = -1;
  TimePoint progress_restart_time_ = TimePoint::max();  // The next event from then on restarts it.
  TimePoint dispatch_time_;
  std::size_t dispatch_bytes_ = 0;
  TimePoint rate_window_start_;
  std::size_t rate_window_reads_ = 0;
  bool is_busy_ = false;
};

}  // namespace rpstore
