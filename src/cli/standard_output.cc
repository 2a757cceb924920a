#include "cli/standard_output.h"

#include <fcntl.h>
#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <limits>
#include <optional>
#include <thread>

#include "base/error.h"

namespace rpstore {
namespace {

// No event signals that a pipe or a socket has become empty.
constexpr int kDrainPollIntervalMs = 5;

Status MakeOutputError(std::string_view operation) {
  return MakeStatus(StatusCode::kIoError, "cannot {} standard output: {}", operation,
                    std::strerror(errno));
}

struct stat GetOutputAttributes() {
  struct stat attributes {};
  fstat(STDOUT_FILENO, &attributes);
  return attributes;
}

// A record lock belongs to a process, so unlike `flock` it also excludes those that have inherited
// the same descriptor. An output that supports no locks is written without one. So is one that
// another program has locked, since that may be waiting for this one.
class OutputLock {
 public:
  OutputLock() {
    for (auto lock = MakeLock(F_WRLCK); fcntl(STDOUT_FILENO, F_SETLK, &lock) != 0;
         lock = MakeLock(F_WRLCK)) {
      if ((errno != EAGAIN && errno != EACCES) || fcntl(STDOUT_FILENO, F_GETLK, &lock) != 0 ||
          lock.l_start != kOffset) {
        return;
      }
      std::this_thread::sleep_for(kRetryDelay);
    }
  }
  OutputLock(const OutputLock&) = delete;
  OutputLock& operator=(const OutputLock&) = delete;
  ~OutputLock() {
    auto lock = MakeLock(F_UNLCK);
    fcntl(STDOUT_FILENO, F_SETLK, &lock);
  }

 private:
  static constexpr off_t kOffset = std::numeric_limits<off_t>::max();
  static constexpr std::chrono::microseconds kRetryDelay{200};

  static struct flock MakeLock(decltype(flock::l_type) type) {
    return {.l_type = type, .l_whence = SEEK_SET, .l_start = kOffset, .l_len = 1};
  }
};

// Without requested events, poll reports only errors and a closed reader.
int PollOutput(decltype(pollfd::events) events, int timeout_ms) {
  pollfd output{.fd = STDOUT_FILENO, .events = events};
  return poll(&output, 1, timeout_ms) > 0 ? output.revents : 0;
}

Status WriteAllBytes(std::string_view bytes) {
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) return MakeOutputError("write to");
  while (!bytes.empty()) {
    if (const ssize_t count = write(STDOUT_FILENO, bytes.data(), bytes.size()); count >= 0) {
      bytes.remove_prefix(count);
    } else if (errno == EAGAIN) {
      PollOutput(POLLOUT, -1);
    } else if (errno != EINTR) {
      return MakeOutputError("write to");
    }
  }
  return Status::Ok();
}

int GetSocketOption(int name) {
  int value = 0;
  socklen_t size_bytes = sizeof(value);
  return getsockopt(STDOUT_FILENO, SOL_SOCKET, name, &value, &size_bytes) == 0 ? value : -1;
}

Status WaitUntilRead(bool is_socket) {
  for (bool is_closed = false;; is_closed = PollOutput(0, kDrainPollIntervalMs) != 0) {
    int unread_bytes = 0;
    if (ioctl(STDOUT_FILENO, is_socket ? SIOCOUTQ : FIONREAD, &unread_bytes) != 0) {
      return MakeOutputError("count the unread bytes of");
    }
    // Closing a socket with unread bytes sets its peer's error, and then discards them.
    if ((is_closed && unread_bytes > 0) || (is_socket && GetSocketOption(SO_ERROR) != 0)) {
      return {StatusCode::kIoError, "the reader of standard output has exited with lines unread"};
    }
    if (unread_bytes == 0) return Status::Ok();
  }
}

}  // namespace

StandardOutput& StandardOutput::GetInstance() {
  static StandardOutput output;
  return output;
}

StandardOutput::StandardOutput() : file_type_(GetOutputAttributes().st_mode & S_IFMT) {}

Status StandardOutput::Write(std::string_view bytes) {
  // One `write` to a file is atomic, but the kernel interleaves large ones to a pipe or a socket.
  std::optional<OutputLock> lock;
  if (!bytes.empty() && (file_type_ == S_IFIFO || file_type_ == S_IFSOCK)) lock.emplace();
  return WriteAllBytes(bytes);
}

Status StandardOutput::AppendLines(std::string_view lines) {
  if (file_type_ != S_IFREG) return Write(lines);
  const OutputLock lock;
  if (MayHaveIncompleteLastLine()) RP_RETURN_IF_ERROR(WriteAllBytes("\n"));
  RP_RETURN_IF_ERROR(WriteAllBytes(lines));
  appended_size_bytes_ = GetOutputAttributes().st_size;
  return Status::Ok();
}

Status StandardOutput::CheckClose() {
  RP_RETURN_IF_ERROR(Write(""));
  const int descriptor = dup(STDOUT_FILENO);
  return descriptor >= 0 && close(descriptor) == 0 ? Status::Ok() : MakeOutputError("write to");
}

Status StandardOutput::CheckDeliveryIsObservable() const {
  if (file_type_ != S_IFSOCK ||
      (GetSocketOption(SO_DOMAIN) == AF_UNIX && GetSocketOption(SO_TYPE) == SOCK_STREAM)) {
    return Status::Ok();
  }
  return {StatusCode::kInvalidArgument,
          "standard output is a network or datagram socket, which does not show whether its lines "
          "were read; write to a file, a pipe or a Unix stream socket"};
}

Status StandardOutput::WaitUntilDelivered() const {
  if (file_type_ == S_IFIFO || file_type_ == S_IFSOCK) return WaitUntilRead(file_type_ == S_IFSOCK);
  if (file_type_ == S_IFCHR || fdatasync(STDOUT_FILENO) == 0) return Status::Ok();
  return MakeOutputError("sync");
}

// If this process may not read the file, it risks an empty line instead of a joined one.
bool StandardOutput::MayHaveIncompleteLastLine() {
  const off_t size_bytes = GetOutputAttributes().st_size;
  if (size_bytes == 0) return false;
  if (!file_reader_.is_open()) file_reader_.open("/proc/self/fd/1", std::ios::binary);
  file_reader_.clear();
  char last_byte = 0;
  if (file_reader_.seekg(-1, std::ios::end).get(last_byte)) return last_byte != '\n';
  return size_bytes != appended_size_bytes_;
}

}  // namespace rpstore
