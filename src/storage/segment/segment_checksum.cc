#include "storage/segment/segment_checksum.h"

#include <algorithm>

#include "base/error.h"

namespace rpstore::storage {
namespace {

constexpr std::uint64_t kReadBytes = std::uint64_t{1} << 20;

}  // namespace

std::string SegmentChecksum::GetTrailer() const {
  const std::uint64_t checksum = XXH3_64bits_digest(state_.get());
  return {reinterpret_cast<const char*>(&checksum), kSegmentTrailerBytes};
}

Status VerifySegmentFile(FileSystem& file_system, const std::string& path) {
  const auto file = file_system.OpenFile(path, OpenMode::kExisting);
  const auto size = file.and_then([](const auto& opened) { return opened->GetSize(); });
  if (!size) return size.error();
  const std::uint64_t body_bytes = std::max(*size, kSegmentTrailerBytes) - kSegmentTrailerBytes;
  SegmentChecksum checksum;
  for (std::uint64_t offset = 0; offset < body_bytes; offset += kReadBytes) {
    const auto bytes = (*file)->Read(offset, std::min(kReadBytes, body_bytes - offset));
    if (!bytes) return bytes.error();
    checksum.AddBytes(bytes->view());
  }
  const auto trailer = (*file)->Read(body_bytes, kSegmentTrailerBytes);
  if (!trailer) return trailer.error();
  if (trailer->view() == checksum.GetTrailer()) return {};
  return MakeStatus(StatusCode::kCorruption, "checksum mismatch in {}", path);
}

}  // namespace rpstore::storage
