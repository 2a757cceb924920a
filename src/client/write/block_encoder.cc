#include "client/write/block_encoder.h"

#include <absl/algorithm/container.h>

#include "format/block_list.h"

namespace rpstore::client {
namespace {

// Fewer records are large ones, whose cost is in their bytes.
constexpr std::size_t kMinPartRecords = 32;
constexpr Duration kPauseTime = std::chrono::seconds(1);
constexpr std::size_t kMaxPausedGroups = 4096;
// A credit bounds the leader's work, which follows the raw size if the blocks overlap its records.
constexpr double kMaxCompressionRatio = 5;

// No request is large enough to exceed the limits on block lists.
constexpr std::size_t kMaxEncodedPartBytes = kMaxPayloadBytes + 2 * BlockEncoder::kMinPartBytes;
static_assert(kMaxEncodedPartBytes <= kMaxBlockListRawBytes &&
              kMaxEncodedPartBytes / WriteBatch::kMaxFramingBytes <= kMaxBlockListRecords);

}  // namespace

void BlockEncoder::PauseGroup(GroupId group, TimePoint now) {
  if (pause_end_times_.size() == kMaxPausedGroups) pause_end_times_.clear();
  pause_end_times_[group] = now + kPauseTime;
}

bool BlockEncoder::IsActive(GroupId group, TimePoint now) const {
  const auto pause = pause_end_times_.find(group);
  return throttle_.accepts_blocks() && (pause == pause_end_times_.end() || pause->second <= now);
}

bool BlockEncoder::CanEncode(const WritePart& part) {
  if (part.indexes.size() < kMinPartRecords || part.CountWireBytes() < kMinPartBytes) return false;
  const WriteBatch& batch = *part.batch;
  const std::uint32_t first_index = part.indexes.front();
  const Mutation::Kind kind = batch.mutations[first_index].kind;
  std::uint64_t sequence = batch.sequences[first_index];
  // After an unanswered attempt, the finished mutations leave gaps in the sequence numbers.
  return kind != Mutation::Kind::kErase && absl::c_all_of(part.indexes, [&](std::uint32_t index) {
           return batch.mutations[index].kind == kind &&
                  (!part.history.unanswered || batch.sequences[index] == sequence++);
         });
}

void BlockEncoder::EncodePart(const WritePart& part, wire::Mutation& message) {
  const WriteBatch& batch = *part.batch;
  std::vector<Entry> entries;
  entries.reserve(part.indexes.size());
  for (const std::uint32_t index : part.indexes) {
    entries.push_back({batch.mutations[index].key, batch.mutations[index].value});
  }
  const Mutation& first = batch.mutations[part.indexes.front()];
  message.set_kind(first.kind == Mutation::Kind::kInsert ? wire::Mutation::INSERT_BLOCKS
                                                         : wire::Mutation::PUT_BLOCKS);
  message.set_sequence(batch.sequences[part.indexes.front()]);
  message.set_key(first.key);
  message.set_value(EncodeBlockList(entries));
  compression_ratio_ = std::clamp(
      static_cast<double>(part.CountWireBytes()) / static_cast<double>(message.value().size()), 1.0,
      kMaxCompressionRatio);
}

std::size_t BlockEncoder::EstimateEncodedBytes(std::size_t wire_bytes) const {
  return static_cast<std::size_t>(static_cast<double>(wire_bytes) / compression_ratio_);
}

std::size_t BlockEncoder::EstimateWireBytes(std::size_t encoded_bytes) const {
  return static_cast<std::size_t>(static_cast<double>(encoded_bytes) * compression_ratio_);
}

}  // namespace rpstore::client
