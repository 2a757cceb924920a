#include "format/row_layout.h"

#include "format/byte_coding.h"
#include "format/compression.h"

// A payload is three varints with the sizes of three sections, which follow as one compressed
// stream:
//
//   lengths         Three varints per entry: the bytes shared with the previous key, the length of
//                   the rest of the key, and the value's length plus 1 (0 for a tombstone).
//   key suffixes    The rest of each key.
//   values          The values.
namespace rpstore::format {
namespace {

// Three varints of at most 4 bytes each, since no length exceeds kMaxBlockRawBytes.
constexpr std::uint64_t kMaxLengthBytesPerEntry = 12;

// Returns whether previous[0, shared) + suffix exceeds `previous` and `shared` is maximal.
bool IsSuccessor(std::string_view previous, std::size_t shared, std::string_view suffix) {
  return !suffix.empty() &&
         (shared == previous.size() ||
          static_cast<std::uint8_t>(suffix[0]) > static_cast<std::uint8_t>(previous[shared]));
}

struct Sections {
  ByteReader lengths;
  ByteReader key_suffixes;
  ByteReader values;
};

bool ParseEntries(Sections sections, std::size_t entry_count, std::span<char> key_buffer,
                  std::vector<Entry>& entries) {
  std::string_view previous(key_buffer.data(), 0);
  for (std::size_t index = 0; index < entry_count; ++index) {
    const std::uint64_t shared = sections.lengths.ReadVarint();
    const std::string_view suffix = sections.key_suffixes.ReadBytes(sections.lengths.ReadVarint());
    const std::uint64_t value_tag = sections.lengths.ReadVarint();
    if (shared > previous.size() || shared + suffix.size() > key_buffer.size() ||
        (index > 0 && !IsSuccessor(previous, shared, suffix))) {
      return false;
    }
    std::memcpy(key_buffer.data(), previous.data(), shared);
    std::memcpy(key_buffer.data() + shared, suffix.data(), suffix.size());
    previous = {key_buffer.data(), shared + suffix.size()};
    key_buffer = key_buffer.subspan(previous.size());
    const bool tombstone = value_tag == 0;
    entries.push_back(
        {previous, sections.values.ReadBytes(tombstone ? 0 : value_tag - 1), tombstone});
  }
  return key_buffer.empty() && sections.lengths.IsConsumed() &&
         sections.key_suffixes.IsConsumed() && sections.values.IsConsumed();
}

}  // namespace

std::string EncodeRowPayload(std::span<const Entry> entries, BlockCodec codec) {
  std::size_t key_bytes = 0;
  std::size_t value_bytes = 0;
  for (const Entry& entry : entries) {
    key_bytes += entry.key.size();
    value_bytes += entry.value.size();
  }
  std::string body;
  body.reserve(entries.size() * kMaxLengthBytesPerEntry + key_bytes + value_bytes);
  std::string key_suffixes;
  key_suffixes.reserve(key_bytes);
  std::string_view previous;
  for (const Entry& entry : entries) {
    const std::size_t shared = GetCommonPrefixLength(previous, entry.key);
    AppendVarint(body, shared);
    AppendVarint(body, entry.key.size() - shared);
    AppendVarint(body, entry.tombstone ? 0 : entry.value.size() + 1);
    key_suffixes.append(entry.key.substr(shared));
    previous = entry.key;
  }
  std::string payload;
  AppendVarint(payload, body.size());
  AppendVarint(payload, key_suffixes.size());
  AppendVarint(payload, value_bytes);
  body.append(key_suffixes);
  for (const Entry& entry : entries) body.append(entry.value);
  AppendCompressed(codec, body, payload);
  return payload;
}

bool DecodeRowPayload(const BlockHeader& header, DecodedEntries& output) {
  ByteReader reader(header.payload);
  const std::uint64_t length_bytes = reader.ReadVarint();
  const std::uint64_t suffix_bytes = reader.ReadVarint();
  const std::uint64_t value_bytes = reader.ReadVarint();
  if (reader.failed() || length_bytes > header.entry_count * kMaxLengthBytesPerEntry ||
      value_bytes > header.raw_bytes || suffix_bytes > header.raw_bytes - value_bytes) {
    return false;
  }
  const std::size_t body_bytes = length_bytes + suffix_bytes + value_bytes;
  const std::size_t key_bytes = header.raw_bytes - value_bytes;
  char* const buffer = output.AllocateBuffer(body_bytes + key_bytes);
  if (!DecompressBytes(header.codec, reader.remaining(), {buffer, body_bytes})) return false;
  const std::string_view body(buffer, body_bytes);
  return ParseEntries({ByteReader(body.substr(0, length_bytes)),
                       ByteReader(body.substr(length_bytes, suffix_bytes)),
                       ByteReader(body.substr(length_bytes + suffix_bytes))},
                      header.entry_count, {buffer + body_bytes, key_bytes}, output.entries);
}

}  // namespace rpstore::format
