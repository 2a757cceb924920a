#pragma once

#include <array>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "base/slice.h"
#include "rpstore/status.h"

namespace rpstore {

// Splits a byte stream into frames, each prefixed by its length as a little-endian uint32. Holds a
// buffer only while a frame is incomplete.
class FrameReader {
 public:
  // Returns where the next bytes should be read to: the rest of a large frame, or else `scratch`.
  std::span<char> SelectBuffer(std::span<char> scratch) const;
  // Appends the frames that `bytes` completes to `frames`. `bytes` must start at the selected
  // buffer. Fails if a frame exceeds kMaxFrameBytes.
  Status Consume(std::string_view bytes, std::vector<Slice>& frames);

  // Returns the memory that the incomplete frame or length prefix may occupy, or 0 if there is
  // none.
  std::size_t GetBufferBytes() const;

 private:
  std::string_view ConsumeWholeFrames(std::string_view bytes, std::vector<Slice>& frames) const;

  std::array<char, 4> prefix_{};
  std::size_t prefix_filled_ = 0;
  std::shared_ptr<char[]> frame_;
  std::size_t frame_bytes_ = 0;
  std::size_t frame_filled_ = 0;
};

}  // namespace rpstore
