#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/checksum.h"
#include "runtime/file_system.h"

namespace rpstore::storage {

// A segment file ends with the checksum of all its other bytes.
inline constexpr std::size_t kSegmentTrailerBytes = sizeof(std::uint64_t);

class SegmentChecksum {
 public:
  SegmentChecksum() { XXH3_64bits_reset(state_.get()); }

  void AddBytes(std::string_view bytes) {
    XXH3_64bits_update(state_.get(), bytes.data(), bytes.size());
  }
  std::string GetTrailer() const;

 private:
  std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state_{XXH3_createState(),
                                                                  &XXH3_freeState};
};

// Verifies a segment file from its start to its end, in steps. It blocks.
class SegmentVerifier {
 public:
  using ReadFunction = absl::FunctionRef<Result<Slice>(std::uint64_t offset, std::size_t length)>;

  SegmentVerifier(std::string path, std::uint64_t size_bytes);

  // Reads up to `end_offset`. The step that reaches the file's size returns kCorruption if the
  // trailer differs.
  Status VerifyUpTo(std::uint64_t end_offset, ReadFunction read);

 private:
  const std::string path_;
  const std::uint64_t size_bytes_;
  std::uint64_t offset_ = 0;
  SegmentChecksum checksum_;
};

// Verifies a copy of a segment file without its manifest, as it is on the disk. Returns kCorruption
// if it is damaged. It blocks.
Status VerifySegmentFile(FileSystem& file_system, const std::string& path);
Status VerifySegmentFile(File& file, const std::string& path, std::uint64_t size_bytes);

}  // namespace rpstore::storage
