#include "transfer/input_stream.h"

#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <cstring>

#include "base/error.h"

namespace rpstore {

bool InputStream::WaitForBytes(Deadline deadline) {
  std::array<pollfd, 2> events = {{{descriptor_, POLLIN}, {interrupt_descriptor_, POLLIN}}};
  while (true) {
    const std::int64_t timeout_ms =
        std::chrono::ceil<std::chrono::milliseconds>(deadline - Deadline::clock::now()).count();
    const int ready_count =
        poll(events.data(), events.size(),
             static_cast<int>(std::clamp<std::int64_t>(timeout_ms, 0, INT_MAX)));
    if (ready_count > 0) break;
    RP_CHECK(ready_count == 0 || errno == EINTR);
    if (ready_count == 0 && timeout_ms <= INT_MAX) return false;
  }
  is_readable_ = events[0].revents != 0;
  is_interrupt_requested_ = events[1].revents != 0;
  return true;
}

Result<std::string_view> InputStream::ReadBytes() {
  is_interrupted_ = is_interrupt_requested_;
  if (!is_readable_) return "";
  const ssize_t size = read(descriptor_, buffer_.data(), buffer_.size());
  if (size < 0) {
    if (errno == EINTR || errno == EAGAIN) return "";
    return MakeError({StatusCode::kInvalidArgument, std::strerror(errno)});
  }
  // A signal may have ended the writer too, inside a line, and may have arrived after the poll.
  if (size == 0) {
    WaitForBytes(Deadline::clock::now());
    is_interrupted_ = is_interrupt_requested_;
  }
  is_exhausted_ = size == 0 && !is_interrupted_;
  return std::string_view(buffer_.data(), size);
}

}  // namespace rpstore
