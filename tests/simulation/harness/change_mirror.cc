#include "simulation/harness/change_mirror.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "base/shard_filter.h"

namespace rpstore {

void ChangeMirror::StartWindow(std::function<Reaction()> react, Duration batch_delay,
                               Callback<Status> done) {
  counts_ = {};
  last_key_.clear();
  interruption_ = Status::Ok();
  auto consume = [this, react = std::move(react), batch_delay, timer = std::unique_ptr<Timer>()](
                     const ChangeBatch& batch, Callback<bool> resume) mutable {
    ApplyBatch(batch);
    const Reaction reaction = react();
    if (reaction != Reaction::kCrashBeforeSavingCursor) options_.cursor = batch.cursor;
    if (reaction == Reaction::kStop) interruption_ = {StatusCode::kUnavailable, "stopped"};
    if (reaction == Reaction::kCrashBeforeSavingCursor) {
      interruption_ = {StatusCode::kOutcomeUnknown, "crashed"};
    }
    timer = client_->machine().runtime().Schedule(
        batch_delay, [this, resume = std::move(resume)]() mutable { resume(interruption_.ok()); });
  };
  client_->core().ReadChanges(options_, std::move(consume),
                              [this, done = std::move(done)](const ChangeEnd& end) mutable {
                                if (interruption_.code() != StatusCode::kOutcomeUnknown)
                                  options_.cursor = end.cursor;
                                done(interruption_.ok() ? end.status : interruption_);
                              });
}

Status ChangeMirror::ApplyWindow() {
  return AwaitResult<Status>(client_->machine().world(), [this](auto done) {
    StartWindow([] { return Reaction::kContinue; }, {}, done);
  });
}

void ChangeMirror::ApplyBatch(const ChangeBatch& batch) {
  for (const std::vector<KeyInterval>* intervals : {&batch.erased, &batch.lost}) {
    for (const KeyInterval& interval : *intervals) {
      RP_CHECK(!interval.to || interval.from < *interval.to);
      RP_CHECK(last_key_.empty() || last_key_ < interval.from);
      records_.erase(records_.lower_bound(interval.from),
                     interval.to ? records_.lower_bound(*interval.to) : records_.end());
    }
  }
  std::ranges::copy(batch.erased, std::back_inserter(counts_.erased));
  std::ranges::copy(batch.lost, std::back_inserter(counts_.lost));
  counts_.record_count += batch.records.size();
  for (const Record& record : batch.records) {
    RP_CHECK(last_key_ < record.key);
    last_key_ = record.key;
    records_[last_key_] = record.value;
  }
}

Status ChangeMirror::CompareWithScan(const std::function<bool(std::string_view)>& is_excluded) {
  // The history has no selections of routes.
  const auto scan = AwaitResult<Result<ScanResult>>(client_->machine().world(), [this](auto done) {
    client_->core().Scan({.from = options_.from, .to = options_.to, .routes = options_.routes},
                         done);
  });
  if (!scan) return scan.error();
  Records expected;
  for (const Record& record : scan->records) {
    if (IsKeyInShard(record.key, options_.shard)) expected.emplace(record.key, record.value);
  }
  std::vector<std::pair<std::string, std::string>> differences;
  std::ranges::set_symmetric_difference(expected, records_, std::back_inserter(differences));
  for (const auto& [key, value] : differences) {
    if (is_excluded && is_excluded(key)) continue;
    return MakeStatus(StatusCode::kCorruption, "the mirror {} the key '{}'",
                      !expected.contains(key)  ? "keeps"
                      : records_.contains(key) ? "has another value for"
                                               : "lacks",
                      absl::CHexEscape(key));
  }
  return Status::Ok();
}

}  // namespace rpstore
