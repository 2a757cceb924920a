#include "workload/bench/insert_driver.h"

#include "workload/parcel/record_formatter.h"

namespace rpstore::workload {
namespace {

constexpr std::uint64_t kMaxPendingInserts = 2'000'000;
constexpr std::uint64_t kMaxExceptions = 10'000'000;
constexpr std::size_t kSlicesAhead = 3;
constexpr std::chrono::milliseconds kPollInterval(20);
// Scans that start within this time of an acknowledgment are checked against its exact time.
constexpr std::int64_t kEntryRetentionNs = 2 * kSecondNs;

class InsertDriver {
 public:
  InsertDriver(const RunContext& context, InsertLedger& ledger, const StoreClients& writers)
      : context_(context), options_(context.options), ledger_(ledger), writers_(writers) {}

  void Run() {
    const std::jthread producer([this] { ProduceSlices(); });
    if (options_.closed_loop) return RunClosedLoop();
    // Sending costs less than half of what the client's I/O thread spends on an insert.
    std::vector<std::jthread> senders((options_.insert_thread_count + 1) / 2);
    for (std::jthread& sender : senders) sender = std::jthread([this] { RunOpenLoop(); });
  }

 private:
  struct Request {
    std::vector<LedgerEntry*> entries;
    std::vector<Mutation> records;
  };

  // A closed-loop writer has one of these for each request that it keeps pending.
  struct RequestChain {
    StoreClient& writer;
    RecordFormatter formatter;
  };

  void ProduceSlices() {
    // Long enough to amortize one pass over the routes.
    const double slice_records =
        std::max<double>(20'000, 4 * context_.dataset.options().route_count);
    const double slice_seconds = slice_records / context_.dataset.options().live_rate;
    const DatasetTime step = options_.closed_loop
                                 ? std::llround(slice_seconds * kDatasetSecond)
                                 : std::llround(kSecondNs * context_.GetSpeed()) + 1;
    const DatasetTime end_position = options_.closed_loop
                                         ? std::numeric_limits<DatasetTime>::max()
                                         : context_.GetScheduledPosition(context_.GetEndNs());
    ArrivalSchedule schedule(context_.dataset, options_.writer_count, options_.shard,
                             context_.start_position);
    for (DatasetTime position = context_.start_position; position < end_position;) {
      if (ledger_.CountExceptions() > kMaxExceptions ||
          (options_.closed_loop && context_.clock.ReadNs() >= context_.GetEndNs())) {
        ledger_.Abort();
        break;
      }
      if (ledger_.WaitForDemand(kSlicesAhead, kPollInterval)) {
        position = std::min(position + step, end_position);
        ledger_.AddSlice(schedule.TakeArrivals(position), position);
      }
      ledger_.RetireSlices(kEntryRetentionNs);
    }
    ledger_.Close();
    while (ledger_.RetireSlices(context_.clock.ReadNs() < context_.GetEndNs() ? kEntryRetentionNs
                                                                              : 0)) {
      std::this_thread::sleep_for(kPollInterval);
    }
  }

  Request TakeRequest(RecordFormatter& formatter) {
    Request request{ledger_.TakeEntries(options_.batch_size)};
    request.records.reserve(request.entries.size());
    for (const LedgerEntry* entry : request.entries) {
      const RecordId id = RecordId::Unpack(entry->arrival.packed_id);
      request.records.push_back(formatter.MakeInsert(context_.dataset.GetRecord(id)));
    }
    return request;
  }

  // The driver may be destroyed as soon as the last entry is completed, unless `chain` is set.
  void SendRequest(Request request, std::int64_t scheduled_ns, StoreClient& writer,
                   RequestChain* chain) {
    for (LedgerEntry* entry : request.entries) entry->scheduled_ns = scheduled_ns;
    if (options_.batch_size == 1) {
      writer.Insert(std::move(request.records[0]),
                    [this, chain, entry = request.entries[0]](const Status& status) {
                      ledger_.CompleteEntry(*entry, status);
                      if (chain != nullptr) ContinueChain(*chain);
                    });
      return;
    }
    writer.InsertBatch(
        std::move(request.records),
        [this, chain, entries = std::move(request.entries)](const std::vector<Status>& statuses) {
          for (std::size_t index = 0; index < entries.size(); ++index) {
            ledger_.CompleteEntry(*entries[index], statuses[index]);
          }
          if (chain != nullptr) ContinueChain(*chain);
        });
  }

  void RunOpenLoop() {
    RecordFormatter formatter(context_.dataset);
    while (true) {
      // The wait counts as latency, which runs from the scheduled time.
      while (ledger_.CountPending() > kMaxPendingInserts)
        std::this_thread::sleep_for(kPollInterval);
      Request request = TakeRequest(formatter);
      if (request.entries.empty()) return;
      const Arrival last = request.entries.back()->arrival;
      const std::int64_t scheduled_ns = context_.GetScheduledTimeNs(last.time);
      context_.clock.SleepUntil(scheduled_ns);
      SendRequest(std::move(request), scheduled_ns, *writers_[last.writer / options_.shard.count],
                  nullptr);
    }
  }

  void RunClosedLoop() {
    std::vector<RequestChain> chains;
    for (std::uint64_t index = 0; index < writers_.size() * options_.pipeline_depth; ++index) {
      chains.push_back({*writers_[index % writers_.size()], RecordFormatter(context_.dataset)});
    }
    active_chain_count_ = chains.size();
    context_.clock.SleepUntil(0);
    for (RequestChain& chain : chains) ContinueChain(chain);
    while (active_chain_count_ > 0) std::this_thread::sleep_for(kPollInterval);
  }

  void ContinueChain(RequestChain& chain) {
    Request request = TakeRequest(chain.formatter);
    if (request.entries.empty()) {
      --active_chain_count_;
    } else {
      SendRequest(std::move(request), context_.clock.ReadNs(), chain.writer, &chain);
    }
  }

  const RunContext& context_;
  const BenchOptions& options_;
  InsertLedger& ledger_;
  const StoreClients& writers_;
  std::atomic<std::size_t> active_chain_count_ = 0;
};

}  // namespace

Measurements RunInserts(const RunContext& context, InsertLedger& ledger,
                        const StoreClients& writers) {
  InsertDriver(context, ledger, writers).Run();
  Measurements measurements = ledger.GetMeasurements();
  if (ledger.CountExceptions() > kMaxExceptions) measurements.counters["aborted_shards"] = 1;
  return measurements;
}

}  // namespace rpstore::workload
