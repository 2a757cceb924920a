#pragma once

#include <csignal>
#include <map>

namespace rpstore {

// While it exists, SIGINT, SIGTERM and SIGHUP ask an import to finish the rows that it has read. A
// second signal ends the process at once, and says so. A signal that is ignored stays ignored.
// SIGPIPE is ignored, since a signal to a pipeline also ends the reader of standard error.
//
// At most one may exist.
class TerminationSignals {
 public:
  // Throws std::system_error if the process has no descriptor left.
  TerminationSignals();
  TerminationSignals(const TerminationSignals&) = delete;
  TerminationSignals& operator=(const TerminationSignals&) = delete;
  ~TerminationSignals();

  // Readable from the first signal on. The handler itself writes to it, so the main thread finds it
  // readable before it sees the end of a pipe whose writer got the same signal.
  static int descriptor();
  static bool has_signal();
  // Ends the process by the first signal, so that a calling shell stops too. Requires has_signal().
  [[noreturn]] static void RaiseSignal();

 private:
  std::map<int, struct sigaction> previous_actions_;
};

}  // namespace rpstore
