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
// Pipelined inserts are fast enough to contend for the lock of the ledger.
constexpr std::size_t kReservedEntriesPerChain = 8;

class InsertDriver {
 public:
  InsertDriver(const RunContext& context, Shard shard, InsertLedger& ledger,
               const StoreClients& writers)
      : context_(context),
        options_(context.options),
        shard_(shard),
        ledger_(ledger),
        writers_(writers) {}

  void Run() {
    const std::jthread producer([this] { ProduceSlices(); });
    if (options_.closed_loop) return RunClosedLoop();
    // Sending costs less than a quarter of what the client's I/O thread spends on an insert.
    std::vector<std::jthread> senders((options_.insert_thread_count + 3) / 4);
    for (std::jthread& sender : senders) sender = std::jthread([this] { RunOpenLoop(); });
  }

 private:
  // A closed-loop writer has one of these for each request that it keeps pending.
  struct RequestChain {
    InsertDriver& driver;
    StoreClient& writer;
    RecordFormatter formatter;
    std::vector<LedgerEntry*> reserved_entries;  // Taken from the ledger, but not yet sent.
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
    ArrivalSchedule schedule(context_.dataset, options_.writer_count, shard_,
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

  // Calls `complete(entry, status, is_last)` for each of `entries`. A `complete` of one pointer
  // fits into the callback of an unbatched insert without an allocation.
  template <typename Complete>
  void SendRequest(LedgerEntries entries, std::int64_t scheduled_ns, StoreClient& writer,
                   RecordFormatter& formatter, Complete complete) {
    const auto make_record = [&](LedgerEntry* entry) {
      entry->scheduled_ns = scheduled_ns;
      return formatter.MakeInsert(
          context_.dataset.GetRecord(RecordId::Unpack(entry->arrival.packed_id)));
    };
    if (options_.batch_size == 1) {
      return writer.Insert(make_record(entries[0]), [complete, entry = entries[0]](Status status) {
        complete(*entry, std::move(status), true);
      });
    }
    std::vector<Mutation> records(entries.size());
    std::transform(entries.begin(), entries.end(), records.begin(), make_record);
    writer.InsertBatch(
        std::move(records), [complete, entries = std::move(entries)](std::vector<Status> statuses) {
          for (std::size_t index = 0; index < entries.size(); ++index) {
            complete(*entries[index], std::move(statuses[index]), index + 1 == entries.size());
          }
        });
  }

  void RunOpenLoop() {
    RecordFormatter formatter(context_.dataset);
    const std::int64_t interval_ns = std::chrono::nanoseconds(options_.GetWakeUpInterval()).count();
    std::int64_t wake_ns = -interval_ns;
    while (true) {
      // The wait counts as latency, which runs from the scheduled time.
      while (ledger_.CountPending() > kMaxPendingInserts)
        std::this_thread::sleep_for(kPollInterval);
      LedgerEntries entries = ledger_.TakeEntries(options_.batch_size);
      if (entries.empty()) return;
      const Arrival last = entries.back()->arrival;
      const std::int64_t scheduled_ns = context_.GetScheduledTimeNs(last.time);
      if (scheduled_ns > wake_ns) {
        wake_ns = std::max(scheduled_ns, wake_ns + interval_ns);
        context_.clock.SleepUntil(wake_ns);
      }
      // The driver may be destroyed as soon as the last entry is completed.
      SendRequest(std::move(entries), scheduled_ns, *writers_[last.writer / shard_.count],
                  formatter,
                  [&ledger = ledger_](LedgerEntry& entry, Status status, bool /*is_last*/) {
                    ledger.CompleteEntry(entry, std::move(status));
                  });
    }
  }

  void RunClosedLoop() {
    std::vector<RequestChain> chains;
    for (std::uint64_t index = 0; index < writers_.size() * options_.pipeline_depth; ++index) {
      chains.push_back(
          {*this, *writers_[index % writers_.size()], RecordFormatter(context_.dataset)});
    }
    active_chain_count_ = chains.size();
    context_.clock.SleepUntil(0);
    for (RequestChain& chain : chains) ContinueChain(chain);
    while (active_chain_count_ > 0) std::this_thread::sleep_for(kPollInterval);
  }

  LedgerEntries TakeChainEntries(RequestChain& chain) {
    if (options_.batch_size > 1 || options_.pipeline_depth == 1)
      return ledger_.TakeEntries(options_.batch_size);
    std::vector<LedgerEntry*>& reserved = chain.reserved_entries;
    if (reserved.empty()) {
      const LedgerEntries entries = ledger_.TakeEntries(kReservedEntriesPerChain);
      reserved.assign(entries.rbegin(), entries.rend());
    }
    if (reserved.empty()) return {};
    LedgerEntry* const entry = reserved.back();
    reserved.pop_back();
    return {entry};
  }

  void ContinueChain(RequestChain& chain) {
    LedgerEntries entries = TakeChainEntries(chain);
    if (entries.empty()) {
      --active_chain_count_;
      return;
    }
    SendRequest(std::move(entries), context_.clock.ReadNs(), chain.writer, chain.formatter,
                [&chain](LedgerEntry& entry, Status status, bool is_last) {
                  chain.driver.ledger_.CompleteEntry(entry, std::move(status));
                  if (is_last) chain.driver.ContinueChain(chain);
                });
  }

  const RunContext& context_;
  const BenchOptions& options_;
  const Shard shard_;
  InsertLedger& ledger_;
  const StoreClients& writers_;
  std::atomic<std::size_t> active_chain_count_ = 0;
};

}  // namespace

Measurements RunInserts(const RunContext& context, Shard shard, InsertLedger& ledger,
                        const StoreClients& writers) {
  InsertDriver(context, shard, ledger, writers).Run();
  Measurements measurements = ledger.GetMeasurements();
  if (ledger.CountExceptions() > kMaxExceptions) measurements.counters["aborted_shards"] = 1;
  return measurements;
}

}  // namespace rpstore::workload
