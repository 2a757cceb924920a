#include "workload/bench/scan_verifier.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include "base/prefetch.h"
#include "workload/parcel/record_formatter.h"

namespace rpstore::workload {
namespace {

constexpr std::ptrdiff_t kPrefetchDistance = 12;

class ScanVerifier {
 public:
  ScanVerifier(const RunContext& context, const InsertLedger& ledger, const ScanAnswer& answer,
               Measurements& measurements)
      : context_(context),
        options_(context.options),
        ledger_(ledger),
        answer_(answer),
        measurements_(measurements),
        formatter_(context.dataset),
        expiry_cutoff_(context.GetExpiryCutoff(answer.end_ns)) {}

  std::uint64_t expired_count() const { return expired_count_; }

  // Returns the first problem of the answer.
  std::optional<std::string> FindProblem() {
    const DatasetTime horizon = GetHorizon();
    const std::vector<ParcelRecord> candidates =
        context_.dataset.ListRecords(answer_.interval, horizon);
    const std::vector<std::uint64_t> refused = ListRefused(candidates);
    auto next = answer_.records.begin();
    std::uint64_t missing_count = 0;
    std::string first_missing;
    for (const ParcelRecord& candidate : candidates) {
      if (candidate.arrival_time >= horizon) continue;
      if (answer_.records.end() - next > kPrefetchDistance) {
        const auto& later = next[kPrefetchDistance];
        PrefetchBytes(later.key.data(), later.key.size());
        PrefetchBytes(later.value.data(), later.value.size());
      }
      const std::string_view key = formatter_.FormatKey(candidate);
      const int order = next == answer_.records.end() ? 1 : next->key.compare(key);
      if (order < 0) break;
      if (order > 0) {
        if (!AcceptOmission(candidate) && missing_count++ == 0) {
          first_missing = fmt::format("{} at index {}", key, next - answer_.records.begin());
        }
        continue;
      }
      if (next->value != formatter_.FormatValue(candidate)) {
        return fmt::format("has a wrong value for {}", key);
      }
      if (std::binary_search(refused.begin(), refused.end(), candidate.id.Pack())) {
        return fmt::format("contains refused record {}", key);
      }
      ++next;
    }
    if (next == answer_.records.end()) {
      if (missing_count == 0) return std::nullopt;
      return fmt::format("lacks acknowledged record {} and {} more", first_missing,
                         missing_count - 1);
    }
    return fmt::format(
        "has an unwritten, repeated, out-of-order or out-of-bounds key {} at index {}",
        absl::CHexEscape(std::string(next->key)), next - answer_.records.begin());
  }

 private:
  // Returns a position that no shard had reached when the scan ended.
  DatasetTime GetHorizon() const {
    if (!options_.closed_loop) {
      const std::int64_t allowance_ns = options_.shard.count > 1 ? options_.clock_error.count() : 0;
      return std::min(context_.GetScheduledPosition(answer_.end_ns + allowance_ns) + 1,
                      context_.GetScheduledPosition(context_.GetEndNs()));
    }
    return options_.shard.count > 1 ? std::numeric_limits<DatasetTime>::max()
                                    : ledger_.GetPosition() + 1;
  }

  std::vector<std::uint64_t> ListRefused(const std::vector<ParcelRecord>& candidates) const {
    if (candidates.empty() || ledger_.CountExceptions() == 0) return {};
    const auto bounds = std::minmax_element(
        candidates.begin(), candidates.end(),
        [](const auto& left, const auto& right) { return left.id.index < right.id.index; });
    return ledger_.ListRefused(bounds.first->id.Pack(), bounds.second->id.Pack());
  }

  bool AcceptOmission(const ParcelRecord& record) {
    if (record.key_time < expiry_cutoff_) {
      ++expired_count_;
      return true;
    }
    if (record.arrival_time < context_.start_position) {
      if (record.arrival_time < kMaxUploadDelay || options_.shard.count == 1) return false;
      // Only the merge knows whether the shard that had to write it finished the earlier run.
      AddUnresolvedRecord(record);
      return true;
    }
    if (!options_.closed_loop &&
        context_.GetScheduledTimeNs(record.arrival_time) >= answer_.start_ns) {
      return true;
    }
    const Arrival arrival = ledger_.assignment().AssignWriter(record);
    if (const auto shard = options_.GetWriterShard(); shard && shard->Owns(arrival.writer)) {
      return ledger_.FindAcknowledgeTime(arrival) >= answer_.start_ns;
    }
    // A closed loop has no schedule from which to infer the progress of another shard.
    if (options_.closed_loop) return true;
    if (context_.GetScheduledTimeNs(arrival.time) + kAssumedAcknowledgeDelayNs +
            options_.clock_error.count() <
        answer_.start_ns) {
      AddUnresolvedRecord(record);
    }
    return true;
  }

  void AddUnresolvedRecord(const ParcelRecord& record) {
    std::int64_t& latest_ns = measurements_.unresolved_records[record.id.Pack()];
    latest_ns = std::max(latest_ns, answer_.start_ns);
  }

  const RunContext& context_;
  const BenchOptions& options_;
  const InsertLedger& ledger_;
  const ScanAnswer& answer_;
  Measurements& measurements_;
  RecordFormatter formatter_;
  const DatasetTime expiry_cutoff_;
  std::uint64_t expired_count_ = 0;  // Of the records that the answer lacks.
};

}  // namespace

void VerifyScan(const RunContext& context, const InsertLedger& ledger, const ScanAnswer& answer,
                Measurements& measurements) {
  ++measurements.counters["checked_scans"];
  measurements.counters["checked_records"] += answer.records.size();
  ScanVerifier verifier(context, ledger, answer, measurements);
  const auto problem = verifier.FindProblem();
  if (verifier.expired_count() > 0) {
    measurements.counters["expired_records"] += verifier.expired_count();
  }
  if (!problem) return;
  const ScanOptions range = RecordFormatter(context.dataset).MakeScan(answer.interval);
  measurements.AddViolation(fmt::format(
      "the scan of [{}, {}) from {:.3f} s to {:.3f} s, with {} records, {}", range.from, *range.to,
      answer.start_ns / 1e9, answer.end_ns / 1e9, answer.records.size(), *problem));
  // The report appears only at the end of the run.
  if (measurements.violation_count == 1) spdlog::error("{}", measurements.violations.front());
}

}  // namespace rpstore::workload
