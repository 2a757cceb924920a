#pragma once

#include <memory>
#include <optional>

#include "client/scan/reply_size_estimator.h"
#include "runtime/runtime.h"

namespace rpstore::client {

// Limits the bytes that a client's streams have requested to what its link carries in a quarter of
// their timeout. The replies share the link, so with more, the next one that a stream needs would
// not arrive in time.
class TransferWindow {
 public:
  static constexpr std::size_t kMinBytes = ReplySizeEstimator::kMinBytes;
  static constexpr std::size_t kInitialBytes = 4 * kMinBytes;

  struct Releaser {
    std::size_t size_bytes;
    std::uint64_t earlier_received_bytes;
    void operator()(TransferWindow* window) const { window->requested_bytes_ -= size_bytes; }
  };
  // Destroy it before the window.
  using Reservation = std::unique_ptr<TransferWindow, Releaser>;

  std::size_t GetAvailableBytes() const;
  std::size_t min_reply_bytes() const { return reply_sizes_.min_reply_bytes(); }
  [[nodiscard]] Reservation Reserve(std::size_t max_bytes);
  // The request for a stream's next records never waits for the window. Hold the result while that
  // request is pending.
  [[nodiscard]] std::shared_ptr<char> CountStream(bool is_retry) const {
    return is_retry ? retry_token_ : stream_token_;
  }
  // Returns the size of such a request if the link cannot carry kMinBytes for each stream.
  std::optional<std::size_t> FindReducedShareBytes() const;
  // `node_time` is the part of `latency` that the node reports. `timeout` is that of the stream.
  void RecordReply(const Reservation& reservation, std::size_t size_bytes, Duration latency,
                   Duration node_time, Duration timeout);
  // Call it when a stream times out. Its late replies are never recorded, so nothing else would
  // show that the link has become slower.
  void ResetCapacity() { capacity_bytes_ = kMinBytes; }

 private:
  std::size_t capacity_bytes_ = kInitialBytes;
  std::size_t requested_bytes_ = 0;
  std::uint64_t received_bytes_ = 0;
  ReplySizeEstimator reply_sizes_{2 * kInitialBytes};
  const std::shared_ptr<char> stream_token_ = std::make_shared<char>();
  const std::shared_ptr<char> retry_token_ = std::make_shared<char>();
  // Retries do not count while replies are prompt, since their ranges may be unreachable.
  bool are_replies_prompt_ = false;
  // The nodes delayed the latest late reply. Smaller requests would add to their load.
  bool are_nodes_slow_ = false;
};

}  // namespace rpstore::client
