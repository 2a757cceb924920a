#include "runtime/tcp/socket_poller.h"

#include <absl/algorithm/container.h>
#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/resource.h>
#include <sys/timerfd.h>
#include <unistd.h>
#include <boost/asio/post.hpp>

#include <algorithm>
#include <cerrno>
#include <span>
#include <system_error>

#include "base/error.h"
#include "base/prefetch.h"

namespace rpstore {
namespace {

constexpr std::size_t kEventsPerCall = 512;
// The part of a socket that HandleReadable reads before it can prefetch the rest.
constexpr std::size_t kPrefetchedSocketBytes = 4 * kCacheLineBytes;

// The state that this many messages use fits the processor's second-level cache.
constexpr std::size_t kReadsPerBatch = 16;

// What the sockets of a class may read in one loop iteration. It is also their minimum share.
struct ReadBudget {
  std::size_t read_count = 0;
  std::size_t byte_count = 0;
};
constexpr ReadBudget kRequestBudget = {32, std::size_t{64} << 10};
constexpr std::array<ReadBudget, 4> kReadBudgets = {  // By TrafficClass.
    {{SIZE_MAX, SIZE_MAX}, kRequestBudget, kRequestBudget, {1, SIZE_MAX}}};

// Waking a sleeping loop costs it and the sender more than a small message does. A loop with this
// many sockets and reads therefore polls at most once per interval, and sleeps in between. A loop
// with few sockets never does, since each of its peers may be waiting for every answer.
constexpr std::size_t kMinBusySockets = 256;
constexpr Duration kRateWindow = std::chrono::milliseconds(20);
constexpr Duration kMaxBusyReadInterval = std::chrono::microseconds(150);
// After reading this much, the loop is in a bulk transfer, which a sleep would stall.
constexpr std::size_t kMinBulkBytes = std::size_t{64} << 10;

// Events usually postpone the progress timer, so that it does not wake an idle node.
constexpr Duration kProgressTimeout = StallDetector::kMinStall - std::chrono::milliseconds(60);
constexpr Duration kMinProgressRestartInterval = std::chrono::milliseconds(20);

int CreateEpollSet() {
  const int descriptor = epoll_create1(EPOLL_CLOEXEC);
  if (descriptor >= 0) return descriptor;
  throw boost::system::system_error(errno, boost::system::system_category(), "epoll_create1");
}

// Linux doubles a process's descriptor table on demand. In a process with several threads, each
// doubling waits for an RCU grace period, tens of milliseconds, and so does every thread that opens
// a socket meanwhile. The table never shrinks, and takes 8 bytes per entry.
void ReserveDescriptorTable(int open_descriptor) {
  constexpr rlim_t kMaxReservedEntries = 32768;
  rlimit limit{};
  RP_CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
  const auto last_entry = static_cast<int>(std::min(limit.rlim_cur, kMaxReservedEntries) - 1);
  const int duplicate = fcntl(open_descriptor, F_DUPFD_CLOEXEC, last_entry);
  if (duplicate >= 0) close(duplicate);
}

}  // namespace

SocketPoller::SocketPoller(Reactor& reactor) : reactor_(reactor), epoll_(reactor.get_executor()) {
  epoll_.assign(CreateEpollSet());
  ReserveDescriptorTable(epoll_.native_handle());
  WaitForEvents();
}

SocketPoller::~SocketPoller() {
  if (progress_timer_ >= 0) close(progress_timer_);
}

Status SocketPoller::StartStallDetection() {
  if (progress_timer_ >= 0) return Status::Ok();
  progress_timer_ = timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC);
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.ptr = nullptr}};
  if (progress_timer_ < 0 ||
      epoll_ctl(epoll_.native_handle(), EPOLL_CTL_ADD, progress_timer_, &event) != 0) {
    return MakeStatus(StatusCode::kUnavailable, "cannot create a timer: {}",
                      std::generic_category().message(errno));
  }
  progress_restart_time_ = TimePoint::min();
  ScheduleDispatch();
  return Status::Ok();
}

bool SocketPoller::AddSocket(int descriptor, Socket& socket) {
  // TCP reports EPOLLOUT once at the start, and then only after a write has failed.
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, .data = {.ptr = &socket}};
  socket.is_added_ = epoll_ctl(epoll_.native_handle(), EPOLL_CTL_ADD, descriptor, &event) == 0;
  if (socket.is_added_) ++socket_count_;
  return socket.is_added_;
}

void SocketPoller::RemoveSocket(int descriptor, Socket& socket) {
  if (!std::exchange(socket.is_added_, false)) return;
  epoll_ctl(epoll_.native_handle(), EPOLL_CTL_DEL, descriptor, nullptr);
  socket.unlink();
  --socket_count_;
}

void SocketPoller::RequestRead(Socket& socket) {
  EnqueueSocket(socket, socket.drained_time_);
  ScheduleDispatch();
}

void SocketPoller::RestartProgressTimer(TimePoint now) {
  progress_restart_time_ = now + kMinProgressRestartInterval;
  const itimerspec timeout{.it_value = {.tv_nsec = kProgressTimeout.count()}};
  RP_CHECK(timerfd_settime(progress_timer_, 0, &timeout, nullptr) == 0);
}

void SocketPoller::WaitForEvents() {
  epoll_.async_wait(boost::asio::posix::descriptor_base::wait_read,
                    [this](boost::system::error_code error) {
                      if (error == boost::asio::error::operation_aborted) return;
                      if (!dispatch_scheduled_) DispatchEvents();
                      WaitForEvents();
                    });
}

void SocketPoller::ScheduleDispatch() {
  if (std::exchange(dispatch_scheduled_, true)) return;
  boost::asio::post(reactor_.get_executor(), [this] {
    dispatch_scheduled_ = false;
    DispatchEvents();
  });
}

void SocketPoller::DispatchEvents() {
  const TimePoint now = std::chrono::steady_clock::now();
  stalls_.RecordProgress(now);
  if (now >= progress_restart_time_) RestartProgressTimer(now);
  CollectEvents();
  dispatch_time_ = now;
  dispatch_bytes_ = 0;
  std::size_t read_count = 0;
  for (const auto traffic_class :
       {TrafficClass::kControl, TrafficClass::kRead, TrafficClass::kWrite, TrafficClass::kBulk}) {
    read_count += ReadSockets(traffic_class);
  }
  if (HasUnreadSockets()) ScheduleDispatch();
  CoalesceWakeUps(read_count);
}

bool SocketPoller::HasUnreadSockets() const {
  return !absl::c_all_of(readable_sockets_, std::mem_fn(&SocketQueue::empty));
}

void SocketPoller::CollectEvents() {
  std::array<epoll_event, kEventsPerCall> events;
  std::size_t event_count = events.size();
  for (std::size_t total = 0; event_count == events.size() && total <= socket_count_;
       total += event_count) {
    event_count = std::max(0, epoll_wait(epoll_.native_handle(), events.data(), events.size(), 0));
    for (const epoll_event& event : std::span(events).first(event_count)) {
      PrefetchBytes(event.data.ptr, kPrefetchedSocketBytes);
    }
    for (const epoll_event& event : std::span(events).first(event_count)) {
      if (event.data.ptr == nullptr) continue;  // The progress timer.
      Socket& socket = *static_cast<Socket*>(event.data.ptr);
      socket.has_ended_ |= (event.events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
      if (socket.has_ended_ || (event.events & EPOLLIN) != 0) EnqueueSocket(socket, dispatch_time_);
      if ((event.events & EPOLLOUT) != 0 && std::exchange(socket.awaits_writable_, false)) {
        socket.HandleWritable();
      }
    }
  }
}

void SocketPoller::EnqueueSocket(Socket& socket, TimePoint drained_time) {
  if (!socket.is_added_ || socket.is_linked()) return;
  socket.drained_time_ = drained_time;
  readable_sockets_[static_cast<std::size_t>(socket.traffic_class_)].push_back(socket);
}

std::size_t SocketPoller::ReadSockets(TrafficClass traffic_class) {
  SocketQueue& queue = readable_sockets_[static_cast<std::size_t>(traffic_class)];
  SocketQueue unread;
  unread.swap(queue);  // Each socket is read at most once per iteration.
  std::size_t read_count = 0;
  std::size_t byte_count = 0;
  const ReadBudget budget = kReadBudgets[static_cast<std::size_t>(traffic_class)];
  for (; !unread.empty() && read_count < budget.read_count && byte_count < budget.byte_count;
       ++read_count) {
    Socket* socket = &unread.front();
    if (const auto next = std::next(unread.begin()); next != unread.end())
      PrefetchBytes(&*next, kPrefetchedSocketBytes);
    const ReadResult result = socket->HandleReadable();
    byte_count += result.byte_count;
    const bool was_removed = unread.empty() || &unread.front() != socket;
    if (!was_removed) {
      unread.pop_front();
      if (result.may_have_more || (socket->has_ended_ && result.byte_count > 0))
        EnqueueSocket(*socket, socket->drained_time_);
    }
    if ((read_count + 1) % kReadsPerBatch == 0) reactor_.FinishReadBatch();
  }
  queue.splice(queue.begin(), unread);
  dispatch_bytes_ += byte_count;
  return read_count;
}

void SocketPoller::CoalesceWakeUps(std::size_t read_count) {
  rate_window_reads_ += read_count;
  if (const Duration elapsed = dispatch_time_ - rate_window_start_; elapsed >= kRateWindow) {
    is_busy_ = socket_count_ >= kMinBusySockets &&
               std::cmp_greater_equal(rate_window_reads_, elapsed / kMaxBusyReadInterval);
    rate_window_start_ = dispatch_time_;
    rate_window_reads_ = 0;
  }
  if (is_busy_ && !dispatch_scheduled_ && dispatch_bytes_ < kMinBulkBytes) {
    reactor_.DelayNextIteration(dispatch_time_);
  }
}

}  // namespace rpstore
