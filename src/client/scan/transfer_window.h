#pragma once

#include <memory>

#include "runtime/runtime.h"

namespace rpstore::client {

// Limits the bytes that a client's streams have requested to what its link carries in a quarter of
// their timeout. The replies share the link, so with more, the next one that a stream needs would
// not arrive in time.
class TransferWindow {
 public:
  static constexpr std::size_t kMinBytes = std::size_t{64} << 10;
  static constexpr std::size_t kInitialBytes = 4 * kMinBytes;

  struct Releaser {
    std::size_t size_bytes;
    std::uint64_t earlier_received_bytes;
    void operator()(TransferWindow* window) const { window->requested_bytes_ -= size_bytes; }
  };
  // Destroy it before the window.
  using Reservation = std::unique_ptr<TransferWindow, Releaser>;

  std::size_t GetAvailableBytes() const;
  // Returns how large a reply to a request for kMinBytes may be, since it has a whole record.
  std::size_t min_reply_bytes() const { return min_reply_bytes_; }
  [[nodiscard]] Reservation Reserve(std::size_t max_bytes);
  // `timeout` is that of the stream.
  void RecordReply(const Reservation& reservation, std::size_t size_bytes, Duration latency,
                   Duration timeout);
  // Call it when a stream times out. Its late replies are never recorded, so nothing else would
  // show that the link has become slower.
  void ResetCapacity() { capacity_bytes_ = kMinBytes; }

 private:
  std::size_t capacity_bytes_ = kInitialBytes;
  std::size_t requested_bytes_ = 0;
  std::uint64_t received_bytes_ = 0;
  std::size_t min_reply_bytes_ = 2 * kInitialBytes;
};

}  // namespace rpstore::client
