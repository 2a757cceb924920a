#include "storage/wal/wal_batch.h"

#include <cstring>
#include <optional>

#include <boost/align/align_up.hpp>
#include <boost/endian/arithmetic.hpp>

#include "base/checksum.h"
#include "base/error.h"

namespace rpstore {
namespace {

using boost::alignment::align_up;
using boost::endian::little_uint32_t;
using boost::endian::little_uint64_t;

constexpr std::uint32_t kWalFormatVersion = 1;
constexpr std::uint64_t kPageBytes = 4096;

// A batch is this header, a StoredLink per group tail, a RecordHeader and the payload per record,
// and zeros. The checksum covers the rest of the batch, and is seeded with its file offset.
struct BatchHeader {
  little_uint64_t checksum;
  little_uint64_t file_id;
  little_uint64_t stored_bytes;
  little_uint32_t version;
  little_uint64_t incarnation;
  little_uint64_t last_sequence;
  little_uint32_t group_count;
  little_uint32_t record_count;
};

struct StoredLink {
  little_uint64_t group;
  little_uint64_t sequence;
};

struct RecordHeader {
  StoredLink previous;
  little_uint32_t payload_bytes;
};

StoredLink EncodeLink(WalLink link) { return {ToInteger(link.group), link.sequence}; }
WalLink DecodeLink(const StoredLink& link) { return {GroupId{link.group.value()}, link.sequence}; }

template <typename Struct>
void AppendStruct(const Struct& value, std::string& output) {
  output.append(reinterpret_cast<const char*>(&value), sizeof(value));
}

template <typename Struct>
bool ConsumeStruct(std::string_view& input, Struct& value) {
  if (input.size() < sizeof(value)) return false;
  std::memcpy(&value, input.data(), sizeof(value));
  input.remove_prefix(sizeof(value));
  return true;
}

// The offset is the seed, so a batch is valid only where it was written.
std::uint64_t ComputeBatchChecksum(std::string_view stored, std::uint64_t offset) {
  return ComputeChecksum(stored.substr(sizeof(BatchHeader::checksum)), offset);
}

std::optional<WalBatch> DecodeBody(const BatchHeader& header, const Slice& stored) {
  WalBatch batch{Incarnation{header.incarnation.value()}, header.last_sequence};
  std::string_view input = stored.view().substr(sizeof(header));
  while (batch.group_tails.size() < header.group_count) {
    StoredLink tail{};
    if (!ConsumeStruct(input, tail)) return std::nullopt;
    batch.group_tails.push_back(DecodeLink(tail));
  }
  while (batch.records.size() < header.record_count) {
    RecordHeader record{};
    if (!ConsumeStruct(input, record) || record.payload_bytes > input.size()) return std::nullopt;
    batch.records.push_back(
        {DecodeLink(record.previous),
         {stored.GetSubslice(stored.size() - input.size(), record.payload_bytes)}});
    input.remove_prefix(record.payload_bytes);
  }
  return batch;
}

}  // namespace

std::uint64_t WalRecord::GetPayloadBytes() const {
  std::uint64_t size = 0;
  for (const Slice& part : parts) size += part.size();
  return size;
}

std::uint64_t WalBatch::GetStoredBytes() const {
  std::uint64_t size = sizeof(BatchHeader) + group_tails.size() * sizeof(StoredLink);
  for (const WalRecord& record : records) size += sizeof(RecordHeader) + record.GetPayloadBytes();
  return align_up(size, kWalSectorBytes);
}

std::string WalBatch::Encode(std::uint64_t file_id, std::uint64_t offset) const {
  const std::uint64_t stored_bytes = GetStoredBytes();
  const std::uint64_t padded_bytes = align_up(offset + stored_bytes, kPageBytes) - offset;
  std::string output;
  output.reserve(padded_bytes);
  AppendStruct(BatchHeader{0, file_id, stored_bytes, kWalFormatVersion, ToInteger(incarnation),
                           last_sequence, static_cast<std::uint32_t>(group_tails.size()),
                           static_cast<std::uint32_t>(records.size())},
               output);
  for (const WalLink tail : group_tails) AppendStruct(EncodeLink(tail), output);
  for (const WalRecord& record : records) {
    AppendStruct(RecordHeader{EncodeLink(record.previous),
                              static_cast<std::uint32_t>(record.GetPayloadBytes())},
                 output);
    for (const Slice& part : record.parts) output += part.view();
  }
  output.resize(padded_bytes);
  const little_uint64_t checksum = ComputeBatchChecksum({output.data(), stored_bytes}, offset);
  std::memcpy(output.data(), &checksum, sizeof(checksum));
  return output;
}

Result<std::vector<StoredWalBatch>> DecodeWalBatches(std::uint64_t file_id, const Slice& contents) {
  std::vector<StoredWalBatch> batches;
  for (std::uint64_t offset = 0; offset < contents.size(); offset += kWalSectorBytes) {
    std::string_view input = contents.view().substr(offset);
    BatchHeader header{};
    if (!ConsumeStruct(input, header) || header.file_id != file_id ||
        header.stored_bytes < kWalSectorBytes) {
      continue;
    }
    const Slice stored = contents.GetSubslice(offset, header.stored_bytes);
    if (header.checksum != ComputeBatchChecksum(stored.view(), offset)) continue;
    if (header.version != kWalFormatVersion) {
      return MakeError(StatusCode::kInvalidArgument,
                       "the WAL has format version {}, but this build reads version {}",
                       header.version.value(), kWalFormatVersion);
    }
    if (std::optional<WalBatch> batch = DecodeBody(header, stored)) {
      batches.push_back({std::move(*batch), file_id, offset});
      offset += batches.back().batch.GetStoredBytes() - kWalSectorBytes;
    }
  }
  return batches;
}

}  // namespace rpstore
