#include "runtime/tcp/send_queue.h"

#include <algorithm>
#include <utility>

namespace rpstore {
namespace {

constexpr std::size_t kMinReferencedBytes = 1024;
// Growing the tail beyond this size would copy too much.
constexpr std::size_t kMaxTailBytes = 16384;
// An empty queue holds no memory. A new buffer is in the cache, unlike that of an idle connection.
constexpr std::size_t kInitialTailBytes = 447;

}  // namespace

void SendQueue::AppendCopy(std::string_view bytes) {
  if (tail_.size() + bytes.size() > kMaxTailBytes) SealTail();
  if (tail_.empty()) tail_.reserve(std::max(kInitialTailBytes, bytes.size()));
  tail_.append(bytes);
  size_bytes_ += bytes.size();
}

void SendQueue::AppendSlice(const Slice& slice) {
  if (slice.size() < kMinReferencedBytes) return AppendCopy(slice.view());
  SealTail();
  slices_.push_back(slice);
  size_bytes_ += slice.size();
}

void SendQueue::SealTail() {
  if (!tail_.empty()) slices_.emplace_back(std::exchange(tail_, {}));
}

std::span<iovec> SendQueue::Peek(std::span<iovec> vectors) const {
  std::size_t count = 0;
  const char* previous_end = nullptr;
  for (std::size_t index = first_slice_; index <= slices_.size(); ++index) {
    const std::string_view bytes =
        index < slices_.size() ? slices_[index].view() : std::string_view(tail_);
    if (bytes.empty()) continue;
    if (bytes.data() == previous_end) {
      vectors[count - 1].iov_len += bytes.size();
    } else if (count < vectors.size()) {
      vectors[count++] = {const_cast<char*>(bytes.data()), bytes.size()};
    } else {
      break;
    }
    previous_end = bytes.data() + bytes.size();
  }
  return vectors.first(count);
}

void SendQueue::Consume(std::size_t byte_count) {
  size_bytes_ -= byte_count;
  if (empty()) {
    first_slice_ = 0;
    slices_ = std::vector<Slice>();
    std::string().swap(tail_);
    return;
  }
  while (byte_count > 0) {
    if (first_slice_ == slices_.size()) SealTail();
    Slice& slice = slices_[first_slice_];
    const std::size_t count = std::min(byte_count, slice.size());
    byte_count -= count;
    slice = count < slice.size() ? slice.GetSubslice(count) : Slice();
    if (slice.empty()) ++first_slice_;
  }
  if (2 * first_slice_ > slices_.size()) {
    slices_.erase(slices_.begin(), slices_.begin() + std::exchange(first_slice_, 0));
  }
}

}  // namespace rpstore
