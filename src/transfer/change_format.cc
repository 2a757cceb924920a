#include "transfer/change_format.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/error.h"
#include "base/shard_filter.h"
#include "transfer/record_output.h"

namespace rpstore {
namespace {

void AppendInterval(const KeyInterval& interval, std::string& output) {
  output += '{';
  AppendJsonMember("from", interval.from, output);
  output += ',';
  if (interval.to) {
    AppendJsonMember("to", *interval.to, output);
  } else {
    output += "\"to\":null";
  }
  output += '}';
}

void AppendIntervalLine(std::string_view kind, const KeyInterval& interval, std::string& output) {
  output += fmt::format("{{\"{}\":", kind);
  AppendInterval(interval, output);
  output += "}\n";
}

// Appends `"name":[...],`.
template <typename Element>
void AppendArrayMember(std::string_view name, const std::vector<Element>& elements,
                       void (*append_element)(const Element&, std::string&), std::string& output) {
  output += fmt::format("\"{}\":[", name);
  for (const Element& element : elements) {
    if (&element != &elements.front()) output += ',';
    append_element(element, output);
  }
  output += "],";
}

}  // namespace

Result<Shard> ParseShard(std::string_view text) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), '/');
  Shard shard;
  if (parts.size() != 2 || !absl::SimpleAtoi(parts[0], &shard.index) ||
      !absl::SimpleAtoi(parts[1], &shard.count)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the shard is \"{}\", not an index and a count such as 3/16", text);
  }
  if (Status status = ValidateShard(shard); !status.ok()) return MakeError(status);
  return shard;
}

void AppendChangeLines(const ChangeBatch& batch, std::string& output) {
  std::vector<std::pair<std::string_view, const KeyInterval*>> intervals;
  intervals.reserve(batch.erased.size() + batch.lost.size());
  for (const KeyInterval& interval : batch.erased) intervals.emplace_back("erase", &interval);
  for (const KeyInterval& interval : batch.lost) intervals.emplace_back("lost", &interval);
  std::ranges::sort(intervals, {},
                    [](const auto& entry) -> std::string_view { return entry.second->from; });
  auto next = intervals.begin();
  for (const Record& record : batch.records) {
    for (; next != intervals.end() && next->second->from <= record.key; ++next) {
      AppendIntervalLine(next->first, *next->second, output);
    }
    AppendJsonRecord(record, output);
    output += '\n';
  }
  for (; next != intervals.end(); ++next) AppendIntervalLine(next->first, *next->second, output);
}

void AppendChangeObject(const ChangeBatch& batch, bool is_complete, std::string& output) {
  output += '{';
  AppendArrayMember("erased", batch.erased, AppendInterval, output);
  AppendArrayMember("lost", batch.lost, AppendInterval, output);
  AppendArrayMember("records", batch.records, AppendJsonRecord, output);
  AppendJsonMember("cursor", batch.cursor, output);
  output += fmt::format(",\"complete\":{}}}", is_complete);
}

}  // namespace rpstore
