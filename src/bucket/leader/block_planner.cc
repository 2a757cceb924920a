#include "bucket/leader/block_planner.h"

#include <absl/algorithm/container.h>

#include "base/error.h"

namespace rpstore::bucket {
namespace {

// Reads are planned for blocks of about 32 KiB, so a client must not store much else.
constexpr std::size_t kMinStoredBlockRawBytes = std::size_t{8} << 10;
constexpr std::size_t kMaxStoredBlockRawBytes = std::size_t{96} << 10;

bool HasStorableSize(const ListedBlock& listed) {
  const std::size_t raw_bytes = listed.header.raw_bytes;
  return raw_bytes >= kMinStoredBlockRawBytes && raw_bytes <= kMaxStoredBlockRawBytes &&
         listed.block.size() <= 2 * raw_bytes;
}

// Hashes the keys only if the group lacks a slot of `bounds`.
SlotMask FindRequiredSlots(const BucketTable& buckets, const KeyRange& bounds,
                           std::span<const ListedBlock> blocks) {
  if (buckets.IsOwned(bounds, SlotMask::All())) return SlotMask::All();
  SlotMask slots = SlotMask::None();
  VisitListedRecords(blocks, {.skips_values = true},
                     [&slots](const Entry& record) { slots |= SlotMask::ForKey(record.key); });
  return slots;
}

struct BlockPlanner {
  // Bisects `blocks`. `mutation` has their kind and their first sequence number.
  void PlanBlocks(MutationView mutation, std::span<const ListedBlock> blocks) {
    mutation.key = blocks.front().header.first_key;
    mutation.value = GetListBytes(blocks);
    if (TryEmitBlocks(mutation, blocks)) return;
    if (blocks.size() == 1) return VisitRecordMutations(mutation, emit);
    const auto first_half = blocks.first(blocks.size() / 2);
    PlanBlocks(mutation, first_half);
    mutation.sequence += CountListRecords(first_half);
    PlanBlocks(mutation, blocks.subspan(first_half.size()));
  }

  bool TryEmitBlocks(MutationView mutation, std::span<const ListedBlock> blocks) {
    if (state.cluster_version < ClusterVersion::kRelease07 ||
        !absl::c_all_of(blocks, HasStorableSize)) {
      return false;
    }
    const KeyRange bounds = GetListBounds(blocks);
    if (!state.store->IsRangeEmpty(bounds) || has_pending_write(bounds)) return false;
    mutation.slots = FindRequiredSlots(state.buckets, bounds, blocks);
    if (state.GetWriteAccess(mutation) != WriteAccess::kAllowed) return false;
    emit(mutation);
    has_emitted_blocks = true;
    return true;
  }

  const GroupState& state;
  absl::FunctionRef<bool(const KeyRange&)> has_pending_write;
  absl::FunctionRef<void(const MutationView&)> emit;
  bool has_emitted_blocks = false;
};

}  // namespace

Result<ValidatedWrite> ValidatedWrite::Validate(const wire::WriteRequest& request) {
  ValidatedWrite write;
  std::size_t block_record_count = 0;
  std::size_t raw_bytes = 0;
  for (const wire::Mutation& message : request.mutations()) {
    ValidatedMutation& mutation = write.mutations_.emplace_back();
    mutation.view = MutationView::FromWire(message);
    if (!mutation.view.HasBlocks()) {
      ++write.record_count_;
      continue;
    }
    Result<ListedBlocks> blocks = ParseBlockList(message.value());
    if (!blocks) return MakeError(blocks.error());
    const std::size_t record_count = CountListRecords(*blocks);
    block_record_count += record_count;
    raw_bytes += CountListRawBytes(*blocks);
    if (block_record_count > kMaxBlockListRecords || raw_bytes > kMaxBlockListRawBytes) {
      return MakeError(StatusCode::kInvalidArgument,
                       "the blocks of a write request exceed {} records or {} raw bytes",
                       kMaxBlockListRecords, kMaxBlockListRawBytes);
    }
    if (message.key() != blocks->front().header.first_key ||
        message.sequence() > UINT64_MAX - record_count) {
      return MakeError(StatusCode::kInvalidArgument,
                       "the key or sequence number of a mutation does not match its blocks");
    }
    if (Status status = ValidateBlockList(*blocks); !status.ok())
      return MakeError(std::move(status));
    mutation.blocks = std::move(*blocks);
  }
  write.record_count_ += block_record_count;
  return write;
}

bool ValidatedWrite::PlanMutations(const GroupState& state,
                                   absl::FunctionRef<bool(const KeyRange&)> has_pending_write,
                                   absl::FunctionRef<void(const MutationView&)> emit) const {
  BlockPlanner planner{state, has_pending_write, emit};
  for (const ValidatedMutation& mutation : mutations_) {
    if (mutation.blocks.empty()) {
      emit(mutation.view);
    } else {
      planner.PlanBlocks(mutation.view, mutation.blocks);
    }
  }
  return planner.has_emitted_blocks;
}

}  // namespace rpstore::bucket
