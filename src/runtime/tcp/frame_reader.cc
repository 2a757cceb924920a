#include "runtime/tcp/frame_reader.h"

#include <boost/endian/conversion.hpp>

#include <algorithm>

#include "base/buffer_pool.h"
#include "base/error.h"
#include "runtime/network.h"

namespace rpstore {
namespace {

constexpr std::size_t kPrefixBytes = 4;
// Below this size a copy is cheaper than the extra read for whatever follows the frame.
constexpr std::size_t kMinDirectReadBytes = 8192;
// A buffer takes memory only where it is written, in pages of up to this size.
constexpr std::size_t kMaxPageBytes = std::size_t{2} << 20;

std::size_t DecodeLength(const char* prefix) {
  return boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(prefix));
}

}  // namespace

std::span<char> FrameReader::SelectBuffer(std::span<char> scratch) const {
  if (!frame_ || frame_bytes_ - frame_filled_ < kMinDirectReadBytes) return scratch;
  return {frame_.get() + frame_filled_, frame_bytes_ - frame_filled_};
}

std::size_t FrameReader::GetBufferBytes() const {
  return frame_ ? std::min(frame_bytes_, frame_filled_ + kMaxPageBytes) : prefix_filled_;
}

// The whole frames at the start of `bytes` share one allocation. Returns the other bytes.
std::string_view FrameReader::ConsumeWholeFrames(std::string_view bytes,
                                                 std::vector<Slice>& frames) const {
  std::size_t end = 0;
  while (end + kPrefixBytes <= bytes.size() &&
         end + kPrefixBytes + DecodeLength(&bytes[end]) <= bytes.size()) {
    end += kPrefixBytes + DecodeLength(&bytes[end]);
  }
  if (end == 0) return bytes;
  const auto buffer = std::make_shared_for_overwrite<char[]>(end);
  bytes.copy(buffer.get(), end);
  for (std::size_t offset = 0; offset < end; offset += kPrefixBytes + frames.back().size()) {
    const char* prefix = buffer.get() + offset;
    frames.emplace_back(buffer, std::string_view(prefix + kPrefixBytes, DecodeLength(prefix)));
  }
  return bytes.substr(end);
}

Status FrameReader::Consume(std::string_view bytes, std::vector<Slice>& frames) {
  while (!bytes.empty()) {
    if (prefix_filled_ == 0) bytes = ConsumeWholeFrames(bytes, frames);
    if (!frame_) {
      const std::size_t count = bytes.copy(&prefix_[prefix_filled_], kPrefixBytes - prefix_filled_);
      bytes.remove_prefix(count);
      if ((prefix_filled_ += count) < kPrefixBytes) break;
      frame_bytes_ = DecodeLength(prefix_.data());
      if (frame_bytes_ > kMaxFrameBytes) {
        prefix_filled_ = 0;
        return MakeStatus(StatusCode::kOutcomeUnknown, "frame of {} bytes exceeds the limit of {}",
                          frame_bytes_, kMaxFrameBytes);
      }
      frame_ = AllocatePooledBuffer(frame_bytes_);
    }
    char* destination = frame_.get() + frame_filled_;
    const std::size_t count = bytes.data() == destination
                                  ? bytes.size()
                                  : bytes.copy(destination, frame_bytes_ - frame_filled_);
    bytes.remove_prefix(count);
    if ((frame_filled_ += count) < frame_bytes_) break;
    frames.emplace_back(frame_, std::string_view(frame_.get(), frame_bytes_));
    *this = {};
  }
  return Status::Ok();
}

}  // namespace rpstore
