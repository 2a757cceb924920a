#include "storage/wal/wal_reader.h"

#include <absl/algorithm/container.h>

#include "base/error.h"
#include "storage/bad_sectors.h"

namespace rpstore {
namespace {

// Makes `sequence` the end of `chain`, or returns false if the chain does not reach it. Records
// after `sequence` exist only if an earlier recovery could not read them and continued without.
bool RewindChain(WalChain& chain, WalSequence sequence) {
  if (sequence > chain.checkpoint_sequence && !absl::c_binary_search(chain.sequences, sequence)) {
    return false;
  }
  while (!chain.sequences.empty() && chain.sequences.back() > sequence) {
    chain.sequences.pop_back();
    chain.records.pop_back();
  }
  return true;
}

void ExtendChains(const WalBatch& batch, std::map<GroupId, WalChain>& chains) {
  WalSequence sequence = batch.last_sequence - batch.records.size();
  for (const WalRecord& record : batch.records) {
    ++sequence;
    const auto found = chains.find(record.previous.group);
    if (found == chains.end()) continue;
    WalChain& chain = found->second;
    if (sequence > chain.checkpoint_sequence && RewindChain(chain, record.previous.sequence)) {
      chain.sequences.push_back(sequence);
      chain.records.push_back(record.parts.front());
    }
  }
}

WalSequence FindGroupTail(const WalBatch& batch, GroupId group) {
  for (const WalLink tail : batch.group_tails) {
    if (tail.group == group) return tail.sequence;
  }
  return 0;
}

Result<Slice> ReadAroundBadSectors(const WalFile& file, Status& first_error) {
  BadSectorReader reader(*file.handle);
  Result<std::string> bytes = reader.Read(0, file.size_bytes);
  if (!bytes) return MakeError(bytes.error());
  if (first_error.ok()) first_error = reader.first_error();
  return Slice(std::move(*bytes));
}

}  // namespace

Result<WalContents> ReadWal(FileSystem& file_system, const std::string& directory,
                            const std::map<GroupId, WalSequence>& checkpoints, OpenMode mode) {
  Result<std::vector<WalFile>> files = OpenWalFiles(file_system, directory, mode);
  if (!files) return MakeError(files.error());
  WalContents contents;
  std::vector<StoredWalBatch> batches;
  for (WalFile& file : *files) {
    const Result<Slice> bytes = mode == OpenMode::kReadOnly
                                    ? ReadAroundBadSectors(file, contents.read_error)
                                    : file.handle->Read(0, file.size_bytes);
    if (!bytes) return MakeError(bytes.error());
    Result<std::vector<StoredWalBatch>> decoded = DecodeWalBatches(file.id, *bytes);
    if (!decoded) return MakeError(decoded.error().AddContext(file.path));
    for (StoredWalBatch& stored : *decoded) {
      file.RecordBatch(stored.batch, stored.offset);
      for (const WalRecord& record : stored.batch.records) {
        contents.logged_groups.insert(record.previous.group);
      }
      batches.push_back(std::move(stored));
    }
    contents.files.push_back(std::move(file));
  }
  absl::c_stable_sort(contents.files, [](const WalFile& left, const WalFile& right) {
    return left.last_sequence < right.last_sequence;
  });
  absl::c_stable_sort(batches, [](const StoredWalBatch& left, const StoredWalBatch& right) {
    return left.batch.last_sequence < right.batch.last_sequence;
  });

  for (const auto& [group, sequence] : checkpoints) contents.chains[group] = {sequence};
  if (batches.empty()) return contents;
  for (const StoredWalBatch& stored : batches) ExtendChains(stored.batch, contents.chains);
  contents.newest_batch = std::move(batches.back());
  for (auto& [group, chain] : contents.chains) {
    chain.damaged = !RewindChain(chain, FindGroupTail(contents.newest_batch->batch, group));
  }
  return contents;
}

}  // namespace rpstore
