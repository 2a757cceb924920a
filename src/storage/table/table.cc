#include "storage/table/table.h"

#include <algorithm>

#include "base/error.h"
#include "format/commit_time_column.h"

namespace rpstore::storage {
namespace {

// A smaller block is copied, because it may share a far larger receive buffer.
constexpr std::size_t kMinSharedBlockBytes = std::size_t{4} << 10;

// Collects verified blocks into one in-memory table.
struct BlockTableBuilder {
  Status AddBlock(const Slice& block, const BlockHeader& header, const Slice& commit_time_column) {
    const Result<CommitTime> max_commit_time = VerifyCommitTimes(block, commit_time_column);
    if (!max_commit_time) return max_commit_time.error();
    index.AddBlock(header, block.size(), commit_time_column.size(), *max_commit_time);
    stats.AddBlock(header, *max_commit_time);
    commit_time_columns.emplace_back(std::string(commit_time_column.view()));
    blocks.push_back(block.size() < kMinSharedBlockBytes ? Slice(std::string(block.view()))
                                                         : block);
    return {};
  }
  TableRef Finish() && {
    auto table = std::make_shared<Table>();
    table->stats = stats;
    table->contents =
        std::make_shared<const TableContents>(TableIndex::Parse(index.Serialize("", 0), 0).value(),
                                              std::move(blocks), std::move(commit_time_columns));
    return TableRef::ForWholeTable(std::move(table));
  }

  TableIndexBuilder index;
  TableStats stats;
  std::vector<Slice> blocks;
  std::vector<Slice> commit_time_columns;
};

}  // namespace

TableRef TableRef::ForWholeTable(std::shared_ptr<Table> table) {
  const std::uint64_t raw_bytes = table->stats.raw_bytes;
  KeyRange bounds = table->contents->GetBounds();
  return {std::move(bounds), std::move(table), raw_bytes};
}

std::optional<TableRef> TableRef::ClipTo(const KeyRange& range) const {
  if (!clip.Overlaps(range)) return std::nullopt;
  if (range.Covers(clip)) return *this;
  const auto get_weight = [this](const KeyRange& part) -> std::uint64_t {
    if (part.empty()) return 0;
    return table->contents == nullptr ? 1 : table->contents->EstimateRawBytes(part);
  };
  KeyRange inside = clip.Intersect(range);
  const std::uint64_t weight = get_weight(inside);
  if (weight == 0) return std::nullopt;
  // Dividing the previous estimate in proportion preserves the sum over the halves of a split.
  const std::uint64_t total_weight =
      weight + get_weight({clip.low, inside.low}) + get_weight({inside.high, clip.high});
  return TableRef{std::move(inside), table,
                  std::max<std::uint64_t>(1, raw_bytes * weight / total_weight), filter};
}

std::uint64_t TableRef::ScaleToClip(std::uint64_t table_quantity) const {
  const std::uint64_t table_bytes = table->stats.raw_bytes;
  if (raw_bytes >= table_bytes) return table_quantity;
  return (table_quantity * raw_bytes + table_bytes - 1) / table_bytes;
}

TableRef CreateLeafTable(MemtableContents contents, std::shared_ptr<const RecordArena> arena) {
  auto table = std::make_shared<Table>();
  table->stats = {.entry_count = contents.buffer.size(),
                  .raw_bytes = contents.buffer.raw_bytes(),
                  .max_commit_time = contents.buffer.max_commit_time()};
  for (const auto& leaf : contents.leaves) {
    table->stats.entry_count += leaf->size();
    table->stats.raw_bytes += leaf->raw_bytes();
    table->stats.max_commit_time = std::max(table->stats.max_commit_time, leaf->max_commit_time());
  }
  table->contents =
      std::make_shared<const TableContents>(PinnedMemtable(std::move(contents), std::move(arena)));
  return TableRef::ForWholeTable(std::move(table));
}

Result<std::vector<TableRef>> CreateBlockTables(const BlockRun& run, const KeyRange& range,
                                                CommitTime default_commit_time) {
  const KeyRange clip = run.clip.Intersect(range);
  std::vector<TableRef> tables;
  BlockTableBuilder builder;
  const auto finish_table = [&] {
    if (builder.blocks.empty()) return;
    if (auto table = std::exchange(builder, {}).Finish().ClipTo(clip)) {
      tables.push_back(std::move(*table));
    }
  };
  std::optional<std::string_view> previous_key;
  for (std::size_t index = 0; index < run.blocks.size(); ++index) {
    const Slice& block = run.blocks[index];
    const auto header = VerifyBlock(block.view());
    if (!header) return MakeError(header.error());
    if (previous_key && header->first_key <= *previous_key) {
      return MakeError(StatusCode::kCorruption, "received blocks of {} are not in ascending order",
                       run.clip.ToString());
    }
    previous_key = header->last_key;
    if (header->last_key < clip.low || header->first_key >= clip.high) continue;
    Slice column = run.GetCommitTimeColumn(index);
    if (column.empty()) column = EncodeConstantCommitTimes(block, default_commit_time);
    if (Status status = builder.AddBlock(block, *header, column); !status.ok()) {
      return MakeError(std::move(status));
    }
    if (builder.stats.raw_bytes >= kTableRawBytes) finish_table();
  }
  finish_table();
  return tables;
}

TableRef ConcatenateBlockTables(std::span<const TableRef> tables) {
  BlockTableBuilder builder;
  for (const TableRef& reference : tables) {
    const TableContents& contents = *reference.table->contents;
    RP_CHECK(reference.clip.Covers(contents.GetBounds()) && reference.filter.MatchesAll());
    const BlockInterval interval{0, contents.block_count()};
    const std::vector<Slice> blocks = contents.ReadBlocks(interval, IoMode::kCachedOnly).value();
    const std::vector<Slice> columns =
        contents.ReadCommitTimeColumns(interval, IoMode::kCachedOnly).value();
    for (std::size_t index = 0; index < blocks.size(); ++index) {
      const BlockHeader header = ParseBlockHeader(blocks[index].view()).value();
      RP_CHECK(builder.AddBlock(blocks[index], header, columns[index]).ok());
    }
  }
  return std::move(builder).Finish();
}

}  // namespace rpstore::storage
