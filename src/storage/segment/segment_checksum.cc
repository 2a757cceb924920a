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

SegmentVerifier::SegmentVerifier(std::string path, std::uint64_t size_bytes)
    : path_(std::move(path)), size_bytes_(size_bytes) {}

Status SegmentVerifier::VerifyUpTo(std::uint64_t end_offset, ReadFunction read) {
  const std::uint64_t body_bytes =
      std::max(size_bytes_, kSegmentTrailerBytes) - kSegmentTrailerBytes;
  for (const std::uint64_t limit = std::min(end_offset, body_bytes); offset_ < limit;) {
    const std::uint64_t length = std::min(kReadBytes, limit - offset_);
    const auto bytes = read(offset_, length);
    if (!bytes) return bytes.error();
    checksum_.AddBytes(bytes->view());
    offset_ += length;
  }
  if (end_offset < size_bytes_) return {};
  const auto trailer = read(body_bytes, kSegmentTrailerBytes);
  if (!trailer) return trailer.error();
  if (trailer->view() == checksum_.GetTrailer()) return {};
  return MakeStatus(StatusCode::kCorruption, "checksum mismatch in {}", path_);
}

Status VerifySegmentFile(FileSystem& file_system, const std::string& path) {
  const auto file = file_system.OpenFile(path, OpenMode::kUncached);
  const auto size = file.and_then([](const auto& opened) { return opened->GetSize(); });
  if (!size) return size.error();
  return VerifySegmentFile(**file, path, *size);
}

Status VerifySegmentFile(File& file, const std::string& path, std::uint64_t size_bytes) {
  return SegmentVerifier(path, size_bytes)
      .VerifyUpTo(size_bytes, [&file](std::uint64_t offset, std::size_t length) {
        return file.Read(offset, length);
      });
}

}  // namespace rpstore::storage
