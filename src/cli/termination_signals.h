#pragma once

#include <boost/asio/signal_set.hpp>
#include <boost/asio/thread_pool.hpp>

#include <atomic>
#include <chrono>

namespace rpstore {

// While it exists, SIGINT, SIGTERM and SIGHUP ask an import to finish the rows that it has read. A
// second signal ends the process at once, and says so. A signal that is ignored stays ignored.
class TerminationSignals {
 public:
  // Throws std::system_error if the process has no descriptor left.
  TerminationSignals();
  ~TerminationSignals();

  // Readable from the first signal on.
  int descriptor() const { return descriptor_; }
  bool has_signal() const { return signal_number_ != 0; }
  // Ends the process by the first signal, so that a calling shell stops too. Requires has_signal().
  [[noreturn]] void RaiseSignal() const;

 private:
  void AwaitSignal();
  void HandleSignal(int signal_number);

  const int descriptor_;
  std::atomic<int> signal_number_ = 0;
  std::chrono::steady_clock::time_point first_signal_time_;
  boost::asio::thread_pool thread_{1};
  boost::asio::signal_set signals_{thread_};
};

}  // namespace rpstore
