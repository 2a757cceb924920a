// Reads several salvaged backups of one group as one.
#pragma once

#include <string>
#include <vector>

#include "routing/coverage_set.h"
#include "transfer/backup_format.h"

namespace rpstore {

// A backup that VerifyBackup has accepted.
struct VerifiedBackup {
  std::string directory;
  BackupSummary summary;
  // Older copies, newest first, for the keys that this one could not read.
  std::vector<VerifiedBackup> fallbacks;
};

// Returns the newest of `backups`, with the others as its fallbacks. Fails with kInvalidArgument
// unless all were salvaged from one group.
Result<VerifiedBackup> CombineBackups(std::vector<VerifiedBackup> backups);

// Returns the regions in `range` that neither `backup` nor a fallback could read. A fallback counts
// only if it is new enough to have the writes of the damaged blocks.
std::vector<KeyRegion> ListUnreadableRegions(const VerifiedBackup& backup, const KeyRange& range);

// Returns the state of each key of `range` in the newest copy that knows it, in key order. So an
// older copy neither replaces a newer record nor brings back a key that a newer copy lacks.
class SalvagedReader {
 public:
  SalvagedReader(const VerifiedBackup& backup, const KeyRange& range);

  // See BackupReader::ReadRecord.
  Result<const Entry*> ReadRecord();

 private:
  struct Source {
    BackupReader reader;
    CoverageSet needed_keys;  // Those that every newer copy could not read. Unused in the newest.
    const Entry* next = nullptr;
    bool is_consumed = true;
  };

  Status AdvanceSource(Source& source);

  std::vector<Source> sources_;
};

}  // namespace rpstore
