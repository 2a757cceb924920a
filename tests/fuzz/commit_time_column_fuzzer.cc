// Decodes arbitrary bytes as the commit time column of a block, whose entry count is the first byte
// plus 1. Whatever is accepted must obey its bound, and survive another encoding.

#include "base/error.h"
#include "format/commit_time_column.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (size == 0) return 0;
  std::vector<std::string> keys;
  for (int number = 0; number <= data[0]; ++number) keys.push_back(fmt::format("{:03}", number));
  std::vector<rpstore::Entry> entries;
  entries.reserve(keys.size());
  for (const std::string& key : keys) entries.push_back({key});
  const rpstore::Slice block = rpstore::EncodeBlock(entries, rpstore::BlockCodec::kNone);
  const rpstore::Slice column(std::string(data + 1, data + size));
  const auto max_time = rpstore::VerifyCommitTimes(block, column);
  RP_CHECK(rpstore::DecodeCommitTimes(block, column, entries).ok() == max_time.has_value());
  if (!max_time) return 0;
  for (const rpstore::Entry& entry : entries) RP_CHECK(entry.commit_time <= *max_time);
  const rpstore::Slice encoded = rpstore::EncodeCommitTimes(block, entries);
  RP_CHECK(rpstore::DecodeBlockWithTimes(block, encoded).value().entries == entries);
  return 0;
}
