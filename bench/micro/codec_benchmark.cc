// Size and speed of the block codecs, on the 50,000 records of the largest scan.

#include <fmt/core.h>

#include "format/block_builder.h"
#include "micro/counters.h"
#include "micro/sample_records.h"

namespace rpstore::bench {
namespace {

void MeasureEncoding(benchmark::State& state, const std::string& sample, BlockOptions options) {
  const std::span<const Entry> entries = GetSampleEntries(sample);
  std::vector<Slice> blocks;
  while (state.KeepRunning()) blocks = EncodeBlocks(entries, options);
  double encoded_bytes = 0;
  for (const Slice& block : blocks) encoded_bytes += block.size();
  state.counters["bytes"] = encoded_bytes / entries.size();
  state.counters["raw_bytes"] = 1.0 * CountRawBytes(entries) / entries.size();
  ReportTimePerRecord(state, entries.size());
}

// Every `overlay_period`th record, if that is not 0, is in a newer run.
void MeasureDecoding(benchmark::State& state, const std::string& sample, BlockOptions options,
                     std::size_t overlay_period) {
  const std::span<const Entry> entries = GetSampleEntries(sample);
  std::vector<Entry> overlay;
  std::vector<Entry> base;
  for (std::size_t index = 0; index < entries.size(); ++index) {
    (overlay_period != 0 && index % overlay_period == 0 ? overlay : base).push_back(entries[index]);
  }
  const KeyRange all = KeyRange::All();
  const std::vector<BlockRun> runs = {{all, EncodeBlocks(overlay, options)},
                                      {all, EncodeBlocks(base, options)}};
  while (state.KeepRunning()) benchmark::DoNotOptimize(DecodeRuns(runs, all).value());
  const DecodedEntries decoded = DecodeRuns(runs, all).value();
  if (!std::equal(entries.begin(), entries.end(), decoded.entries.begin(), decoded.entries.end())) {
    state.SkipWithError("the decoded entries differ from the encoded ones");
  }
  ReportTimePerRecord(state, entries.size());
}

bool RegisterCodecBenchmarks() {
  for (const std::string& sample : ListSampleNames()) {
    for (const auto& [codec_name, codec] :
         {std::pair("none", BlockCodec::kNone), std::pair("lz4", BlockCodec::kLz4),
          std::pair("zstd", BlockCodec::kZstd), std::pair("columns", BlockCodec::kColumns)}) {
      for (const std::size_t kibibytes : {4, 16, 32, 64, 128}) {
        const std::string name = fmt::format("{}/{}/{}KiB", sample, codec_name, kibibytes);
        const BlockOptions options{codec, kibibytes << 10};
        benchmark::RegisterBenchmark(("Encode/" + name).c_str(), MeasureEncoding, sample, options);
        benchmark::RegisterBenchmark(("Decode/" + name).c_str(), MeasureDecoding, sample, options,
                                     0);
        benchmark::RegisterBenchmark(("Merge/" + name).c_str(), MeasureDecoding, sample, options,
                                     50);
      }
    }
  }
  return true;
}

[[maybe_unused]] const bool kRegistered = RegisterCodecBenchmarks();

}  // namespace
}  // namespace rpstore::bench
