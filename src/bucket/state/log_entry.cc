#include "bucket/state/log_entry.h"

#include "base/checksum.h"
#include "base/error.h"
#include "format/block_list.h"

namespace rpstore::bucket {
namespace {

// Later intervals are ignored, which only keeps their results for longer.
constexpr int kMaxIntervalLengthCount = 128;

bool IsVisibleToReaders(const wire::BucketCommand& command) {
  return command.has_create_first_bucket() || command.has_retention() ||
         command.has_checked_retention() || command.has_commit_attempt() ||
         command.has_decision() || command.has_reclaim_attempt() ||
         command.has_withhold_attempt() || command.has_resolution() || command.has_adopt() ||
         command.has_release() || command.has_mark_lost() || command.chunk().has_preparation();
}

bool IsMutationAffecting(const MutationView& mutation, const KeyRange& range) {
  if (mutation.HasBlocks()) {
    return mutation.key < range.high &&
           range.low <= ParseBlockList(mutation.value).value().back().header.last_key;
  }
  if (mutation.kind != wire::Mutation::ERASE_RANGE) return range.Contains(mutation.key);
  return mutation.key < range.high && range.low < mutation.value;
}

}  // namespace

RequestStamp RequestStamp::FromWire(const wire::WriteRequest& request) {
  const auto& lengths = request.sequence_interval_lengths();
  return {request.client_id(), request.low_water_mark(), request.first_send_time_us(),
          request.first_send_time_us() + request.first_send_span_us(),
          IntervalLengths(lengths.begin(),
                          lengths.begin() + std::min(lengths.size(), kMaxIntervalLengthCount))};
}

void AppendStamp(std::string& output, const RequestStamp& stamp) {
  format::AppendVarint(output, stamp.client_id);
  format::AppendVarint(output, stamp.low_water_mark);
  format::AppendVarint(output, stamp.oldest_send_time_us);
  format::AppendVarint(output, stamp.newest_send_time_us - stamp.oldest_send_time_us);
  AppendIntervalLengths(output, stamp.interval_lengths);
}

RequestStamp ReadStamp(format::ByteReader& reader) {
  RequestStamp stamp;
  stamp.client_id = reader.ReadVarint();
  stamp.low_water_mark = reader.ReadVarint();
  stamp.oldest_send_time_us = reader.ReadVarint();
  stamp.newest_send_time_us = stamp.oldest_send_time_us + reader.ReadVarint();
  stamp.interval_lengths = ReadIntervalLengths(reader);
  return stamp;
}

void AppendMutation(std::string& output, const MutationView& mutation) {
  output.push_back(static_cast<char>(mutation.kind | (mutation.is_key_absent ? kKeyAbsentFlag : 0) |
                                     (mutation.slots.IsAll() ? 0 : kHasSlotsFlag)));
  format::AppendVarint(output, mutation.sequence);
  format::AppendSizedBytes(output, mutation.key);
  format::AppendSizedBytes(output, mutation.value);
  if (!mutation.slots.IsAll()) format::AppendVarint(output, mutation.slots.bits());
}

Slice EncodeCommand(const wire::BucketCommand& command, std::string_view payload) {
  const EntryKind kind =
      IsVisibleToReaders(command) ? EntryKind::kVisibleCommand : EntryKind::kInternalCommand;
  std::string entry(1, static_cast<char>(kind));
  format::AppendSizedBytes(entry, command.SerializeAsString());
  entry.append(payload);
  return Slice(std::move(entry));
}

Result<Slice> DecodeCommand(const Slice& entry, wire::BucketCommand& command) {
  format::ByteReader reader(entry.view());
  const auto kind = static_cast<EntryKind>(reader.ReadByte());
  const std::string_view encoded = reader.ReadSizedBytes();
  if ((kind != EntryKind::kVisibleCommand && kind != EntryKind::kInternalCommand) ||
      !command.ParseFromArray(encoded.data(), static_cast<int>(encoded.size())) ||
      command.command_case() == wire::BucketCommand::COMMAND_NOT_SET) {
    return MakeError(StatusCode::kInvalidArgument,
                     "unknown log entry of kind {}; a newer version of rpstore may have written it",
                     static_cast<int>(kind));
  }
  return entry.GetSubslice(entry.size() - reader.remaining().size());
}

std::uint64_t ComputeRegionChecksum(const KeyRegion& region, std::uint64_t seed) {
  return ComputeChecksum(region.range.high,
                         ComputeChecksum(region.range.low, seed + (~region.slots).bits()));
}

bool IsEntryAffecting(const Slice& entry, std::span<const KeyRange> ranges) {
  format::ByteReader reader(entry.view());
  const auto kind = static_cast<EntryKind>(reader.ReadByte());
  if (kind != EntryKind::kWrites) return kind != EntryKind::kInternalCommand;
  while (!reader.remaining().empty()) {
    ReadStamp(reader);
    for (MutationView mutation; ReadMutation(reader, mutation);) {
      for (const KeyRange& range : ranges) {
        if (IsMutationAffecting(mutation, range)) return true;
      }
    }
  }
  return false;
}

}  // namespace rpstore::bucket
