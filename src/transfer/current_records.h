#pragma once

#include <functional>
#include <string>

#include "rpstore/client.h"

namespace rpstore {

struct CurrentRecordsEnd {
  Status status;
  std::string resume_key;  // After an error: every record before it has been delivered.
  std::string cursor;      // Starts the next window. Empty unless the records were a whole window.
};

// Streams the records that `selection` selects, like Client::ScanStream. They are a first window if
// the cluster has windows, which skips other shards' routes and yields a cursor.
CurrentRecordsEnd StreamCurrentRecords(Client& client, const ChangeOptions& selection,
                                       const std::function<bool(ScanResult)>& consume);

}  // namespace rpstore
