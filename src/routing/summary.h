#pragma once

#include <absl/container/flat_hash_set.h>

#include <span>
#include <string>

#include "routing/packed_index.h"
#include "rpstore/key_codec.h"

namespace rpstore {

// The owners of a run of index pages. Neighbors with one owner are joined, so the size follows the
// number of moves, not of buckets. The content is cut into "chunks" of about a kilobyte, whose
// bounds follow from the owners alone, so separate instances mostly have equal chunks.
// Not thread-safe.
class Summary {
 public:
  // No owner is known at first.
  explicit Summary(KeyRange range);

  // Replaces the owners of the range of `page`, which is valid. The changed chunks without history
  // omit the entries that end before `history_cutoff`.
  void ReplacePage(const wire::PackedPage& page, Timestamp history_cutoff);

  const KeyRange& range() const { return range_; }
  const PackedIndex& GetChunks(bool omits_history) const {
    return omits_history ? recent_chunks_ : chunks_;
  }

 private:
  // Returns the range of the chunks whose bounds may change with the owners of `range`.
  KeyRange FindAffectedRange(const KeyRange& range) const;
  void InsertChunk(const KeyRange& range, std::span<const BucketDescriptor> entries,
                   Timestamp history_cutoff);

  KeyRange range_;
  PackedIndex chunks_{SIZE_MAX};  // They cover `range_`.
  PackedIndex recent_chunks_{SIZE_MAX};
};

inline constexpr std::size_t kMaxKeysPerSummaryRequest = 128;
inline constexpr std::size_t kMaxDigestsPerSummaryRequest = 1024;

// Sets the range of `request` to a prefix of `range`, and lists the digests that `chunks` has in
// it.
void SetRequestedRange(const PackedIndex& chunks, KeyRange range, wire::SummaryRequest& request);
KeyRange GetRequestedRange(const wire::SummaryRequest& request);

// Fills a reply of bounded size with chunks that the sender of the request lacks, each once.
class SummaryReplyBuilder {
 public:
  explicit SummaryReplyBuilder(const wire::SummaryRequest& request);

  void AddKey(const PackedIndex& chunks, std::string_view key);
  // Successive ranges must be adjacent. Returns false if the reply is full before `range.high`.
  bool AddRange(const PackedIndex& chunks, const KeyRange& range);
  const wire::SummaryReply& reply() const { return reply_; }

 private:
  void AddChunk(const wire::PackedPage& chunk);

  absl::flat_hash_set<std::uint64_t> known_digests_;
  wire::SummaryReply reply_;
  std::size_t size_bytes_ = 0;
};

}  // namespace rpstore
