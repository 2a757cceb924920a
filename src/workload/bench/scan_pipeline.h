#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "workload/bench/insert_ledger.h"
#include "workload/bench/store_client.h"
#include "workload/parcel/scan_planner.h"

namespace rpstore::workload {

struct CompletedScan {
  ScanPlan plan;
  std::int64_t scheduled_ns = 0;
  std::int64_t start_ns = 0;
  std::int64_t end_ns = 0;
  Result<ScanResult> result;
};

// Sends scans, and verifies their answers on its own threads, after their end time is taken.
class ScanPipeline {
 public:
  // Called on a verification thread, with the measurements of that thread.
  using Recorder = std::function<void(const CompletedScan&, Measurements&)>;

  // Scans that are not yet verified hold at most about `max_pending_records` records.
  ScanPipeline(const RunContext& context, const InsertLedger& ledger, const StoreClients& scanners,
               std::uint64_t max_pending_records, Recorder recorder);

  // Waits for capacity and for `scheduled_ns`, then sends the scan through an idle scanner, if
  // there is one.
  void SendScan(const ScanPlan& plan, std::int64_t scheduled_ns);
  // Waits until every answer is verified. Must be called before destruction.
  Measurements Finish();

 private:
  void VerifyAnswers();

  const RunContext& context_;
  const InsertLedger& ledger_;
  const StoreClients& scanners_;
  const std::uint64_t max_pending_records_;
  const Recorder recorder_;

  std::mutex mutex_;
  std::condition_variable answer_available_;
  std::condition_variable capacity_available_;
  std::deque<CompletedScan> answers_;
  std::deque<StoreClient*> idle_scanners_;
  std::size_t next_busy_scanner_ = 0;
  std::uint64_t pending_records_ = 0;
  bool is_finished_ = false;
  Measurements measurements_;
  std::vector<std::jthread> threads_;
};

}  // namespace rpstore::workload
