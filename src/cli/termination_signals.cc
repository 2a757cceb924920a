#include "cli/termination_signals.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <chrono>
#include <string_view>
#include <system_error>
#include <tuple>

namespace rpstore {
namespace {

using Clock = std::chrono::steady_clock;

// `timeout` sends its signal twice: to the process, and to its group.
constexpr std::chrono::milliseconds kMinRepeatInterval{500};
constexpr int kSignalExitStatusBase = 128;

// The handler may run on any thread, and calls only async-signal-safe functions.
std::atomic<int> event_descriptor = -1;
std::atomic<int> first_signal_number = 0;
std::atomic<Clock::time_point> first_signal_time = Clock::time_point::max();
static_assert(decltype(first_signal_time)::is_always_lock_free);

void PrintWithoutBlocking(std::string_view text) {
  pollfd output{STDERR_FILENO, POLLOUT};
  if (poll(&output, 1, 0) == 1) std::ignore = write(STDERR_FILENO, text.data(), text.size());
}

void HandleSignal(int signal_number) {
  const int saved_errno = errno;
  const Clock::time_point now = Clock::now();
  if (int none = 0; first_signal_number.compare_exchange_strong(none, signal_number)) {
    first_signal_time = now;
    eventfd_write(event_descriptor, 1);
    PrintWithoutBlocking("Storing the rows that were read. A second signal discards them.\n");
  } else if (now - kMinRepeatInterval >= first_signal_time.load()) {
    PrintWithoutBlocking("Aborted: some of the rows that were read may not be stored.\n");
    TerminationSignals::RaiseSignal();
  }
  errno = saved_errno;
}

}  // namespace

TerminationSignals::TerminationSignals() {
  event_descriptor = eventfd(0, EFD_CLOEXEC);
  if (event_descriptor < 0) throw std::system_error(errno, std::generic_category(), "eventfd");
  for (const int signal_number : {SIGPIPE, SIGINT, SIGTERM, SIGHUP}) {
    struct sigaction& previous_action = previous_actions_[signal_number];
    sigaction(signal_number, nullptr, &previous_action);
    if (previous_action.sa_handler == SIG_IGN) continue;
    struct sigaction action {};
    action.sa_handler = signal_number == SIGPIPE ? SIG_IGN : HandleSignal;
    action.sa_flags = SA_RESTART | SA_NODEFER;  // The handler may raise its own signal.
    sigaction(signal_number, &action, nullptr);
  }
}

TerminationSignals::~TerminationSignals() {
  for (const auto& [signal_number, action] : previous_actions_)
    sigaction(signal_number, &action, nullptr);
  close(event_descriptor.exchange(-1));
}

int TerminationSignals::descriptor() { return event_descriptor; }

bool TerminationSignals::has_signal() { return first_signal_number != 0; }

void TerminationSignals::RaiseSignal() {
  std::signal(first_signal_number, SIG_DFL);
  raise(first_signal_number);
  _exit(kSignalExitStatusBase + first_signal_number);  // A container's first process survives that.
}

}  // namespace rpstore
