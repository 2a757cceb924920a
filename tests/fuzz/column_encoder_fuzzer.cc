// Encodes arbitrary "KEY=VALUE" lines column-wise. Decoding must return exactly those entries.

#include <algorithm>
#include <map>

#include "base/error.h"
#include "format/block_builder.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  std::map<std::string_view, rpstore::Entry> versions;
  for (std::string_view text(reinterpret_cast<const char*>(data), size); !text.empty();) {
    const std::string_view line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(text.size(), line.size() + 1));
    const std::string_view key = line.substr(0, line.find('='));
    const bool tombstone = key == line;
    versions[key] = {key, tombstone ? "" : line.substr(key.size() + 1), tombstone};
  }
  std::vector<rpstore::Entry> entries;
  entries.reserve(versions.size());
  for (const auto& [key, entry] : versions) entries.push_back(entry);
  if (!entries.empty()) {
    const rpstore::Slice block = rpstore::EncodeBlock(entries, rpstore::BlockCodec::kColumns);
    RP_CHECK(rpstore::DecodeBlock(block).value().entries == entries);
  }
  return 0;
}
