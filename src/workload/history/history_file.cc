#include "workload/history/history_file.h"

#include <cstring>

#include "base/checksum.h"
#include "base/error.h"
#include "base/ids.h"
#include "format/byte_coding.h"
#include "format/compression.h"

namespace rpstore::history {
namespace {

using format::AppendSizedBytes;
using format::AppendVarint;

constexpr std::string_view kFileHeader("RPHIST\1\0", 8);
constexpr std::size_t kTargetChunkBytes = 256 << 10;
constexpr std::uint32_t kMaxChunkBytes = 256 << 20;
// The value class shares a byte with the kind, so that 0.6.0 refuses a history that has one.
constexpr int kKindBits = 4;

struct ChunkHeader {
  std::uint32_t compressed_bytes = 0;
  std::uint32_t raw_bytes = 0;
  std::uint64_t checksum = 0;
};

Status MakeFileError(std::string_view action, const std::string& path) {
  return MakeStatus(StatusCode::kInvalidArgument, "cannot {} history file {}: {}", action, path,
                    std::strerror(errno));
}

void EncodeOperation(const Operation& operation, std::string& output) {
  output.push_back(
      static_cast<char>(operation.value_class << kKindBits | ToInteger(operation.kind)));
  output.push_back(static_cast<char>(operation.status));
  AppendVarint(output, operation.client);
  AppendVarint(output, operation.start_ns);
  AppendVarint(output, operation.end_ns - operation.start_ns);
  AppendSizedBytes(output, operation.key);
  AppendSizedBytes(output, operation.end_key);
  AppendVarint(output, ToInteger(operation.value));
  output.push_back(static_cast<char>(operation.reverse));
  output.push_back(static_cast<char>(operation.limit.has_value()));
  if (operation.limit) AppendVarint(output, *operation.limit);
  AppendVarint(output, operation.records.size());
  for (const ObservedRecord& record : operation.records) {
    AppendSizedBytes(output, record.key);
    AppendVarint(output, ToInteger(record.value));
  }
}

std::optional<Operation> DecodeOperation(format::ByteReader& reader) {
  Operation operation;
  const std::uint8_t kind_and_class = reader.ReadByte();
  operation.kind = static_cast<OperationKind>(kind_and_class % (1 << kKindBits));
  operation.value_class = kind_and_class >> kKindBits;
  operation.status = StatusCode{reader.ReadByte()};
  operation.client = reader.ReadVarint();
  const std::uint64_t start_ns = reader.ReadVarint();
  operation.start_ns = static_cast<std::int64_t>(start_ns);
  operation.end_ns = static_cast<std::int64_t>(start_ns + reader.ReadVarint());
  operation.key = reader.ReadSizedBytes();
  operation.end_key = reader.ReadSizedBytes();
  operation.value = ValueHash{reader.ReadVarint()};
  operation.reverse = reader.ReadByte() != 0;
  if (reader.ReadByte() != 0) operation.limit = reader.ReadVarint();
  for (std::uint64_t count = reader.ReadVarint(); count > 0 && !reader.failed(); --count) {
    operation.records.push_back(
        {std::string(reader.ReadSizedBytes()), ValueHash{reader.ReadVarint()}});
  }
  if (reader.failed() || operation.kind > OperationKind::kScan ||
      operation.status > StatusCode::kIoError || operation.end_ns < operation.start_ns ||
      operation.end_ns > kNeverNs || operation.value_class > kMaxValueClass) {
    return std::nullopt;
  }
  return operation;
}

// Returns an empty string for the end marker, and nullopt for a damaged or missing chunk.
std::optional<std::string> ReadChunk(std::ifstream& file) {
  ChunkHeader header;
  file.read(reinterpret_cast<char*>(&header), sizeof(header));
  if (!file || std::max(header.compressed_bytes, header.raw_bytes) > kMaxChunkBytes) {
    return std::nullopt;
  }
  if (header.compressed_bytes == 0 && file.peek() == EOF) return "";
  std::string compressed(header.compressed_bytes, '\0');
  std::string raw(header.raw_bytes, '\0');
  if (!file.read(compressed.data(), header.compressed_bytes) ||
      ComputeChecksum(compressed) != header.checksum ||
      !format::DecompressBytes(BlockCodec::kZstd, compressed, raw)) {
    return std::nullopt;
  }
  return raw;
}

}  // namespace

Result<std::unique_ptr<HistoryWriter>> HistoryWriter::Create(const std::string& path) {
  auto writer = std::make_unique<HistoryWriter>();
  writer->path_ = path;
  writer->file_.open(path, std::ios::binary);
  if (!(writer->file_ << kFileHeader)) return MakeError(MakeFileError("create", path));
  return writer;
}

void HistoryWriter::AppendOperation(const Operation& operation) {
  const std::lock_guard lock(mutex_);
  EncodeOperation(operation, chunk_);
  if (chunk_.size() >= kTargetChunkBytes) FlushChunk();
}

void HistoryWriter::FlushChunk() {
  RP_CHECK(chunk_.size() <= kMaxChunkBytes);
  std::string compressed;
  format::AppendCompressed(BlockCodec::kZstd, chunk_, compressed);
  const ChunkHeader header{static_cast<std::uint32_t>(compressed.size()),
                           static_cast<std::uint32_t>(chunk_.size()), ComputeChecksum(compressed)};
  file_.write(reinterpret_cast<const char*>(&header), sizeof(header)) << compressed;
  chunk_.clear();
}

Status HistoryWriter::Close() {
  const std::lock_guard lock(mutex_);
  if (!chunk_.empty()) FlushChunk();
  file_ << std::string(sizeof(ChunkHeader), '\0');
  file_.close();
  return file_ ? Status::Ok() : MakeFileError("write", path_);
}

Status ReadHistoryFile(const std::string& path, const std::function<void(Operation&)>& consume) {
  std::ifstream file(path, std::ios::binary);
  if (!file) return MakeFileError("open", path);
  std::string header(kFileHeader.size(), '\0');
  if (!file.read(header.data(), std::ssize(header)) || header != kFileHeader) {
    return MakeStatus(StatusCode::kInvalidArgument, "{} is not a version 1 history file", path);
  }
  for (std::uint64_t chunk_index = 0;; ++chunk_index) {
    const auto make_damage_error = [&] {
      return MakeStatus(StatusCode::kInvalidArgument,
                        "history file {} is truncated or corrupt at chunk {}", path, chunk_index);
    };
    const std::optional<std::string> chunk = ReadChunk(file);
    if (!chunk) return make_damage_error();
    if (chunk->empty()) return Status::Ok();
    for (format::ByteReader reader(*chunk); !reader.remaining().empty();) {
      std::optional<Operation> operation = DecodeOperation(reader);
      if (!operation) return make_damage_error();
      consume(*operation);
    }
  }
}

}  // namespace rpstore::history
