#pragma once

#include "client/client_core.h"
#include "client/context.h"

namespace rpstore::client {

struct ScanExtension;

// Returns a range with the same valid keys as [from, to), whose bounds are valid keys, the empty
// string or GetEndKey().
KeyRange NormalizeRange(std::string from, std::optional<std::string> to);

// These implement the ClientCore methods of the same name.
void StartScan(Context& context, ScanOptions options, TimePoint start_time,
               Callback<Result<ScanResult>> done);
void StartScanStream(Context& context, ScanOptions options, TimePoint start_time,
                     ClientCore::BatchConsumer consume, Callback<ScanEnd> done,
                     std::shared_ptr<ScanExtension> extension = nullptr);
void StartCountingScan(Context& context, CountingScan scan, TimePoint start_time,
                       ClientCore::BatchConsumer consume, Callback<ScanEnd> done);

}  // namespace rpstore::client
