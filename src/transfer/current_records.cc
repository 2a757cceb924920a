#include "transfer/current_records.h"

#include "base/shard_filter.h"

namespace rpstore {

CurrentRecordsEnd StreamCurrentRecords(Client& client, const ChangeOptions& selection,
                                       const std::function<bool(ScanResult)>& consume) {
  std::string resume_key = selection.from;
  const auto deliver = [&](ScanResult batch) {
    if (batch.records.empty()) return true;
    resume_key = std::string(batch.records.back().key) + '\0';
    return consume(std::move(batch));
  };
  const ChangeEnd window = client.ReadChanges(selection, [&](ChangeBatch batch) {
    return deliver({.records = std::move(batch.records), .buffers = std::move(batch.buffers)});
  });
  if (window.status.code() != StatusCode::kInvalidArgument) {
    return {window.status, resume_key, window.is_complete ? window.cursor : ""};
  }
  // Compatibility with 0.6.0: windows are refused until the upgrade is finalized.
  const ScanEnd scan = client.ScanStream({.from = resume_key,
                                          .to = selection.to,
                                          .timeout = selection.timeout,
                                          .require_time = selection.require_time,
                                          .routes = selection.routes},
                                         [&](ScanResult batch) {
                                           std::erase_if(batch.records, [&](const Record& record) {
                                             return !IsKeyInShard(record.key, selection.shard);
                                           });
                                           return deliver(std::move(batch));
                                         });
  return {scan.status, resume_key};
}

}  // namespace rpstore
