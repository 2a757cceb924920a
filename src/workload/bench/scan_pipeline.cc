#include "workload/bench/scan_pipeline.h"

#include <pthread.h>
#include <unistd.h>

#include "workload/bench/scan_verifier.h"
#include "workload/parcel/record_formatter.h"

namespace rpstore::workload {
namespace {

// As for the writers' threads. At a lower priority, answers accumulate while the writers are busy,
// and their page faults take a tenth of the generator's CPU time.
constexpr int kVerifierNiceIncrement = 5;

std::uint64_t GetCapacityCost(const ScanPlan& plan) {
  constexpr std::uint64_t kOverheadRecords = 200;
  return plan.record_count + kOverheadRecords;
}

}  // namespace

ScanPipeline::ScanPipeline(const RunContext& context, const InsertLedger& ledger,
                           const StoreClients& scanners, std::uint64_t max_pending_records,
                           Recorder recorder)
    : context_(context),
      ledger_(ledger),
      scanners_(scanners),
      max_pending_records_(max_pending_records),
      recorder_(std::move(recorder)) {
  for (const auto& scanner : scanners) idle_scanners_.push_back(scanner.get());
  while (threads_.size() < context.options.scan_thread_count) {
    threads_.emplace_back([this] { VerifyAnswers(); });
  }
}

void ScanPipeline::SendScan(const ScanPlan& plan, std::int64_t scheduled_ns) {
  ScanOptions range = RecordFormatter(context_.dataset).MakeScan(plan.interval);
  context_.clock.SleepUntil(scheduled_ns);
  std::unique_lock lock(mutex_);
  capacity_available_.wait(lock, [this] { return pending_records_ < max_pending_records_; });
  pending_records_ += GetCapacityCost(plan);
  const bool was_idle = !idle_scanners_.empty();
  StoreClient* scanner =
      was_idle ? idle_scanners_.front() : scanners_[next_busy_scanner_++ % scanners_.size()].get();
  if (was_idle) idle_scanners_.pop_front();
  lock.unlock();

  const std::int64_t start_ns = context_.clock.ReadNs();
  scanner->Scan(std::move(range), [=, this](Result<ScanResult> result) {
    const std::int64_t end_ns = context_.clock.ReadNs();
    const std::lock_guard callback_lock(mutex_);
    if (was_idle) idle_scanners_.push_back(scanner);
    answers_.push_back({plan, scheduled_ns, start_ns, end_ns, std::move(result)});
    answer_available_.notify_one();
  });
}

void ScanPipeline::VerifyAnswers() {
  // A SCHED_BATCH thread does not preempt the I/O thread that wakes it.
  const sched_param parameters{};
  pthread_setschedparam(pthread_self(), SCHED_BATCH, &parameters);
  std::ignore = nice(kVerifierNiceIncrement);  // On Linux this affects only the calling thread.
  Measurements measurements;
  std::unique_lock lock(mutex_);
  while (true) {
    answer_available_.wait(lock, [this] { return is_finished_ || !answers_.empty(); });
    if (answers_.empty()) break;
    CompletedScan scan = std::move(answers_.front());
    answers_.pop_front();
    lock.unlock();
    if (scan.result) {
      VerifyScan(context_, ledger_,
                 {scan.plan.interval, scan.start_ns, scan.end_ns, scan.result->records},
                 measurements);
    }
    recorder_(scan, measurements);
    scan.result = ScanResult();  // Frees the buffers outside the lock.
    lock.lock();
    pending_records_ -= GetCapacityCost(scan.plan);
    capacity_available_.notify_all();
  }
  measurements_.Merge(measurements);
}

Measurements ScanPipeline::Finish() {
  {
    std::unique_lock lock(mutex_);
    capacity_available_.wait(lock, [this] { return pending_records_ == 0; });
    is_finished_ = true;
  }
  answer_available_.notify_all();
  threads_.clear();
  return std::move(measurements_);
}

}  // namespace rpstore::workload
