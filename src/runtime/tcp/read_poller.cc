#include "runtime/tcp/read_poller.h"

#include <sys/epoll.h>

#include <array>

namespace rpstore {
namespace {

constexpr int kMaxEventsPerIteration = 128;

}  // namespace

ReadPoller::ReadPoller(Reactor& reactor)
    : epoll_(reactor.get_executor(), epoll_create1(EPOLL_CLOEXEC)) {
  WaitForEvents();
}

bool ReadPoller::AddSocket(int descriptor, std::shared_ptr<Reader> reader) {
  readers_[descriptor] = std::move(reader);
  epoll_event event{.events = EPOLLIN, .data = {.fd = descriptor}};
  return epoll_ctl(epoll_.native_handle(), EPOLL_CTL_ADD, descriptor, &event) == 0;
}

void ReadPoller::RemoveSocket(int descriptor) {
  if (const auto removed = readers_.extract(descriptor)) {
    epoll_ctl(epoll_.native_handle(), EPOLL_CTL_DEL, descriptor, nullptr);
  }
}

void ReadPoller::WaitForEvents() {
  epoll_.async_wait(boost::asio::posix::descriptor_base::wait_read,
                    [this](boost::system::error_code error) {
                      if (error == boost::asio::error::operation_aborted) return;
                      DispatchEvents();
                      WaitForEvents();
                    });
}

void ReadPoller::DispatchEvents() {
  std::array<epoll_event, kMaxEventsPerIteration> events;
  const int count = epoll_wait(epoll_.native_handle(), events.data(), events.size(), 0);
  for (int index = 0; index < count; ++index) {
    // An earlier reader may have closed this socket, and a reader may close its own.
    const auto found = readers_.find(int{events[index].data.fd});
    if (found != readers_.end()) std::shared_ptr(found->second)->ReadSocket();
  }
}

}  // namespace rpstore
