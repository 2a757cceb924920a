#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "rpstore/status.h"

namespace rpstore {

// One background server of a local cluster. Its files are `path` (the data directory), `path`.pid
// and `path`.log.
class LocalNode {
 public:
  explicit LocalNode(std::string path) : path_(std::move(path)) {}

  // Starts `rpstore server` with `arguments` in a new session, unless the node is running.
  Status Start(std::vector<std::string> arguments);
  // Returns ok once the node listens, kUnavailable until then, and kIoError with the last line of
  // the log if the process that Start created has exited.
  Status CheckListening();
  bool WasStartedHere() const { return child_.has_value(); }
  // Returns whether the node was running. Zero sends no signal.
  bool SendSignal(int signal_number) const;

 private:
  // Returns `process` if it is a server of this data directory, since process ids are reused.
  std::optional<pid_t> ConfirmProcess(pid_t process) const;
  std::optional<pid_t> ReadPidFile() const;

  std::string path_;
  std::optional<pid_t> child_;
};

}  // namespace rpstore
