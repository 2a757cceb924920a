#include "storage/maintenance/flusher.h"

#include <spdlog/spdlog.h>

#include "base/error.h"
#include "format/commit_time_column.h"

namespace rpstore::storage {
namespace {

// Received blocks are kept as they are, so cached decoded blocks keep their indexes. They are
// decoded only to build the filter.
Status CopyBlocks(const TableContents& contents, SegmentWriter& writer) {
  const BlockInterval interval{0, contents.block_count()};
  const std::vector<Slice> blocks = contents.ReadBlocks(interval, IoMode::kBlocking).value();
  const std::vector<Slice> columns =
      contents.ReadCommitTimeColumns(interval, IoMode::kBlocking).value();
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    const auto decoded =
        DecodeBlockWithTimes(blocks[index], columns[index], {.skips_values = true});
    if (!decoded) return decoded.error();
    writer.AddBlock(blocks[index], decoded->entries);
  }
  return {};
}

// Returns, for each leaf, the block that a scan has made of exactly its records, or an empty slice.
std::vector<Slice> ListLeafBlocks(const TableContents& contents) {
  std::vector<Slice> blocks;
  if (!contents.has_leaves()) return blocks;
  for (const auto& leaf : contents.memtable().contents().leaves) {
    blocks.push_back(leaf->encoding.newer_records.empty() ? leaf->encoding.block : Slice());
  }
  return blocks;
}

void WriteRecords(MemtableLeaf::Records records, SegmentWriter& writer) {
  VisitRecords(records, [&](const ArenaRecord* record) { writer.AddEntry(record->ToEntry()); });
}

// `newer_records` ascend, and override those of `leaf`.
void WriteLeaf(const MemtableLeaf& leaf, const Slice& block, MemtableLeaf::Records newer_records,
               SegmentWriter& writer) {
  if (newer_records.empty() && !block.empty() &&
      leaf.raw_bytes() <= 2 * writer.options().block_bytes && writer.ShouldReuseBlock(block)) {
    std::vector<Entry> entries;
    leaf.AppendEntries(0, leaf.size(), entries);
    return writer.AddBlock(block, entries);
  }
  if (newer_records.empty()) return WriteRecords(leaf.records(), writer);
  for (const ArenaRecord* record : leaf.records()) record->PrefetchKey();
  WriteRecords(MergeRecords(newer_records, leaf.records()), writer);
}

void WriteMemtable(const MemtableContents& contents, std::span<const Slice> leaf_blocks,
                   SegmentWriter& writer) {
  const std::vector<const ArenaRecord*> buffered = contents.buffer.SortRecords();
  MemtableLeaf::Records remaining = buffered;
  const auto take_records_below = [&remaining](std::string_view key) {
    const std::size_t count = CountRecordsBelow(remaining, key);
    return std::exchange(remaining, remaining.subspan(count)).first(count);
  };
  for (std::size_t index = 0; index < contents.leaves.size(); ++index) {
    const MemtableLeaf& leaf = *contents.leaves[index];
    WriteRecords(take_records_below(leaf.first_key()), writer);
    WriteLeaf(leaf, leaf_blocks[index], take_records_below(KeyRange::ForKey(leaf.last_key()).high),
              writer);
  }
  WriteRecords(remaining, writer);
}

Result<std::vector<WrittenTable>> WriteTable(const TableContents& contents,
                                             std::span<const Slice> leaf_blocks,
                                             SegmentWriter& writer) {
  if (contents.has_leaves()) {
    WriteMemtable(contents.memtable().contents(), leaf_blocks, writer);
  } else if (Status status = CopyBlocks(contents, writer); !status.ok()) {
    return MakeError(std::move(status));
  }
  return writer.FinishTable().map(
      [](WrittenTable table) { return std::vector<WrittenTable>{std::move(table)}; });
}

}  // namespace

void Flusher::AddTables(std::span<const TableRef> tables) {
  for (const TableRef& table : tables) queued_.tables.push_back(table.table);
}

void Flusher::Flush(std::uint64_t memory_bytes, Callback<Status> done) {
  queued_.memory_bytes += memory_bytes;
  queued_.requested = true;
  if (done) queued_.waiters.push_back(std::move(done));
  if (!running_) StartJob();
}

void Flusher::RetryFailedFlush() {
  if (!status_.ok() && !running_) StartJob();
}

void Flusher::StartJob() {
  Batch batch = std::exchange(queued_, {});
  std::vector<SegmentSet::WriteTask> tasks;
  std::erase_if(batch.tables, [&](const std::weak_ptr<Table>& entry) {
    const std::shared_ptr<Table> table = entry.lock();
    if (table == nullptr) return true;
    tasks.emplace_back([contents = table->contents,
                        leaf_blocks = ListLeafBlocks(*table->contents)](SegmentWriter& writer) {
      return WriteTable(*contents, leaf_blocks, writer);
    });
    return false;
  });
  running_ = true;
  job_start_time_ = context_.runtime().Now();
  context_.runtime().HitProbe("storage.flush_started");
  segments_.WriteTables(
      std::move(tasks), /*may_yield=*/true, context_.engine().flushed_bytes,
      [this, batch = std::move(batch)](Result<SegmentSet::JobOutput> output) mutable {
        FinishJob(std::move(batch), std::move(output));
      });
}

void Flusher::InstallTables(const Batch& batch, SegmentSet::JobOutput output) {
  std::vector<std::shared_ptr<const TableContents>> released;
  for (std::size_t index = 0; index < batch.tables.size(); ++index) {
    const std::shared_ptr<Table> table = batch.tables[index].lock();
    if (table == nullptr) continue;
    released.push_back(std::move(table->contents));
    context_.engine().cache.InstallWrittenTable(table, std::move(output[index].front()));
  }
  // Freeing an arena takes milliseconds, so a worker thread does it.
  context_.runtime().RunBlocking(
      WorkClass::kBackground, [released = std::move(released)]() mutable { released.clear(); },
      [] {});
}

void Flusher::FinishJob(Batch batch, Result<SegmentSet::JobOutput> output) {
  running_ = false;
  const Status status = output ? Status::Ok() : output.error();
  if (output) {
    if (!status_.ok()) spdlog::info("flushes to {} succeed again", context_.directory());
    InstallTables(batch, std::move(*output));
    on_flushed_(batch.memory_bytes);
  } else {
    if (status_.ok()) spdlog::warn("flush failed and will be retried: {}", status.ToString());
    queued_.tables.insert(queued_.tables.begin(), batch.tables.begin(), batch.tables.end());
    queued_.memory_bytes += batch.memory_bytes;
  }
  status_ = status;
  context_.runtime().HitProbe(status.ok() ? "storage.flush_finished" : "storage.flush_failed");
  // Waiters are posted because one of them may destroy the store.
  for (Callback<Status>& waiter : batch.waiters) {
    context_.runtime().Post(
        guard_.Wrap([waiter = std::move(waiter), status]() mutable { waiter(status); }));
  }
  if (queued_.requested && !running_) StartJob();
}

}  // namespace rpstore::storage
