#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/key_region.h"
#include "base/slice.h"
#include "bucket/bucket.pb.h"
#include "bucket/state/finished_sequences.h"
#include "format/byte_coding.h"
#include "protocol/block_mutations.h"

namespace rpstore::bucket {

// The first byte of a log entry. A new encoding gets a new value.
enum class EntryKind : std::uint8_t {
  // A sequence of requests, each a RequestStamp followed by its mutations and kEndOfRequest.
  kWrites = 1,
  // Both are a sized BucketCommand followed by its payload. Read barriers wait only for the first.
  kVisibleCommand = 2,
  kInternalCommand = 3,
};

inline constexpr std::uint8_t kEndOfRequest = 0xFF;
// Added to the kind, which is the first byte of a mutation.
inline constexpr std::uint8_t kKeyAbsentFlag = 0x10;
inline constexpr std::uint8_t kHasSlotsFlag = 0x20;  // The mutation ends with its slot mask.
// The insert's key is stored at this position of the log. They need the cluster version 0.8.
inline constexpr std::uint8_t kValueEqualFlag = 0x40;
inline constexpr std::uint8_t kValueDiffersFlag = 0x80;

// The fields of a wire::WriteRequest that deduplication needs.
struct RequestStamp {
  std::uint64_t client_id = 0;
  std::uint64_t low_water_mark = 0;
  std::uint64_t oldest_send_time_us = 0;
  std::uint64_t newest_send_time_us = 0;
  IntervalLengths interval_lengths;

  static RequestStamp FromWire(const wire::WriteRequest& request);
};

// For ERASE_RANGE, the range is [key, value), and only the keys in `slots` are erased. For the
// kinds with blocks, see block_mutation.h.
struct MutationView {
  wire::Mutation::Kind kind = wire::Mutation::INSERT;
  std::uint64_t sequence = 0;
  std::string_view key;
  std::string_view value;
  // The leader has established that the key of this insert is absent at this position of the log.
  bool is_key_absent = false;
  SlotMask slots;
  std::uint8_t comparison_flag = 0;  // kValueEqualFlag, kValueDiffersFlag or 0. Only read.

  static MutationView FromWire(const wire::Mutation& mutation) {
    return {mutation.kind(),  mutation.sequence(),     mutation.key(),
            mutation.value(), /*is_key_absent=*/false, ~SlotMask(mutation.excluded_slots())};
  }
  bool IsStoring() const {
    return kind != wire::Mutation::ERASE && kind != wire::Mutation::ERASE_RANGE;
  }
  bool HasBlocks() const { return IsBlockKind(kind); }
  KeyRegion GetErasedRegion() const { return {{std::string(key), std::string(value)}, slots}; }
};

void AppendStamp(std::string& output, const RequestStamp& stamp);
RequestStamp ReadStamp(format::ByteReader& reader);

void AppendMutation(std::string& output, const MutationView& mutation);
// Returns false after kEndOfRequest or the end of the input.
inline bool ReadMutation(format::ByteReader& reader, MutationView& mutation) {
  const std::uint8_t tag = reader.ReadByte();
  const std::uint8_t kind =
      tag & ~(kKeyAbsentFlag | kHasSlotsFlag | kValueEqualFlag | kValueDiffersFlag);
  if (kind > wire::Mutation::PUT_BLOCKS) return false;
  mutation.kind = static_cast<wire::Mutation::Kind>(kind);
  mutation.is_key_absent = (tag & kKeyAbsentFlag) != 0;
  mutation.comparison_flag = tag & (kValueEqualFlag | kValueDiffersFlag);
  mutation.sequence = reader.ReadVarint();
  mutation.key = reader.ReadSizedBytes();
  mutation.value = reader.ReadSizedBytes();
  mutation.slots = (tag & kHasSlotsFlag) != 0 ? SlotMask(reader.ReadVarint()) : SlotMask::All();
  return !reader.failed();
}

inline bool IsWriteEntry(const Slice& entry) {
  return entry.view().starts_with(static_cast<char>(EntryKind::kWrites));
}

Slice EncodeCommand(const wire::BucketCommand& command, std::string_view payload);
// Returns the payload, or kInvalidArgument if `entry` is no command that this version knows.
Result<Slice> DecodeCommand(const Slice& entry, wire::BucketCommand& command);

std::uint64_t ComputeRegionChecksum(const KeyRegion& region, std::uint64_t seed = 0);

// Returns whether `entry` may change a record in `ranges`, or any ownership.
bool IsEntryAffecting(const Slice& entry, std::span<const KeyRange> ranges);

}  // namespace rpstore::bucket
