#include "workload/history/file_checker.h"

#include <algorithm>
#include <atomic>
#include <thread>

#include "base/error.h"
#include "workload/history/history_file.h"
#include "workload/random_stream.h"

namespace rpstore::history {
namespace {

Status ReadHistoryFiles(const std::vector<std::string>& paths,
                        const std::function<void(const Operation&)>& consume) {
  for (std::uint32_t index = 0; index < paths.size(); ++index) {
    RP_RETURN_IF_ERROR(ReadHistoryFile(paths[index], [&](Operation& operation) {
      operation.clock = index;
      consume(operation);
    }));
  }
  return Status::Ok();
}

// Reservoir-samples the keys of the history to find ranges with equal numbers of events.
class KeySampler {
 public:
  void AddKey(const std::string& key) {
    const std::uint64_t slot = random_.DrawBelow(++event_count_);
    if (samples_.size() < kSampleCount) {
      samples_.push_back(key);
    } else if (slot < kSampleCount) {
      samples_[slot] = key;
    }
  }

  std::vector<KeyRange> CutKeySpace(const FileCheckOptions& options) {
    const std::uint64_t pass_count = event_count_ * kBytesPerEvent / options.memory_limit_bytes + 1;
    const std::uint64_t range_count = std::min<std::uint64_t>(
        samples_.size(), options.thread_count * std::max(pass_count, options.shard.count));
    std::sort(samples_.begin(), samples_.end());
    std::vector<KeyRange> ranges = {KeyRange::All()};
    for (std::uint64_t index = 1; index < range_count; ++index) {
      const std::string& cut = samples_[index * samples_.size() / range_count];
      if (cut == ranges.back().low) continue;
      ranges.back().high = cut;
      ranges.push_back({cut, GetEndKey()});
    }
    return ranges;
  }

 private:
  static constexpr std::size_t kSampleCount = 65536;
  // An event, and the map node of its key if every key is used once.
  static constexpr std::uint64_t kBytesPerEvent = 200;

  workload::RandomStream random_{0};
  std::uint64_t event_count_ = 0;
  std::vector<std::string> samples_;
};

Result<CheckReport> CheckRange(const std::vector<std::string>& paths, const CheckOptions& options) {
  Checker checker(options);
  Status status =
      ReadHistoryFiles(paths, [&](const Operation& operation) { checker.AddOperation(operation); });
  if (!status.ok()) return MakeError(std::move(status));
  return checker.Finish();
}

}  // namespace

Result<CheckReport> CheckHistoryFiles(const std::vector<std::string>& paths,
                                      const FileCheckOptions& options) {
  if (options.thread_count == 0 || options.memory_limit_bytes == 0) {
    return MakeError(StatusCode::kInvalidArgument,
                     "thread count {} and memory limit {} must be positive", options.thread_count,
                     options.memory_limit_bytes);
  }
  KeySampler sampler;
  Status status = ReadHistoryFiles(paths, [&](const Operation& operation) {
    sampler.AddKey(operation.key);
    for (const ObservedRecord& record : operation.records) sampler.AddKey(record.key);
  });
  if (!status.ok()) return MakeError(std::move(status));

  const std::vector<KeyRange> ranges = sampler.CutKeySpace(options);
  std::vector<Result<CheckReport>> reports(ranges.size());
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::jthread> threads;
  while (threads.size() < std::min(options.thread_count, ranges.size())) {
    threads.emplace_back([&] {
      for (std::size_t index = next_index++; index < ranges.size(); index = next_index++) {
        if (!options.shard.Owns(index)) continue;
        reports[index] =
            CheckRange(paths, {options.clock_error, ranges[index], options.enforces_deadlines});
      }
    });
  }
  threads.clear();

  CheckReport total;
  for (const Result<CheckReport>& report : reports) {
    if (!report) return report;
    total.Merge(*report);
  }
  return total;
}

}  // namespace rpstore::history
