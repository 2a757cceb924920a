// Validates arbitrary bytes as a client's block list. Replicas store an accepted list unchanged, so
// every way in which they and later readers decode it must give the validated records.

#include <algorithm>

#include "base/error.h"
#include "format/block_builder.h"
#include "format/block_list.h"
#include "support/kernel_comparison.h"

namespace rpstore {
namespace {

void CheckPartialDecoding(const ListedBlock& listed, std::span<const Entry> entries) {
  DecodedEntries keys;
  RP_CHECK(
      std::ranges::equal(DecodeVerifiedBlock(listed.header, {.skips_values = true}, keys).value(),
                         entries, {}, &Entry::key, &Entry::key));
  const KeyRange range{std::string(entries[entries.size() / 3].key),
                       std::string(entries.back().key)};
  DecodedEntries part;
  RP_CHECK(std::ranges::equal(DecodeVerifiedBlock(listed.header, {.range = &range}, part).value(),
                              ClipEntries(entries, range)));
  RP_CHECK(DoKernelsAgree(listed.header, {}));
}

void CheckAcceptedList(const ListedBlocks& blocks) {
  DecodedEntries decoded;
  for (const ListedBlock& listed : blocks)
    RP_CHECK(DecodeVerifiedBlock(listed.header, {}, decoded).has_value());
  std::span<const Entry> entries = decoded.entries;
  RP_CHECK(entries.size() == CountListRecords(blocks));
  RP_CHECK(CountRawBytes(entries) == CountListRawBytes(blocks));
  RP_CHECK(std::ranges::adjacent_find(entries, std::greater_equal(), &Entry::key) == entries.end());
  const KeyRange bounds = GetListBounds(blocks);
  for (const Entry& entry : entries) {
    RP_CHECK(!entry.tombstone && bounds.Contains(entry.key));
    RP_CHECK(ValidateKey(entry.key).ok() && ValidateValue(entry.value).ok());
  }
  for (const ListedBlock& listed : blocks) {
    CheckPartialDecoding(listed, entries.first(listed.header.entry_count));
    entries = entries.subspan(listed.header.entry_count);
  }
}

}  // namespace
}  // namespace rpstore

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const auto blocks = rpstore::ParseBlockList({reinterpret_cast<const char*>(data), size});
  if (!blocks || rpstore::CountListRawBytes(*blocks) > rpstore::kMaxBlockListRawBytes) return 0;
  if (rpstore::ValidateBlockList(*blocks).ok()) rpstore::CheckAcceptedList(*blocks);
  return 0;
}
