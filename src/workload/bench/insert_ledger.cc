#include "workload/bench/insert_ledger.h"

#include <span>

#include "base/error.h"
#include "workload/history/operation.h"

namespace rpstore::workload {
namespace {

constexpr std::size_t kEntriesPerSample = 8;

}  // namespace

void InsertLedger::AddSlice(const std::vector<Arrival>& arrivals, DatasetTime end_position) {
  Slice slice{end_position, std::make_unique<LedgerEntry[]>(arrivals.size()), arrivals.size()};
  for (std::size_t index = 0; index < slice.size; ++index) {
    slice.entries[index].arrival = arrivals[index];
    if (index % kEntriesPerSample == 0) slice.sampled_times.push_back(arrivals[index].time);
  }
  const std::lock_guard lock(slices_mutex_);
  slices_.push_back(std::move(slice));
  slices_changed_.notify_all();
}

bool InsertLedger::WaitForDemand(std::size_t count, std::chrono::nanoseconds timeout) {
  std::unique_lock lock(slices_mutex_);
  return slices_changed_.wait_for(lock, timeout,
                                  [&] { return slices_.size() - next_slice_ < count; });
}

void InsertLedger::Close() {
  const std::lock_guard lock(slices_mutex_);
  is_closed_ = true;
  slices_changed_.notify_all();
}

void InsertLedger::Abort() {
  Close();
  const std::lock_guard lock(slices_mutex_);
  if (next_slice_ == slices_.size()) return;
  slices_.resize(++next_slice_);
  slices_.back().size = next_entry_;
  slices_.back().end_position = position_;
}

LedgerEntries InsertLedger::TakeEntries(std::size_t count) {
  LedgerEntries entries;
  entries.reserve(count);
  std::unique_lock lock(slices_mutex_);
  while (entries.size() < count) {
    slices_changed_.wait(lock, [this] { return is_closed_ || next_slice_ < slices_.size(); });
    if (next_slice_ == slices_.size()) break;
    const Slice& slice = slices_[next_slice_];
    if (next_entry_ < slice.size) {
      entries.push_back(&slice.entries[next_entry_++]);
      position_.store(entries.back()->arrival.time, std::memory_order_release);
    } else {
      position_ = slice.end_position;
      ++next_slice_;
      next_entry_ = 0;
      slices_changed_.notify_all();
    }
  }
  pending_count_ += entries.size();
  return entries;
}

void InsertLedger::CompleteEntry(LedgerEntry& entry, Status status) {
  const std::int64_t now_ns = context_.clock.ReadNs();
  const bool is_slow =
      context_.options.shard.count > 1 && !context_.options.closed_loop &&
      now_ns > context_.GetScheduledTimeNs(entry.arrival.time) + kAssumedAcknowledgeDelayNs;
  entry.status = status.code();
  if (!status.ok() || is_slow) {
    const std::lock_guard lock(new_exceptions_mutex_);
    new_exceptions_.push_back({entry.arrival.packed_id, now_ns, std::move(status)});
    ++exception_count_;
  }
  --pending_count_;
  entry.end_ns.store(now_ns, std::memory_order_release);
}

std::unique_lock<std::mutex> InsertLedger::LockExceptions() const {
  std::unique_lock lock(exceptions_mutex_);
  if (exceptions_.insert_exceptions.size() == exception_count_) return lock;
  std::unique_lock new_exceptions_lock(new_exceptions_mutex_);
  const std::deque<NewException> added = std::exchange(new_exceptions_, {});
  new_exceptions_lock.unlock();
  for (const auto& [packed_id, end_ns, status] : added) {
    exceptions_.insert_exceptions[packed_id] = {status.code(), end_ns};
    if (!status.ok()) exceptions_.AddError("insert", RecordId::Unpack(packed_id).route, status);
    if (status.code() == StatusCode::kAlreadyExists) {
      exceptions_.AddViolation("the insert of a new key returned " + status.ToString());
    }
  }
  return lock;
}

bool InsertLedger::RetireSlices(std::int64_t min_age_ns) {
  LockExceptions();  // Bounds `new_exceptions_` in a run without scans.
  for (;; ++retired_count_) {
    std::unique_ptr<LedgerEntry[]> retired_entries;  // Freed after the lock is released.
    std::unique_lock lock(slices_mutex_);
    if (retired_count_ == next_slice_) return retired_count_ < slices_.size();
    Slice& slice = slices_[retired_count_];
    lock.unlock();
    const std::span entries(slice.entries.get(), slice.size);
    const std::int64_t max_end_ns = context_.clock.ReadNs() - min_age_ns;
    std::int64_t last_acknowledge_ns = 0;
    for (auto entry = entries.rbegin(); entry != entries.rend(); ++entry) {
      const std::int64_t end_ns = entry->end_ns;
      if (end_ns > max_end_ns) return true;
      if (entry->status == StatusCode::kOk)
        last_acknowledge_ns = std::max(last_acknowledge_ns, end_ns);
    }
    for (const LedgerEntry& entry : entries) MeasureEntry(entry);
    lock.lock();
    slice.last_acknowledge_ns = last_acknowledge_ns;
    retired_entries = std::move(slice.entries);
    slice.sampled_times = std::vector<DatasetTime>();
  }
}

void InsertLedger::MeasureEntry(const LedgerEntry& entry) {
  static const std::string name = "insert";
  const bool succeeded = entry.status == StatusCode::kOk;
  const std::int64_t latency_ns = entry.end_ns - entry.scheduled_ns;
  latencies_.GetTimelineEntry(entry.scheduled_ns)[name].AddSample(latency_ns, succeeded);
  if (context_.IsMeasured(entry.scheduled_ns))
    latencies_.latencies[name].AddSample(latency_ns, succeeded);
  if (!succeeded) {
    const std::string status_name = fmt::format("insert_{}", GetStatusCodeName(entry.status));
    return latencies_.GetTimelineEntry(entry.scheduled_ns)[status_name].AddSample(latency_ns,
                                                                                  false);
  }
  ++acknowledged_count_;
  if (context_.IsMeasured(entry.end_ns)) ++measured_count_;
}

Measurements InsertLedger::GetMeasurements() const {
  Measurements measurements = latencies_;
  measurements.counters = {{"acknowledged_inserts", acknowledged_count_},
                           {"measured_inserts", measured_count_}};
  const auto lock = LockExceptions();
  measurements.Merge(exceptions_);
  return measurements;
}

std::vector<std::uint64_t> InsertLedger::ListExceptions() const {
  const auto lock = LockExceptions();
  std::vector<std::uint64_t> packed_ids;
  for (const auto& [packed_id, exception] : exceptions_.insert_exceptions) {
    packed_ids.push_back(packed_id);
  }
  return packed_ids;
}

std::int64_t InsertLedger::FindAcknowledgeTime(const Arrival& arrival) const {
  const std::lock_guard lock(slices_mutex_);
  const auto slice = std::partition_point(slices_.begin(), slices_.end(), [&](const Slice& other) {
    return other.end_position <= arrival.time;
  });
  if (slice == slices_.end()) return kNotAcknowledged;
  if (slice->entries == nullptr) {
    const auto exceptions_lock = LockExceptions();
    const auto found = exceptions_.insert_exceptions.find(arrival.packed_id);
    const bool failed =
        found != exceptions_.insert_exceptions.end() && found->second.status != StatusCode::kOk;
    return failed ? kNotAcknowledged : slice->last_acknowledge_ns;
  }
  const std::vector<DatasetTime>& times = slice->sampled_times;
  const std::size_t earlier_count =
      std::lower_bound(times.begin(), times.end(), arrival.time) - times.begin();
  const std::size_t first_index = (std::max<std::size_t>(earlier_count, 1) - 1) * kEntriesPerSample;
  const LedgerEntry* entry =
      std::find_if(slice->entries.get() + first_index, slice->entries.get() + slice->size,
                   [&](const LedgerEntry& other) { return !(other.arrival < arrival); });
  RP_CHECK(entry != slice->entries.get() + slice->size && entry->arrival == arrival);
  const std::int64_t end_ns = entry->end_ns;
  return end_ns != kNotAcknowledged && entry->status == StatusCode::kOk ? end_ns : kNotAcknowledged;
}

std::vector<std::uint64_t> InsertLedger::ListRefused(std::uint64_t first,
                                                     std::uint64_t last) const {
  std::vector<std::uint64_t> packed_ids;
  const auto lock = LockExceptions();
  const InsertExceptions& exceptions = exceptions_.insert_exceptions;
  for (auto next = exceptions.lower_bound(first); next != exceptions.end() && next->first <= last;
       ++next) {
    if (history::IsRefusal(next->second.status)) packed_ids.push_back(next->first);
  }
  return packed_ids;
}

}  // namespace rpstore::workload
