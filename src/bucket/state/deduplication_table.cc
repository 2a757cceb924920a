#include "bucket/state/deduplication_table.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/error.h"
#include "base/prefetch.h"
#include "format/byte_coding.h"

namespace rpstore::bucket {
namespace {

using MutationResult = ClientResults::MutationResult;

// Follows a client's results in the exported form, where each result starts with its code.
constexpr std::uint8_t kEndOfResults = 0xFF;
constexpr std::uint8_t kResultHasSlotsFlag = 0x40;  // Added to the code.
// A client keeps buffers up to this size for its next requests.
constexpr std::size_t kMaxRetainedKeyBytes = std::size_t{16} << 10;

constexpr std::size_t kMaxPrefetchedBytes = 1024;

// The sequence numbers of a batch from a 0.2.0 client arrive in random order. Unlike
// std::lower_bound, this search has no branch to mispredict.
std::size_t CountResultsBelow(std::span<const MutationResult> results, std::uint64_t sequence) {
  if (results.empty() || results.back().sequence < sequence) return results.size();
  std::size_t first = 0;
  for (std::size_t count = results.size(); count > 1; count -= count / 2) {
    first +=
        static_cast<std::size_t>(results[first + count / 2 - 1].sequence < sequence) * (count / 2);
  }
  return first;
}

}  // namespace

std::span<const MutationResult> ClientResults::FindResults(std::uint64_t sequence) const {
  const auto live = GetLiveResults();
  const auto first = live.begin() + static_cast<std::ptrdiff_t>(CountResultsBelow(live, sequence));
  auto last = first;
  while (last != live.end() && last->sequence == sequence) ++last;
  return {first, last};
}

KeyRegion ClientResults::GetRegion(const MutationResult& result) const {
  if (result.high_size == 0) return KeyRegion::ForKey(GetKey(result));
  return {{std::string(GetKey(result)), std::string(GetHigh(result))}, GetSlots(result)};
}

SlotMask ClientResults::GetSlots(const MutationResult& result) const {
  if (!result.has_slots) return SlotMask::All();
  const std::size_t offset = result.key_offset + result.key_size + result.high_size;
  return SlotMask(format::ByteReader(std::string_view(keys_).substr(offset)).ReadVarint());
}

std::string_view ClientResults::GetKey(const MutationResult& result) const {
  return std::string_view(keys_).substr(result.key_offset, result.key_size);
}

std::string_view ClientResults::GetHigh(const MutationResult& result) const {
  return std::string_view(keys_).substr(result.key_offset + result.key_size, result.high_size);
}

std::size_t ClientResults::GetSizeBytes() const {
  return sizeof(ClientResults) + results_.size() * sizeof(MutationResult) + keys_.size();
}

void ClientResults::RaiseLowWaterMark(std::uint64_t low_water_mark) {
  if (low_water_mark <= low_water_mark_) return;
  low_water_mark_ = low_water_mark;
  while (pruned_count_ < results_.size() && results_[pruned_count_].sequence < low_water_mark) {
    ++pruned_count_;
  }
  if (pruned_count_ * 4 < results_.size() * 3) return;
  results_.erase(results_.begin(), results_.begin() + pruned_count_);
  pruned_count_ = 0;
  // Keys are in order of execution, which is nearly that of the sequence numbers.
  auto unused_bytes = static_cast<std::uint32_t>(keys_.size());
  for (const MutationResult& result : results_) {
    unused_bytes = std::min(unused_bytes, result.key_offset);
  }
  keys_.erase(0, unused_bytes);
  for (MutationResult& result : results_) result.key_offset -= unused_bytes;
  if (results_.empty() && keys_.capacity() > kMaxRetainedKeyBytes) {
    keys_.shrink_to_fit();
    results_.shrink_to_fit();
  }
}

// The iterations are independent, so the processor overlaps their cache misses.
void DeduplicationTable::PrefetchClients(std::span<const std::uint64_t> client_ids) const {
  for (const std::uint64_t client_id : client_ids) {
    const auto found = clients_.find(client_id);
    if (found == clients_.end()) continue;
    const ClientResults& client = found->second;
    // The next request probably replaces the last one, and has the same size.
    PrefetchBytes(client.results_.data(),
                  std::min(std::span(client.results_).size_bytes(), kMaxPrefetchedBytes));
    PrefetchBytes(client.keys_.data(), std::min(client.keys_.size(), kMaxPrefetchedBytes));
  }
}

ClientResults& DeduplicationTable::UpdateClient(std::uint64_t client_id,
                                                std::uint64_t low_water_mark,
                                                std::uint64_t newest_send_time_us) {
  const auto [position, inserted] = clients_.try_emplace(client_id);
  ClientResults& client = position->second;
  if (!inserted) size_bytes_ -= client.GetSizeBytes();
  client.newest_send_time_us_ = std::max(client.newest_send_time_us_, newest_send_time_us);
  client.RaiseLowWaterMark(low_water_mark);
  size_bytes_ += client.GetSizeBytes();
  return client;
}

void DeduplicationTable::AddResult(ClientResults& client, std::uint64_t sequence,
                                   std::string_view key, std::string_view high, StatusCode code,
                                   SlotMask slots) {
  const MutationResult result{sequence,
                              static_cast<std::uint32_t>(client.keys_.size()),
                              static_cast<std::uint16_t>(key.size()),
                              static_cast<std::uint16_t>(high.size()),
                              code,
                              !slots.IsAll()};
  client.keys_.append(key);
  if (!high.empty()) client.keys_.append(high);
  if (result.has_slots) format::AppendVarint(client.keys_, slots.bits());
  auto& results = client.results_;
  std::size_t index = CountResultsBelow(results, sequence);
  while (index < results.size() && results[index].sequence == sequence) ++index;
  results.insert(results.begin() + static_cast<std::ptrdiff_t>(index), result);
  size_bytes_ += sizeof(MutationResult) + key.size() + high.size();
}

void DeduplicationTable::RaiseFloor(std::uint64_t floor_us) {
  floor_us_ = std::max(floor_us_, floor_us);
  boost::unordered::erase_if(clients_, [this](const auto& entry) {
    if (entry.second.newest_send_time_us_ >= floor_us_) return false;
    size_bytes_ -= entry.second.GetSizeBytes();
    return true;
  });
}

std::uint64_t DeduplicationTable::FindNewestSendTime() const {
  std::uint64_t newest_us = 0;
  for (const auto& entry : clients_) {
    newest_us = std::max(newest_us, entry.second.newest_send_time_us_);
  }
  return newest_us;
}

std::size_t DeduplicationTable::CountBytesAfter(std::uint64_t time_us) const {
  std::size_t size_bytes = 0;
  for (const auto& entry : clients_) {
    if (entry.second.newest_send_time_us_ >= time_us) size_bytes += entry.second.GetSizeBytes();
  }
  return size_bytes;
}

void DeduplicationTable::ExportClient(std::uint64_t client_id, const ClientResults& client,
                                      const KeyRegion& region, std::string& output) {
  format::AppendVarint(output, client_id);
  format::AppendVarint(output, client.low_water_mark_);
  format::AppendVarint(output, client.newest_send_time_us_);
  for (const MutationResult& result : client.GetLiveResults()) {
    const std::string_view key = client.GetKey(result);
    const std::string_view high = client.GetHigh(result);
    if (high.empty() ? !region.Contains(key) : !region.Overlaps(client.GetRegion(result))) continue;
    output.push_back(static_cast<char>(static_cast<int>(result.code) |
                                       (result.has_slots ? kResultHasSlotsFlag : 0)));
    format::AppendVarint(output, result.sequence);
    format::AppendSizedBytes(output, key);
    format::AppendSizedBytes(output, high);
    if (result.has_slots) format::AppendVarint(output, client.GetSlots(result).bits());
  }
  output.push_back(static_cast<char>(kEndOfResults));
}

std::string DeduplicationTable::Export(const KeyRegion& region, const WriterFilter& writers) const {
  std::string output;
  format::AppendVarint(output, floor_us_);
  for (const auto& [client_id, client] : clients_) {
    if (writers.MayContain(client_id)) ExportClient(client_id, client, region, output);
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
    const std::uint64_t low_water_mark = reader.ReadVarint();
    ClientResults& client = UpdateClient(client_id, low_water_mark, reader.ReadVarint());
    for (std::uint8_t code = 0; !reader.failed() && (code = reader.ReadByte()) != kEndOfResults;) {
      const std::uint64_t sequence = reader.ReadVarint();
      const std::string_view key = reader.ReadSizedBytes();
      const std::string_view high = reader.ReadSizedBytes();
      const SlotMask slots =
          (code & kResultHasSlotsFlag) != 0 ? SlotMask(reader.ReadVarint()) : SlotMask::All();
      const auto known = client.FindResults(sequence);
      const bool is_known = std::any_of(known.begin(), known.end(), [&](const auto& result) {
        return client.GetKey(result) == key && client.GetHigh(result) == high &&
               client.GetSlots(result) == slots;
      });
      if (sequence < client.low_water_mark_ || is_known) continue;
      AddResult(client, sequence, key, high, static_cast<StatusCode>(code & ~kResultHasSlotsFlag),
                slots);
    }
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
    ExportClient(client_id, client, all_keys, encoded);
    hash += ComputeChecksum(encoded);
  }
  return hash;
}

}  // namespace rpstore::bucket
