#include "client/scan/sibling_merge.h"

#include <absl/algorithm/container.h>

#include <boost/endian/conversion.hpp>
#include <boost/sort/pdqsort/pdqsort.hpp>

#include "base/error.h"
#include "format/byte_coding.h"

// Siblings interleave at random, so a heap mispredicts every second comparison of keys. Sorting
// batches of integers is twice as fast for 16 of them; see journal/scan-coverage.md.
namespace rpstore::client {
namespace {

constexpr std::uint64_t kMaxBatchSize = 1024;  // A power of two.

// Returns the first bytes of `suffix` as a number, with `index` in place of its lowest bits.
std::uint64_t MakeSortKey(std::string_view suffix, std::size_t index, ScanOrder order) {
  std::uint64_t bytes = 0;
  if (suffix.size() >= sizeof(bytes)) {
    std::memcpy(&bytes, suffix.data(), sizeof(bytes));
  } else {
    suffix.copy(reinterpret_cast<char*>(&bytes), suffix.size());
  }
  boost::endian::big_to_native_inplace(bytes);
  return (order.reverse ? ~bytes : bytes) / kMaxBatchSize * kMaxBatchSize + index;
}

// All keys of `batch` start with the same `prefix_bytes` bytes.
void AppendSorted(std::span<const Entry* const> batch, std::size_t prefix_bytes, ScanOrder order,
                  std::vector<Entry>& output) {
  std::vector<std::uint64_t> sort_keys(batch.size());
  for (std::size_t index = 0; index < batch.size(); ++index)
    sort_keys[index] = MakeSortKey(batch[index]->key.substr(prefix_bytes), index, order);
  boost::sort::pdqsort_branchless(sort_keys.begin(), sort_keys.end());
  for (auto next = sort_keys.begin(); next != sort_keys.end();) {
    const auto first_tied = next;
    for (; next != sort_keys.end() && *next / kMaxBatchSize == *first_tied / kMaxBatchSize; ++next)
      output.push_back(*batch[*next % kMaxBatchSize]);
    if (next - first_tied == 1) continue;
    std::sort(output.end() - (next - first_tied), output.end(),
              [order](const Entry& left, const Entry& right) {
                return order.Precedes(left.key, right.key);
              });
  }
}

}  // namespace

std::vector<Entry> MergeSiblings(std::vector<std::span<const Entry>> runs, ScanOrder order) {
  RP_CHECK(runs.size() <= kMaxBatchSize);
  std::size_t entry_count = 0;
  for (const std::span<const Entry> run : runs) entry_count += run.size();
  std::vector<Entry> merged;
  merged.reserve(entry_count);
  std::vector<const Entry*> batch;
  while (!runs.empty()) {
    // The batch ends where the first run has contributed its share, or has ended.
    const std::size_t share = kMaxBatchSize / runs.size();
    const auto get_share = [share](std::span<const Entry> run) {
      return run.first(std::min(share, run.size()));
    };
    std::string_view last_key = get_share(runs.front()).back().key;
    for (const std::span<const Entry> run : runs) {
      if (order.Precedes(get_share(run).back().key, last_key)) last_key = get_share(run).back().key;
    }
    std::size_t prefix_bytes = last_key.size();
    batch.clear();
    for (std::span<const Entry>& run : runs) {
      const std::span<const Entry> candidates = get_share(run);
      const std::size_t count =
          absl::c_partition_point(
              candidates,
              [&](const Entry& entry) { return !order.Precedes(last_key, entry.key); }) -
          candidates.begin();
      if (count == 0) continue;
      prefix_bytes =
          std::min(prefix_bytes, format::GetCommonPrefixLength(run.front().key, last_key));
      for (const Entry& entry : run.first(count)) batch.push_back(&entry);
      run = run.subspan(count);
    }
    AppendSorted(batch, prefix_bytes, order, merged);
    std::erase_if(runs, [](std::span<const Entry> run) { return run.empty(); });
  }
  return merged;
}

}  // namespace rpstore::client
