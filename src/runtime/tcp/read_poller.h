#pragma once

#include <absl/container/flat_hash_map.h>
#include <boost/asio/posix/stream_descriptor.hpp>

#include <memory>

#include "runtime/reactor.h"

namespace rpstore {

// Reports readable sockets through one level-triggered epoll set, which Asio waits on as a whole.
// Asio's own readiness wait costs an epoll_ctl call for every message on every socket.
class ReadPoller {
 public:
  class Reader {
   public:
    virtual ~Reader() = default;
    virtual void ReadSocket() = 0;
  };

  explicit ReadPoller(Reactor& reactor);

  // Calls `reader` once per loop iteration while the socket is readable, and now and then when it
  // is not. Returns false, with errno set, if the kernel refuses.
  [[nodiscard]] bool AddSocket(int descriptor, std::shared_ptr<Reader> reader);
  // Call before closing the socket. Does nothing for an unknown descriptor.
  void RemoveSocket(int descriptor);

 private:
  void WaitForEvents();
  void DispatchEvents();

  boost::asio::posix::basic_stream_descriptor<Reactor::executor_type> epoll_;
  absl::flat_hash_map<int, std::shared_ptr<Reader>> readers_;
};

}  // namespace rpstore
