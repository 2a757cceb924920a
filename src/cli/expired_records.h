// The records that a restore skips because of the cluster's `retention`.
#pragma once

#include "rpstore/client.h"
#include "transfer/restore.h"

namespace rpstore {

// Returns the time before which the setting expires keys now, or Timestamp::min().
Result<Timestamp> FetchRetentionCutoff(Client& client);
// Prints the expired records of `summary`, if any, and applies CheckExpiredRecords.
Status ReportExpiredRecords(Client& client, const RestoreSummary& summary);

}  // namespace rpstore
