#include "bucket/state/client_results.h"

#include <algorithm>

#include <absl/algorithm/container.h>

namespace rpstore::bucket {
namespace {

// Follows a client's results in the exported form, where each result starts with its code. Earlier
// versions also exported point results that way, with an empty high bound.
constexpr std::uint8_t kEndOfResults = 0xFF;
constexpr std::uint8_t kPointResultsTag = 0x80;     // Precedes a PointResults::Page.
constexpr std::uint8_t kResultHasSlotsFlag = 0x40;  // Added to the code.
// A client keeps buffers up to this size for its next requests.
constexpr std::size_t kMaxRetainedKeyBytes = std::size_t{16} << 10;

}  // namespace

std::span<const ClientResults::MutationResult> ClientResults::FindResults(
    std::uint64_t sequence) const {
  const auto first = results_.begin() + static_cast<std::ptrdiff_t>(CountResultsBelow(sequence));
  auto last = first;
  while (last != results_.end() && last->sequence == sequence) ++last;
  if (first == last || finished_.Contains(sequence)) return {};
  return {first, last};
}

KeyRegion ClientResults::GetRegion(const MutationResult& result) const {
  return {{std::string(GetKey(result)), std::string(GetHigh(result))}, GetSlots(result)};
}

std::size_t ClientResults::GetSizeBytes() const {
  return sizeof(ClientResults) + std::span(results_).size_bytes() + keys_.size() +
         point_results_.pages().size_bytes() + std::span(finished_.intervals()).size_bytes();
}

void ClientResults::Export(const KeyRegion& region, std::string& output) const {
  format::AppendVarint(output, finished_.low_water_mark());
  format::AppendVarint(output, newest_send_time_us_);
  AppendIntervalLengths(output, finished_.ListIntervalLengths());
  for (const PointResults::Page& page : point_results_.pages()) {
    output.push_back(static_cast<char>(kPointResultsTag));
    format::AppendVarint(output, page.index);
    format::AppendVarint(output, page.executed_bits);
    format::AppendVarint(output, page.conflict_bits);
  }
  for (const MutationResult& result : results_) {
    if (finished_.Contains(result.sequence) || !region.Overlaps(GetRegion(result))) continue;
    const bool has_slots = result.slots_size != 0;
    output.push_back(static_cast<char>(has_slots ? kResultHasSlotsFlag : 0));
    format::AppendVarint(output, result.sequence);
    format::AppendSizedBytes(output, GetKey(result));
    format::AppendSizedBytes(output, GetHigh(result));
    if (has_slots) format::AppendVarint(output, GetSlots(result).bits());
  }
  output.push_back(static_cast<char>(kEndOfResults));
}

void ClientResults::Update(std::uint64_t low_water_mark,
                           std::span<const std::uint64_t> interval_lengths,
                           std::uint64_t newest_send_time_us) {
  newest_send_time_us_ = std::max(newest_send_time_us_, newest_send_time_us);
  finished_.Add(low_water_mark, interval_lengths);
  RemoveFinishedPointResults();
  std::size_t finished_count = CountResultsBelow(finished_.low_water_mark());
  for (const auto& [begin, end] : finished_.intervals()) {
    finished_count += CountResultsBelow(end) - CountResultsBelow(begin);
  }
  if (finished_count * 2 > results_.size()) RemoveFinishedResults();
}

void ClientResults::AddResult(std::uint64_t sequence, std::string_view key, std::string_view high,
                              StatusCode code, SlotMask slots) {
  if (high.empty()) return point_results_.AddResult(sequence, code);
  MutationResult result{sequence, static_cast<std::uint32_t>(keys_.size()),
                        static_cast<std::uint16_t>(key.size()),
                        static_cast<std::uint16_t>(high.size())};
  const std::size_t slots_offset = keys_.append(key).append(high).size();
  if (!slots.IsAll()) format::AppendVarint(keys_, slots.bits());
  result.slots_size = static_cast<std::uint8_t>(keys_.size() - slots_offset);
  auto position = results_.begin() + static_cast<std::ptrdiff_t>(CountResultsBelow(sequence));
  while (position != results_.end() && position->sequence == sequence) ++position;
  results_.insert(position, result);
}

void ClientResults::Merge(format::ByteReader& reader) {
  const std::uint64_t low_water_mark = reader.ReadVarint();
  const std::uint64_t newest_send_time_us = reader.ReadVarint();
  Update(low_water_mark, ReadIntervalLengths(reader), newest_send_time_us);
  for (std::uint8_t code = 0; !reader.failed() && (code = reader.ReadByte()) != kEndOfResults;) {
    if (code == kPointResultsTag) {
      PointResults::Page page{reader.ReadVarint()};
      page.executed_bits = reader.ReadVarint();
      page.conflict_bits = reader.ReadVarint();
      point_results_.AddPage(page);
      continue;
    }
    const std::uint64_t sequence = reader.ReadVarint();
    const std::string_view key = reader.ReadSizedBytes();
    const std::string_view high = reader.ReadSizedBytes();
    const SlotMask slots =
        (code & kResultHasSlotsFlag) != 0 ? SlotMask(reader.ReadVarint()) : SlotMask::All();
    const bool is_known = absl::c_any_of(FindResults(sequence), [&](const MutationResult& result) {
      return GetKey(result) == key && GetHigh(result) == high && GetSlots(result) == slots;
    });
    if (finished_.Contains(sequence) || is_known) continue;
    AddResult(sequence, key, high, static_cast<StatusCode>(code & ~kResultHasSlotsFlag), slots);
  }
  RemoveFinishedPointResults();
}

std::string_view ClientResults::GetKey(const MutationResult& result) const {
  return std::string_view(keys_).substr(result.key_offset, result.key_size);
}

std::string_view ClientResults::GetHigh(const MutationResult& result) const {
  return std::string_view(keys_).substr(result.key_offset + result.key_size, result.high_size);
}

SlotMask ClientResults::GetSlots(const MutationResult& result) const {
  if (result.slots_size == 0) return SlotMask::All();
  const std::size_t offset = result.key_offset + result.key_size + result.high_size;
  return SlotMask(format::ByteReader(std::string_view(keys_).substr(offset)).ReadVarint());
}

std::size_t ClientResults::CountResultsBelow(std::uint64_t sequence) const {
  if (results_.empty() || results_.back().sequence < sequence) return results_.size();
  const auto is_below = [sequence](const MutationResult& result) {
    return result.sequence < sequence;
  };
  return absl::c_partition_point(results_, is_below) - results_.begin();
}

void ClientResults::RemoveFinishedPointResults() {
  point_results_.RemoveResults(0, finished_.low_water_mark());
  for (const auto& [begin, end] : finished_.intervals()) point_results_.RemoveResults(begin, end);
}

void ClientResults::RemoveFinishedResults() {
  std::erase_if(results_, [this](const MutationResult& result) {
    return finished_.Contains(result.sequence);
  });
  std::string kept_keys;
  for (MutationResult& result : results_) {
    const std::size_t offset =
        std::exchange(result.key_offset, static_cast<std::uint32_t>(kept_keys.size()));
    kept_keys.append(keys_, offset, result.key_size + result.high_size + result.slots_size);
  }
  keys_.assign(kept_keys);  // Keeps the capacity.
  if (results_.empty() && keys_.capacity() > kMaxRetainedKeyBytes) {
    keys_.shrink_to_fit();
    results_.shrink_to_fit();
  }
}

}  // namespace rpstore::bucket
