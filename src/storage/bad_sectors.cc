#include "storage/bad_sectors.h"

#include <algorithm>

#include "base/error.h"
#include "storage/read_failure.h"

namespace rpstore {

Result<std::string> BadSectorReader::Read(std::uint64_t offset, std::uint64_t length) {
  constexpr std::uint64_t kChunkBytes = std::uint64_t{256} << 10;
  std::string bytes;
  bytes.reserve(length);
  // After a chunk has failed, its sectors are read one by one.
  for (std::uint64_t failed_chunk_end = 0; bytes.size() < length;) {
    const bool reads_sector = bytes.size() < failed_chunk_end;
    const std::uint64_t read_bytes =
        std::min(reads_sector ? kBadSectorBytes : kChunkBytes, length - bytes.size());
    if (const Result<Slice> part = file_.Read(offset + bytes.size(), read_bytes)) {
      bytes.append(part->view());
    } else if (!reads_sector) {
      file_.DisableReadahead();
      failed_chunk_end = bytes.size() + read_bytes;
    } else if (read_bytes <= max_zeroed_bytes_) {
      if (first_error_.ok()) first_error_ = part.error();
      max_zeroed_bytes_ -= read_bytes;
      bytes.append(read_bytes, '\0');
    } else {
      return MakeError(ToUnreadableDataStatus(part.error()));
    }
  }
  return bytes;
}

}  // namespace rpstore
