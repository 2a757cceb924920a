#include "routing/summary.h"

#include <absl/algorithm/container.h>

#include "base/checksum.h"
#include "routing/image.h"
#include "routing/wire_conversion.h"

namespace rpstore {
namespace {

constexpr std::uint64_t kMeanEntriesPerChunk = 32;
constexpr std::size_t kMaxEntriesPerChunk = 64;
// Otherwise the bounds of sections, which are often those of entries, would always qualify.
constexpr std::uint64_t kChunkBoundSeed = 1;
constexpr std::size_t kMaxReplyBytes = std::size_t{256} << 10;

bool IsChunkBound(std::string_view key) {
  return ComputeChecksum(key, kChunkBoundSeed) % kMeanEntriesPerChunk == 0;
}

void AppendEntries(const wire::PackedPage& page, const KeyRange& range,
                   std::vector<BucketDescriptor>& entries) {
  if (range.empty()) return;
  for (BucketDescriptor& entry : UnpackPage(page, range)) {
    entry.range = entry.range.Intersect(range);
    entries.push_back(std::move(entry));
  }
}

}  // namespace

Summary::Summary(KeyRange range) : range_(std::move(range)) {
  chunks_.InsertPage(PackPage(range_, {}));
}

KeyRange Summary::FindAffectedRange(const KeyRange& range) const {
  const PackedIndex::PageMap& chunks = chunks_.pages();
  auto first = chunks.lower_bound(range.low);
  while (first != chunks.begin() && !IsChunkBound(first->second.range().low())) --first;
  auto last = chunks.upper_bound(range.high);
  while (last != chunks.end() && !IsChunkBound(last->first)) ++last;
  return {first->second.range().low(), last == chunks.end() ? range_.high : last->first};
}

void Summary::ReplacePage(const wire::PackedPage& page, Timestamp history_cutoff) {
  const KeyRange replaced = FromWire(page.range()).Intersect(range_);
  if (replaced.empty()) return;
  const KeyRange affected = FindAffectedRange(replaced);
  std::vector<BucketDescriptor> entries;
  AppendEntries(page, replaced, entries);
  for (const auto& [high, chunk] : chunks_.FindPages(affected)) {
    if (chunk.range().low() < replaced.low)
      AppendEntries(chunk, {affected.low, replaced.low}, entries);
    if (high > replaced.high) AppendEntries(chunk, {replaced.high, affected.high}, entries);
  }
  entries = UnpackPage(PackPage(affected, entries, Joining::kByOwner), affected);
  absl::c_stable_sort(entries, [](const BucketDescriptor& left, const BucketDescriptor& right) {
    return left.range.low < right.range.low;
  });
  chunks_.ErasePages(affected);
  recent_chunks_.ErasePages(affected);
  std::string low = affected.low;
  std::size_t entry_count = 0;
  std::vector<BucketDescriptor> chunk_entries;  // Also those that began in an earlier chunk.
  for (BucketDescriptor& entry : entries) {
    if (entry.range.low > low &&
        (entry_count >= kMaxEntriesPerChunk || IsChunkBound(entry.range.low))) {
      InsertChunk({std::exchange(low, entry.range.low), entry.range.low}, chunk_entries,
                  history_cutoff);
      std::erase_if(chunk_entries, [&low](const auto& other) { return other.range.high <= low; });
      entry_count = 0;
    }
    ++entry_count;
    chunk_entries.push_back(std::move(entry));
  }
  InsertChunk({low, affected.high}, chunk_entries, history_cutoff);
}

void Summary::InsertChunk(const KeyRange& range, std::span<const BucketDescriptor> entries,
                          Timestamp history_cutoff) {
  chunks_.InsertPage(PackPage(range, entries));
  std::vector<BucketDescriptor> recent_entries;
  absl::c_copy_if(entries, std::back_inserter(recent_entries), [&](const BucketDescriptor& entry) {
    return entry.range.Overlaps(range) && !EndsBefore(entry.range, history_cutoff);
  });
  if (!recent_entries.empty()) recent_chunks_.InsertPage(PackPage(range, recent_entries));
}

void SetRequestedRange(const PackedIndex& chunks, KeyRange range, wire::SummaryRequest& request) {
  for (const auto& [high, chunk] : chunks.FindPages(range)) {
    if (request.known_digests_size() == kMaxDigestsPerSummaryRequest) {
      range.high = chunk.range().low();
      break;
    }
    request.add_known_digests(chunk.digest());
  }
  if (range.high == GetEndKey()) range.high.clear();
  ToWire(range, *request.mutable_range());
}

KeyRange GetRequestedRange(const wire::SummaryRequest& request) {
  KeyRange range = FromWire(request.range());
  if (range.high.empty()) range.high = GetEndKey();
  return range;
}

SummaryReplyBuilder::SummaryReplyBuilder(const wire::SummaryRequest& request)
    : known_digests_(
          request.known_digests().begin(),
          request.known_digests().begin() +
              std::min<int>(request.known_digests_size(), kMaxDigestsPerSummaryRequest)) {}

void SummaryReplyBuilder::AddKey(const PackedIndex& chunks, std::string_view key) {
  if (size_bytes_ >= kMaxReplyBytes) return;
  for (const auto& [high, chunk] : chunks.FindPages(KeyRange::ForKey(key))) AddChunk(chunk);
}

bool SummaryReplyBuilder::AddRange(const PackedIndex& chunks, const KeyRange& range) {
  for (const auto& [high, chunk] : chunks.FindPages(range)) {
    AddChunk(chunk);
    if (size_bytes_ < kMaxReplyBytes) continue;
    reply_.set_covered_high(std::min(high, range.high));
    return false;
  }
  reply_.set_covered_high(range.high);
  return true;
}

void SummaryReplyBuilder::AddChunk(const wire::PackedPage& chunk) {
  if (!known_digests_.insert(chunk.digest()).second) return;
  std::string& bytes = *reply_.add_chunks();
  chunk.SerializeToString(&bytes);
  size_bytes_ += bytes.size();
}

}  // namespace rpstore
