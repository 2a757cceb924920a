#include "cli/resumable_output.h"

#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <fstream>

#include "base/error.h"
#include "cli/console.h"

namespace rpstore {
namespace {

// No event signals that a pipe has become empty.
constexpr int kPipePollIntervalMs = 5;

bool HasOutputFileType(mode_t file_type) {
  struct stat attributes {};
  return fstat(STDOUT_FILENO, &attributes) == 0 && (attributes.st_mode & S_IFMT) == file_type;
}

bool HasUnreadPipeBytes() {
  int size_bytes = 0;
  return ioctl(STDOUT_FILENO, FIONREAD, &size_bytes) == 0 && size_bytes > 0;
}

Status WaitUntilPipeIsEmpty() {
  while (HasUnreadPipeBytes()) {
    // Without requested events, poll reports only that the last reader has closed the pipe.
    pollfd output{.fd = STDOUT_FILENO};
    if (poll(&output, 1, kPipePollIntervalMs) > 0 && HasUnreadPipeBytes()) {
      return {StatusCode::kIoError, "the reader of standard output has exited with lines unread"};
    }
  }
  return Status::Ok();
}

}  // namespace

Status TerminateIncompleteOutputLine() {
  if (!HasOutputFileType(S_IFREG)) return Status::Ok();
  // A shell opens the descriptor itself only for writing.
  std::ifstream file("/proc/self/fd/1", std::ios::binary);
  char last_byte = '\n';
  file.seekg(-1, std::ios::end).get(last_byte);
  return last_byte == '\n' ? Status::Ok() : WriteStandardOutput("\n");
}

Status SyncStandardOutput() {
  if (HasOutputFileType(S_IFIFO)) return WaitUntilPipeIsEmpty();
  if (fdatasync(STDOUT_FILENO) == 0 || errno == EINVAL || errno == EROFS) return Status::Ok();
  return MakeStatus(StatusCode::kIoError, "cannot sync standard output: {}", std::strerror(errno));
}

}  // namespace rpstore
