#include "cli/termination_signals.h"

#include <sys/eventfd.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <system_error>

#include "cli/console.h"

namespace rpstore {
namespace {

// `timeout` sends its signal twice: to the process, and to its group.
constexpr std::chrono::milliseconds kMinRepeatInterval{500};
constexpr int kSignalExitStatusBase = 128;

int CreateEventDescriptor() {
  const int descriptor = eventfd(0, EFD_CLOEXEC);
  if (descriptor < 0) throw std::system_error(errno, std::generic_category(), "eventfd");
  return descriptor;
}

}  // namespace

TerminationSignals::TerminationSignals() : descriptor_(CreateEventDescriptor()) {
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    struct sigaction action {};
    sigaction(signal_number, nullptr, &action);
    if (action.sa_handler != SIG_IGN) signals_.add(signal_number);
  }
  AwaitSignal();
}

TerminationSignals::~TerminationSignals() {
  thread_.stop();
  thread_.join();
  close(descriptor_);
}

void TerminationSignals::RaiseSignal() const {
  std::signal(signal_number_, SIG_DFL);
  kill(getpid(), signal_number_);
  _exit(kSignalExitStatusBase + signal_number_);  // A container's first process survives that.
}

void TerminationSignals::AwaitSignal() {
  signals_.async_wait([this](boost::system::error_code error, int signal_number) {
    if (error) return;
    HandleSignal(signal_number);
    AwaitSignal();
  });
}

void TerminationSignals::HandleSignal(int signal_number) {
  const auto now = std::chrono::steady_clock::now();
  if (!has_signal()) {
    first_signal_time_ = now;
    PrintDiagnostic("Storing the rows that were read. A second signal discards them.");
    signal_number_ = signal_number;
    eventfd_write(descriptor_, 1);
  } else if (now - first_signal_time_ >= kMinRepeatInterval) {
    PrintDiagnostic("Aborted: some of the rows that were read may not be stored.");
    RaiseSignal();
  }
}

}  // namespace rpstore
