#include "bucket/state/deduplication_table.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/error.h"
#include "base/prefetch.h"
#include "format/byte_coding.h"

namespace rpstore::bucket {
namespace {

// Beyond this, a client's requests only raise its low-water mark.
constexpr std::size_t kMaxFinishedIntervals = 1024;

}  // namespace

// The iterations are independent, so the processor overlaps their cache misses.
void DeduplicationTable::PrefetchClients(std::span<const std::uint64_t> client_ids) const {
  for (const std::uint64_t client_id : client_ids) {
    PrefetchObject(FindClient(client_id));
  }
}

const ClientResults* DeduplicationTable::FindClient(std::uint64_t client_id) const {
  const auto position = clients_.find(client_id);
  return position == clients_.end() ? nullptr : &position->second;
}

ClientResults& DeduplicationTable::BeginUpdate(std::uint64_t client_id) {
  const auto [position, inserted] = clients_.try_emplace(client_id);
  if (!inserted) size_bytes_ -= position->second.GetSizeBytes();
  position->second.table_version_ = ++version_;
  return position->second;
}

ClientResults& DeduplicationTable::UpdateClient(std::uint64_t client_id,
                                                std::uint64_t low_water_mark,
                                                std::uint64_t newest_send_time_us,
                                                std::span<const std::uint64_t> interval_lengths) {
  ClientResults& client = BeginUpdate(client_id);
  if (client.finished().intervals().size() >= kMaxFinishedIntervals) interval_lengths = {};
  client.Update(low_water_mark, interval_lengths, newest_send_time_us);
  size_bytes_ += client.GetSizeBytes();
  return client;
}

void DeduplicationTable::AddResult(ClientResults& client, std::uint64_t sequence,
                                   std::string_view key, std::string_view high, StatusCode code,
                                   SlotMask slots) {
  size_bytes_ -= client.GetSizeBytes();
  client.AddResult(sequence, key, high, code, slots);
  size_bytes_ += client.GetSizeBytes();
}

void DeduplicationTable::AddResults(ClientResults& client, std::uint64_t begin, std::uint64_t end) {
  size_bytes_ -= client.GetSizeBytes();
  client.point_results_.AddResults(begin, end);
  size_bytes_ += client.GetSizeBytes();
}

void DeduplicationTable::RaiseFloor(std::uint64_t floor_us) {
  floor_us_ = std::max(floor_us_, floor_us);
  boost::unordered::erase_if(clients_, [this](const auto& entry) {
    if (entry.second.newest_send_time_us() >= floor_us_) return false;
    size_bytes_ -= entry.second.GetSizeBytes();
    return true;
  });
}

std::uint64_t DeduplicationTable::FindNewestSendTime() const {
  std::uint64_t newest_us = 0;
  for (const auto& entry : clients_) {
    newest_us = std::max(newest_us, entry.second.newest_send_time_us());
  }
  return newest_us;
}

std::size_t DeduplicationTable::CountBytesAfter(std::uint64_t time_us) const {
  std::size_t size_bytes = 0;
  for (const auto& entry : clients_) {
    if (entry.second.newest_send_time_us() >= time_us) size_bytes += entry.second.GetSizeBytes();
  }
  return size_bytes;
}

std::string DeduplicationTable::Export(const KeyRegion& region, const WriterFilter& writers,
                                       std::uint64_t known_version) const {
  std::string output;
  format::AppendVarint(output, floor_us_);
  for (const auto& [client_id, client] : clients_) {
    if (client.table_version_ <= known_version || !writers.MayContain(client_id)) continue;
    format::AppendVarint(output, client_id);
    client.Export(region, output);
  }
  return output;
}

Result<WriterFilter> DeduplicationTable::Merge(std::string_view exported) {
  WriterFilter writers = WriterFilter::CreateEmpty();
  format::ByteReader reader(exported);
  floor_us_ = std::max(floor_us_, reader.ReadVarint());
  while (!reader.remaining().empty() && !reader.failed()) {
    const std::uint64_t client_id = reader.ReadVarint();
    writers.AddClient(client_id);
    ClientResults& client = BeginUpdate(client_id);
    client.Merge(reader);
    size_bytes_ += client.GetSizeBytes();
  }
  if (reader.failed()) return MakeError(StatusCode::kCorruption, "truncated deduplication table");
  return writers;
}

std::uint64_t DeduplicationTable::ComputeHash() const {
  const KeyRegion all_keys{KeyRange::All()};
  std::uint64_t hash = floor_us_;
  std::string encoded;
  for (const auto& [client_id, client] : clients_) {
    encoded.clear();
    client.Export(all_keys, encoded);
    hash += ComputeChecksum(encoded, client_id);
  }
  return hash;
}

}  // namespace rpstore::bucket
