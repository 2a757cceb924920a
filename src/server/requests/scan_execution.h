#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <vector>

#include "index/locator.h"
#include "node_context/node_context.h"
#include "server/admission/execution_limiter.h"
#include "server/admission/read_admission.h"
#include "server/admission/read_scheduler.h"
#include "server/requests/query_execution.h"

namespace rpstore {

// Adds a piece that reports `status`, which is not ok, for `region`.
void AddFailedPiece(const KeyRegion& region, const Status& status, wire::ScanReply& reply);

// One scan request on the node that owns some of it: passes the read barriers of the local groups
// in parallel, then reads their regions in scan order until the request's budget is spent. It
// reads the first few parts at once, and the others in the steps of a ReadScheduler.
class ScanExecution : public std::enable_shared_from_this<ScanExecution> {
 public:
  using Completion = Callback<wire::ScanReply&, const std::vector<Slice>&>;

  // `regions` are those of `request`, or a prefix of them in scan order.
  ScanExecution(const NodeContext& context, Locator& locator, ReadAdmission& admission,
                ReadScheduler& scheduler, const wire::ScanRequest& request,
                std::vector<KeyRegion> regions, Completion done);

  // Call it before Start, if the request has a query. `guard` ends with the node.
  void SetQuery(std::shared_ptr<const query::RecordQuery> query, CallbackGuard& guard);
  // Call it before Start, so that even the first parts are read in a step of the scheduler.
  void DeferFirstReads();
  // `groups` is not empty.
  void Start(std::vector<BucketGroup*> groups, ExecutionTokens tokens, ReplyToken reply_token,
             TimePoint deadline);

 private:
  // A part of the request. Without a snapshot, `status` tells why it cannot be read.
  struct Part {
    PinnedInterval interval;
    SlotMask requested_slots;  // Those of interval.slots that the request names.
    GroupId group{};
    Status status;
    std::optional<LogPosition> applied_position;  // Of the snapshot.
    std::uint64_t refused_bytes = 0;  // Of its large blocks, if there was no memory for them.
  };

  // Starts the next phase, and returns the microseconds of the one that ends.
  std::uint32_t EndPhase();
  std::vector<KeyRange> ListIntervals() const;
  BarrierOptions MakeBarrierOptions(const Replica& replica, Duration timeout) const;
  void OnPinned(GroupId group, Result<std::vector<PinnedInterval>> pinned);
  // Ignores `interval` if it has none of the requested slots.
  void AddPart(PinnedInterval interval, GroupId group, const Status& status);
  void RefuseRegion(const KeyRegion& region, const Status& status);
  void RefuseAsMisdirected(const KeyRegion& region);
  void ReportUnownedRegions();
  void OnAdmitted(const Result<ReadAdmission::Reservation>& reservation);
  void ReadParts();
  void StartRead(Part& part);
  // Returns false, and omits the unread parts, if the scheduler has no room.
  bool TryQueueNextStep();
  void OmitUnreadParts();
  bool AdmitLargeBlocks(Part& part, std::uint64_t size_bytes);
  // Waits for memory, and then replies with `part` alone.
  void ReadRefusedPart(const Part& part);
  void SendReply();
  void EvaluateQuery(QueryExecution query);
  void RecountBuckets();  // Of the pieces that the evaluation has shortened.
  void OnRead(const Part& part, Result<ReadResult> result);
  void AddReadPosition(const Part& part, const Replica& replica);
  void DescribeBuckets(const Part& part, const KeyRange& covered, wire::ScanPiece* piece);
  void AddAdjustment(std::span<const BucketDescriptor> descriptors);

  const NodeContext& context_;
  Locator& locator_;
  ReadAdmission& admission_;
  ReadScheduler& scheduler_;
  ExecutionTokens tokens_;
  ReplyToken reply_token_;
  TimePoint deadline_;
  ReadAdmission::Reservation reservation_;
  std::vector<std::shared_ptr<storage::MemoryCharge>> large_block_charges_;
  std::vector<KeyRegion> regions_;
  const Epoch client_epoch_;
  ReadOptions budget_;                   // With a query, of the blocks to examine.
  std::optional<QueryExecution> query_;  // Until it is evaluated.
  CallbackGuard* query_guard_ = nullptr;
  const google::protobuf::RepeatedPtrField<wire::TermClaim> term_claims_;
  const wire::ReadPosition read_position_;
  const NodeId silent_node_;
  const std::optional<wire::WindowRequest> window_;
  absl::flat_hash_map<GroupId, LogIndex> applied_indexes_;  // Before the barriers.
  // The limit or the byte budget has ended the reply in these slots.
  SlotMask finished_slots_ = SlotMask::None();
  // New clients come by the thousand, and then wait for CPU time rather than for a slow peer.
  const bool is_from_new_client_;
  bool stale_image_;
  // False once `regions_` lacks a part of the request, for which a read position must hold too.
  bool barriers_cover_request_;
  Completion done_;

  TimePoint phase_start_time_ = context_.runtime.Now();
  std::size_t pending_barrier_count_ = 0;
  std::vector<Part> parts_;
  std::size_t next_part_index_ = 0;
  std::size_t pending_read_count_ = 0;
  std::size_t step_read_count_ = 0;  // The reads that the current step has started.
  bool in_read_loop_ = false;
  bool is_step_queued_ = false;
  bool has_read_part_ = false;
  wire::ScanReply reply_;
  std::vector<Slice> attachment_;
  std::uint64_t attachment_bytes_ = 0;
  std::uint64_t metadata_bytes_ = 0;  // Of the pieces and cut keys of `reply_`.
};

}  // namespace rpstore
