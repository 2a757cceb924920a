#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/error.h"
#include "query/table_splitter.h"

namespace rpstore::query {

// Turns the batches of a scan into one Output for each chunk of rows. All columns are known only at
// the end, but nearly always the first records have them. So it encodes each batch as it arrives,
// and keeps the records, to encode them again if a later one adds a column.
template <typename Output>
class TableEncoder {
 public:
  struct Options {
    ParallelFor parallel_for = RunJobsInOrder;
    std::size_t max_chunk_rows = 500;
    // Runs concurrently for different chunks.
    std::function<Output(const std::vector<std::string>& names, const CellTable&)> encode;
    // Optional, and only with RunJobsInOrder. Once it returns false, all outputs are dropped, and
    // each is encoded only when it is taken.
    std::function<bool(const Output&)> may_keep_output;
  };

  TableEncoder(const TableQuery& query, Options options)
      : options_(std::move(options)),
        splitter_(query, options_.parallel_for, options_.max_chunk_rows) {}

  void AddBatch(ScanResult batch) {
    const auto owner = std::make_shared<const ScanResult>(std::move(batch));
    const std::vector<RecordChunk> chunks = splitter_.CutChunks(owner->records);
    const std::size_t first_index = entries_.size();
    for (const RecordChunk& chunk : chunks) entries_.push_back({owner, chunk});
    if (!encodes_early_ && has_fixed_columns()) return;
    const bool was_encoding = encodes_early_;
    const bool is_current = splitter_.SplitChunks(
        chunks, [&](std::size_t index, std::size_t /*worker_index*/, const CellTable& table) {
          if (!encodes_early_) return;
          const Output& output =
              entries_[first_index + index].output.emplace(options_.encode(names(), table));
          if (options_.may_keep_output) encodes_early_ = options_.may_keep_output(output);
        });
    if (!is_current || was_encoding != encodes_early_) DropOutputs();
  }

  // See TableSplitter.
  void FixColumns(bool has_more_records) {
    if (!splitter_.FixColumns(has_more_records)) DropOutputs();
  }
  const std::vector<std::string>& names() const { return splitter_.names(); }
  bool has_fixed_columns() const { return splitter_.has_fixed_columns(); }

  // Passes each output that was not taken to `visit`, in order. If that returns false, the output
  // is encoded again when it is next needed.
  void VisitOutputs(const std::function<bool(const Output&)>& visit) {
    EncodeFirstEntries(entries_.size());
    for (Entry& entry : entries_) {
      if (!visit(*entry.output)) entry.output.reset();
    }
  }

  // Returns the outputs that were not taken, in order.
  std::vector<Output> TakeOutputs() {
    EncodeFirstEntries(entries_.size());
    std::vector<Output> outputs;
    for (Entry& entry : std::exchange(entries_, {})) outputs.push_back(std::move(*entry.output));
    return outputs;
  }

  // Passes each output to `consume`, in order, until that fails. It frees their records meanwhile.
  Status ConsumeOutputs(const std::function<Status(Output)>& consume) {
    for (; !entries_.empty(); entries_.pop_front()) {
      if (!entries_.front().output) EncodeFirstEntries(1);
      RP_RETURN_IF_ERROR(consume(std::move(*entries_.front().output)));
    }
    return Status::Ok();
  }

 private:
  struct Entry {
    std::shared_ptr<const ScanResult> owner;
    RecordChunk chunk;
    std::optional<Output> output;  // For the current names().
  };

  void DropOutputs() {
    for (Entry& entry : entries_) entry.output.reset();
  }

  // AddBatch has discovered the columns of these records already.
  void EncodeFirstEntries(std::size_t count) {
    std::vector<RecordChunk> chunks;
    std::vector<std::optional<Output>*> outputs;
    for (std::size_t index = 0; index < std::min(count, entries_.size()); ++index) {
      if (entries_[index].output) continue;
      chunks.push_back(entries_[index].chunk);
      outputs.push_back(&entries_[index].output);
    }
    splitter_.SplitChunks(
        chunks, [&](std::size_t index, std::size_t /*worker_index*/, const CellTable& table) {
          *outputs[index] = options_.encode(names(), table);
        });
  }

  const Options options_;
  TableSplitter splitter_;
  bool encodes_early_ = true;
  std::deque<Entry> entries_;
};

}  // namespace rpstore::query
