#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

// The parity section, which lies between a segment file's tables (its body) and its trailer. See
// docs/reference/disk-format.md. Nothing here performs I/O.
namespace rpstore::storage {

// The dimensions of a parity section, which follow from the size of the body alone. No stored field
// describes them, so no damage can hide them.
struct ParityLayout {
  // `body_bytes` must be positive.
  static ParityLayout ForBody(std::uint64_t body_bytes);
  // Returns nullopt if no segment file with a parity section has the size `file_bytes`.
  static std::optional<ParityLayout> ForFile(std::uint64_t file_bytes);

  std::uint64_t GetParityOffset() const;
  std::uint64_t GetPageChecksumsOffset() const { return GetParityOffset() + parity_bytes; }
  std::uint64_t GetSectionBytes() const;
  std::uint64_t GetFileBytes() const;

  std::uint64_t body_bytes = 0;
  std::uint64_t page_bytes = 0;
  std::uint64_t page_count = 0;  // The last page may be short.
  // Also the length of the longest contiguous damage that is always correctable.
  std::uint64_t parity_bytes = 0;
};

// Computes the parity section of a body that is supplied in parts.
class ParityBuilder {
 public:
  // A multiple of every page size.
  static constexpr std::size_t kPartAlignment = 4096;

  explicit ParityBuilder(const ParityLayout& layout);

  // The size of each part but the last must be a multiple of kPartAlignment.
  void AddPart(std::string_view part);
  // Requires the whole body.
  std::string BuildSection() const;

 private:
  const ParityLayout layout_;
  std::uint64_t offset_ = 0;
  std::string stripes_;  // Byte `i` is the XOR of those at the offsets `i` modulo parity_bytes.
  std::string page_checksums_;
};

// Restores the bytes that were written to a segment file from `file`, a damaged copy of the same
// size. Returns false, with `file` unspecified, if the damage exceeds the parity or the file has no
// parity section. True requires that a stored 64-bit checksum confirms the body.
bool CorrectSegmentBytes(std::string& file);

}  // namespace rpstore::storage
