#include "micro/sample_records.h"

#include <algorithm>
#include <cmath>
#include <deque>
#include <map>

#include <fmt/core.h>

#include "format/byte_coding.h"
#include "workload/parcel/record_formatter.h"

namespace rpstore::bench {
namespace {

using workload::RandomStream;
using ValueGenerator = std::string (*)(RandomStream& random, std::string_view key);

// Returns a word from a vocabulary of `word_count` pronounceable words with Zipf frequencies.
std::string DrawWord(RandomStream& random, double word_count) {
  RandomStream letters(static_cast<std::uint64_t>(std::pow(word_count, random.DrawFraction())));
  std::string word;
  for (std::uint64_t count = 2 + letters.DrawBelow(3); count > 0; --count) {
    word += {"bcdfghklmnprstvw"[letters.DrawBelow(16)], "aeiou"[letters.DrawBelow(5)]};
  }
  return word;
}

// Has names, a UUID, signed numbers of any length, part of the key, and optional members.
std::string MakeIrregularJson(RandomStream& random, std::string_view key) {
  std::string value =
      fmt::format(R"({{"parcel": "{}", "trace": ")", key.substr(key.rfind('/') + 1));
  for (const int digits : {8, 4, 4, 4, 12}) {
    value += fmt::format("{:0{}x}-", random.DrawBits() >> (64 - 4 * digits), digits);
  }
  value.back() = '"';
  value += R"(, "recipient": ")" + DrawWord(random, 500);
  value += " " + DrawWord(random, 20000);
  value += R"(", "city": ")" + DrawWord(random, 300) + '"';
  if (random.DrawBelow(4) == 0) value += R"(, "fragile": true)";
  value += fmt::format(R"(, "celsius": {:.1f})", random.DrawFraction() * 50 - 15);
  if (random.DrawBelow(10) == 0) value += R"(, "note": ")" + DrawWord(random, 50) + '"';
  return value + "}";
}

std::string MakeCsvRow(RandomStream& random, std::string_view /*key*/) {
  std::string value;
  for (int column = 0; column < 6; ++column) {
    value += DrawWord(random, 4 << column);
    value += fmt::format(",{:.{}f},", std::exp(random.DrawFraction() * 10), column % 3);
  }
  return value;
}

std::string MakeFreeText(RandomStream& random, std::string_view /*key*/) {
  std::string value;
  for (std::uint64_t count = 10 + random.DrawBelow(24); count > 0; --count) {
    value += DrawWord(random, 5000);
    value += random.DrawBelow(10) == 0 ? ", " : " ";
  }
  return value;
}

// Tagged varints and strings, as in Protocol Buffers.
std::string MakeBinaryMessage(RandomStream& random, std::string_view /*key*/) {
  std::string value;
  for (int field = 1; field < 16; ++field) {
    value += static_cast<char>(field << 3);
    if (field % 2 == 0) {
      format::AppendSizedBytes(value, DrawWord(random, field * 4));
    } else {
      format::AppendVarint(value, random.DrawBits() >> (64 - 2 * field));
    }
  }
  return value;
}

const std::map<std::string, ValueGenerator>& GetGenerators() {
  static const std::map<std::string, ValueGenerator> generators = {
      {"parcel", nullptr}, {"random", nullptr},    {"json", MakeIrregularJson},
      {"csv", MakeCsvRow}, {"text", MakeFreeText}, {"binary", MakeBinaryMessage}};
  return generators;
}

struct Sample {
  std::deque<std::string> strings;
  std::vector<Entry> entries;
};

}  // namespace

workload::Dataset MakeParcelDataset(bool incompressible) {
  return workload::Dataset({.seed = 1,
                            .route_prefix = "ABCD-R",
                            .live_rate = 20'000,
                            .origin_unix_us = 1'799'388'000'000'000,
                            .incompressible = incompressible});
}

std::vector<std::string> ListSampleNames() {
  std::vector<std::string> names;
  for (const auto& [name, generator] : GetGenerators()) names.push_back(name);
  return names;
}

std::span<const Entry> GetSampleEntries(const std::string& name) {
  constexpr std::uint32_t kRoute = 30;
  static std::map<std::string, Sample> samples;
  Sample& sample = samples[name];
  if (!sample.entries.empty()) return sample.entries;
  const ValueGenerator generator = GetGenerators().at(name);
  const workload::Dataset dataset = MakeParcelDataset(/*incompressible=*/name == "random");
  workload::RecordFormatter formatter(dataset);
  const auto horizon = dataset.GetProductionTime({kRoute, kSampleRecordCount});
  for (const auto& record : dataset.ListRecords(dataset.GetRouteExtent(kRoute, horizon), horizon)) {
    const std::string& key = sample.strings.emplace_back(formatter.FormatKey(record));
    RandomStream random(record.content_seed);
    sample.strings.push_back(generator != nullptr ? generator(random, key)
                                                  : std::string(formatter.FormatValue(record)));
    sample.entries.push_back({key, sample.strings.back()});
  }
  return sample.entries;
}

}  // namespace rpstore::bench
