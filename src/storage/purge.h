#pragma once

#include <cstdint>

#include "rpstore/status.h"

namespace rpstore {

// A purge removes erased and overwritten values from files, for `rpstore compact`.
enum class PurgeState : std::uint8_t {
  kRunning,
  kAwaitsDeletion,  // The files are replaced, but a checkpoint or a read still pins some old ones.
  kFinished,
  kOutdated,  // Another node has sent data that may have such values, or the store was closed.
};

// See RecordStore::StartPurge. Destroying it cancels the purge.
class RangePurge {
 public:
  virtual ~RangePurge() = default;
  // Call it periodically. An error and kOutdated are final.
  virtual Result<PurgeState> PollState() = 0;
};

}  // namespace rpstore
