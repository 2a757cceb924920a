#pragma once

#include <sys/uio.h>

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/slice.h"

namespace rpstore {

// The bytes that a connection has yet to send. Small pieces are copied into one buffer, and large
// ones are referenced.
class SendQueue {
 public:
  void AppendCopy(std::string_view bytes);
  void AppendSlice(const Slice& slice);
  // Points `vectors` at the first queued bytes, and returns those that it filled. They are valid
  // until the queue is modified. Slices that are adjacent in memory, as the blocks of one read are,
  // share a vector, so that they fill whole TLS records.
  std::span<iovec> Peek(std::span<iovec> vectors) const;
  void Consume(std::size_t byte_count);

  std::size_t size() const { return size_bytes_; }
  bool empty() const { return size_bytes_ == 0; }

 private:
  void SealTail();

  // The queue is slices_[first_slice_:] followed by tail_.
  std::vector<Slice> slices_;
  std::size_t first_slice_ = 0;
  std::string tail_;
  std::size_t size_bytes_ = 0;
};

}  // namespace rpstore
