// Corrects arbitrary bytes as a segment file, and a valid file after the damage that they describe.

#include <algorithm>

#include "base/error.h"
#include "format/byte_coding.h"
#include "support/segment_bytes.h"

namespace rpstore::storage {
namespace {

void CorrectArbitraryBytes(std::string file) {
  if (!CorrectSegmentBytes(file)) return;
  const std::optional<ParityLayout> layout = ParityLayout::ForFile(file.size());
  RP_CHECK(layout && file == EncodeSegmentBytes(file.substr(0, layout->body_bytes)));
}

// The input is an offset, a body size and a mask, which also fills the body.
void CorrectDamagedFile(format::ByteReader reader) {
  const std::uint64_t offset_seed = reader.ReadVarint();
  std::string body(1 + reader.ReadVarint() % (600 << 10), '\0');
  const std::string_view mask = reader.remaining();
  mask.copy(body.data(), body.size());
  const std::string original = EncodeSegmentBytes(body);
  std::string file = original;
  const std::size_t offset = offset_seed % file.size();
  const std::size_t length = std::min(mask.size(), file.size() - offset);
  for (std::size_t index = 0; index < length; ++index) {
    file[offset + index] = static_cast<char>(file[offset + index] ^ mask[index]);
  }
  const bool is_corrected = CorrectSegmentBytes(file);
  RP_CHECK(is_corrected ? file == original
                        : length > ParityLayout::ForBody(body.size()).parity_bytes);
}

}  // namespace
}  // namespace rpstore::storage

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string input(data, data + size);
  rpstore::storage::CorrectArbitraryBytes(input);
  rpstore::storage::CorrectDamagedFile(rpstore::format::ByteReader(input));
  return 0;
}
