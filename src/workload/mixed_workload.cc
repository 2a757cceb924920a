#include "workload/mixed_workload.h"

#include <deque>

#include "workload/history/history_file.h"
#include "workload/option_range.h"
#include "workload/random_stream.h"
#include "workload/run_clock.h"

namespace rpstore::workload {
namespace {

using history::Operation;

class MixedClient {
 public:
  MixedClient(const MixedOptions& options, const RunClock& clock, history::HistoryWriter& history,
              std::uint64_t index, std::unique_ptr<Client> client)
      : options_(options),
        clock_(clock),
        history_(history),
        client_(std::move(client)),
        id_(index * options.shard.count + options.shard.index),
        random_(DeriveSeed(options.seed, id_)) {}

  void RunUntil(std::int64_t end_ns) {
    const double rate = options_.rate / static_cast<double>(options_.client_count);
    for (std::int64_t now_ns = clock_.ReadNs(); now_ns < end_ns; now_ns = clock_.ReadNs()) {
      RunRandomOperation();
      clock_.SleepUntil(std::min(end_ns, now_ns + random_.DrawIntervalNs(rate)));
    }
  }

  Status ScanAllKeys() {
    constexpr std::uint64_t kKeysPerScan = 10'000;
    constexpr std::int64_t kRetryTimeoutNs = 30 * kSecondNs;
    for (std::uint64_t index = 0; index < options_.key_count; index += kKeysPerScan) {
      const std::int64_t deadline_ns = clock_.ReadNs() + kRetryTimeoutNs;
      while (true) {
        const Status status = RunScan({FormatKey(index), FormatKey(index + kKeysPerScan)});
        if (status.ok()) break;
        if (clock_.ReadNs() > deadline_ns) return status.AddContext("final scan");
        std::this_thread::sleep_for(std::chrono::milliseconds(100));
      }
    }
    return Status::Ok();
  }

  const MixedSummary& summary() const { return summary_; }

 private:
  std::string FormatKey(std::uint64_t index) const {
    return fmt::format("mixed{}/{:09}", options_.seed, index);
  }

  // A quarter of the operations reuse the client's last key, which tests reading its own writes,
  // and a quarter go to a few keys for which all clients contend.
  std::uint64_t DrawKeyIndex() {
    constexpr std::uint64_t kHotKeyCount = 16;
    const std::uint64_t choice = random_.DrawBelow(4);
    if (choice == 1)
      key_index_ = random_.DrawBelow(kHotKeyCount) * options_.key_count / kHotKeyCount;
    if (choice > 1) key_index_ = random_.DrawBelow(options_.key_count);
    return key_index_;
  }

  // Returns a range around key `index` whose length is log-uniform up to `max_length`.
  ScanOptions DrawRange(std::uint64_t index, double max_length) {
    const auto length = static_cast<std::uint64_t>(std::pow(max_length, random_.DrawFraction()));
    const std::uint64_t first = index - std::min(index, random_.DrawBelow(length));
    return {FormatKey(first), FormatKey(first + length)};
  }

  void RunRandomOperation() {
    const std::uint64_t index = DrawKeyIndex();
    const std::uint64_t percentile = random_.DrawBelow(100);
    if (percentile < 30) return RunWrites({MakeMutation(Mutation::Kind::kPut, index)});
    if (percentile < 45) return RunWrites({MakeMutation(Mutation::Kind::kInsert, index)});
    if (percentile < 55) return RunWrites({MakeMutation(Mutation::Kind::kErase, index)});
    if (percentile < 59) {
      return RunWrites({MakeMutation(Mutation::Kind::kPut, index),
                        MakeMutation(Mutation::Kind::kInsert, DrawKeyIndex()),
                        MakeMutation(Mutation::Kind::kErase, DrawKeyIndex())});
    }
    if (percentile < 60) return RunEraseRange(DrawRange(index, 50));
    if (percentile < 85) return RunGet(FormatKey(index));
    ScanOptions scan = DrawRange(index, 500);
    scan.reverse = random_.DrawBelow(4) == 0;
    if (random_.DrawBelow(4) == 0) scan.limit = 1 + random_.DrawBelow(50);
    if (random_.DrawBelow(3) == 0)
      history::SelectValueClass(DrawValueClass(), random_.DrawBelow(2) == 0, scan);
    static_cast<void>(RunScan(scan));
  }

  history::ValueClass DrawValueClass() { return random_.DrawBelow(history::kMaxValueClass + 1); }

  // Every value is unique, so a read identifies its write.
  Mutation MakeMutation(Mutation::Kind kind, std::uint64_t index) {
    if (kind == Mutation::Kind::kErase) return {kind, FormatKey(index)};
    const std::string tag = fmt::format("{}.{}", id_, ++write_count_);
    const history::ValueClass value_class = DrawValueClass();
    const std::size_t json_bytes = history::MakeClassifiedValue(value_class, "").size();
    const std::size_t text_bytes = std::max(options_.value_bytes, json_bytes) - json_bytes;
    return {kind, FormatKey(index),
            history::MakeClassifiedValue(value_class, fmt::format("{:-<{}}", tag, text_bytes))};
  }

  void RunWrites(const std::vector<Mutation>& mutations) {
    const std::int64_t start_ns = clock_.ReadNs();
    const std::vector<Status> statuses = client_->Write(mutations);
    for (std::size_t index = 0; index < mutations.size(); ++index) {
      RecordResult(Operation::BeginWrite(id_, start_ns, mutations[index]), statuses[index]);
    }
  }

  void RunEraseRange(const ScanOptions& range) {
    Operation operation = Operation::BeginEraseRange(id_, clock_.ReadNs(), range.from, range.to);
    RecordResult(std::move(operation), client_->EraseRange(range.from, range.to));
  }

  void RunGet(const std::string& key) {
    Operation operation = Operation::BeginGet(id_, clock_.ReadNs(), key);
    RecordResult(std::move(operation), client_->Get(key));
  }

  Status RunScan(const ScanOptions& scan) {
    Operation operation = Operation::BeginScan(id_, clock_.ReadNs(), scan);
    const Result<ScanResult> result = client_->Scan(scan);
    RecordResult(std::move(operation), result);
    return result ? Status::Ok() : result.error();
  }

  template <typename Outcome>
  void RecordResult(Operation operation, const Outcome& outcome) {
    operation.Complete(clock_.ReadNs(), outcome);
    history_.AppendOperation(operation);
    ++summary_.operation_count;
    if (!history::IsAnswer(operation.status)) ++summary_.failed_count;
  }

  const MixedOptions& options_;
  const RunClock& clock_;
  history::HistoryWriter& history_;
  std::unique_ptr<Client> client_;
  std::uint64_t id_;
  RandomStream random_;
  std::uint64_t key_index_ = 0;
  std::uint64_t write_count_ = 0;
  MixedSummary summary_;
};

Status ValidateOptions(const MixedOptions& options) {
  RP_RETURN_IF_ERROR(ValidateRange("--clients", options.client_count, 1, 1000));
  RP_RETURN_IF_ERROR(ValidateRange("--keys", options.key_count, 1, 100'000'000));
  RP_RETURN_IF_ERROR(ValidateRange("--value-bytes", options.value_bytes, 0, kMaxValueBytes));
  RP_RETURN_IF_ERROR(ValidateRange("--duration in seconds", ToSeconds(options.duration), 0, 1e7));
  return ValidateRange("--rate", options.rate, 1, 1e7);
}

}  // namespace

Result<MixedSummary> RunMixedWorkload(const MixedOptions& options,
                                      const ClientOpener& open_client) {
  if (Status status = ValidateOptions(options); !status.ok()) return MakeError(std::move(status));
  const auto history = history::HistoryWriter::Create(options.history_path);
  if (!history) return MakeError(history.error());
  const RunClock clock(0);
  std::deque<MixedClient> clients;
  for (std::uint64_t index = 0; index < options.client_count; ++index) {
    auto client = open_client();
    if (!client) return MakeError(client.error());
    clients.emplace_back(options, clock, **history, index, std::move(*client));
  }
  const std::int64_t end_ns = clock.ReadNs() + options.duration.count();
  std::deque<std::jthread> threads;
  for (MixedClient& client : clients)
    threads.emplace_back([&client, end_ns] { client.RunUntil(end_ns); });
  threads.clear();

  Status scan_status = clients.front().ScanAllKeys();
  if (Status status = (*history)->Close(); !status.ok()) return MakeError(std::move(status));
  if (!scan_status.ok()) return MakeError(std::move(scan_status));
  MixedSummary summary;
  for (const MixedClient& client : clients) {
    summary.operation_count += client.summary().operation_count;
    summary.failed_count += client.summary().failed_count;
  }
  return summary;
}

}  // namespace rpstore::workload
