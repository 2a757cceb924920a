#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "storage/maintenance/compactor.h"
#include "storage/partition/partition_map.h"
#include "storage/segment/segment_checksum.h"
#include "storage/segment/segment_set.h"
#include "storage/store_context.h"

namespace rpstore::storage {

// Verifies the checksums of one store's files in the background, and reports damage to the
// context, so that a replica is repaired before a second one fails. It opens each file by its path
// and bypasses the page cache. It restores a file whose descriptor or cached pages are still
// intact, since those may be the last copy.
//
// It has the compactor rewrite two kinds of file, which bounds those rewrites by the scrub rate:
// one without parity, unless the disk is nearly full, and a damaged one. The latter succeeds if no
// partition needs the damaged bytes, as after an erasure of their range.
class Scrubber {
 public:
  Scrubber(StoreContext& context, PartitionMap& partitions, const SegmentSet& segments,
           Compactor& compactor);

  // Called once a second. Looks for deleted files, or continues the periodic pass by
  // `budget_bytes`. The pass verifies whole files, as the recipient of a snapshot does, since
  // damage in their unreferenced bytes also blocks a rebuild.
  void Tick(std::uint64_t budget_bytes);
  // See RecordStore::VerifyFiles.
  void VerifyFiles(Callback<Status> done);
  // See RecordStore::FindDamagedRanges.
  void FindDamagedRanges(Callback<std::vector<KeyRange>> done);
  // Verifies the tables that overlap `range`, without a rate limit.
  void ScrubRange(const KeyRange& range);
  // Returns for how long the current job has been running, or zero.
  Duration GetJobAge() const {
    return running_ ? context_.runtime().Now() - job_start_time_ : Duration{};
  }

 private:
  // By file id and offset, which orders the reads and lists each table once.
  using TableQueue = std::map<std::pair<std::uint64_t, std::uint64_t>, std::weak_ptr<Table>>;

  // A file that the periodic pass has begun. It holds no reference, which would delay the deletion.
  struct FileProgress {
    std::uint64_t file_id = 0;
    std::uint64_t offset = 0;
    std::shared_ptr<SegmentVerifier> verifier;
  };

  struct JobResult {
    // Restores `file` if `failure` is damage, unless `store_closed` is set.
    void HandleFailure(const SegmentFile& file, const Status& failure,
                       const std::atomic<bool>& store_closed);

    Status status;
    std::vector<std::uint64_t> rewritten_file_ids;
    std::vector<std::uint64_t> damaged_file_ids;
    std::vector<Status> restored_damage;
  };

  void StartPass();
  void ContinuePass(std::uint64_t budget_bytes, bool lists_directory);
  // Starts the next job that has no rate limit, if any.
  void StartUrgentJob();
  void ContinueRequestedPass();
  void StartJob(absl::AnyInvocable<JobResult()> verify);

  StoreContext& context_;
  PartitionMap& partitions_;
  const SegmentSet& segments_;
  Compactor& compactor_;
  std::set<std::uint64_t> pending_file_ids_;  // Of the periodic pass; empty between passes.
  std::set<std::uint64_t> damaged_file_ids_;  // Of the current or last pass.
  FileProgress progress_;
  TableQueue urgent_queue_;
  // The callers of VerifyFiles that wait for the current pass, and for the next one.
  std::vector<Callback<Status>> pass_callbacks_;
  std::vector<Callback<Status>> next_pass_callbacks_;
  Status pass_status_;
  TimePoint next_pass_time_;
  TimePoint next_listing_time_;
  bool running_ = false;
  TimePoint job_start_time_;
};

}  // namespace rpstore::storage
