#include "client/scan/decode_batch.h"

#include <utility>

namespace rpstore::client {

void DecodeBatch::AddSegment(const ScanSegment& segment) {
  // Counting a block takes a tenth of the time of decoding it.
  const std::size_t max_job_bytes =
      (processing_.counter != nullptr ? 20 : 2) * kMinDecodeChunkBytes;
  if (jobs_.empty() || jobs_.back().raw_bytes + segment.raw_bytes > max_job_bytes) {
    jobs_.emplace_back();
  }
  jobs_.back().items.push_back({&segment, segment.piece, segment.region});
  jobs_.back().raw_bytes += segment.raw_bytes;
  raw_bytes_ += segment.raw_bytes;
}

bool DecodeBatch::RunNextJob() {
  const std::size_t index = next_job_index_++;
  if (index >= jobs_.size()) return false;
  for (Item& item : jobs_[index].items)
    item.result = DecodePiece(*item.piece, item.region, processing_);
  jobs_[index].is_finished = true;
  return true;
}

std::vector<DecodeBatch::Item> DecodeBatch::TakeFinishedItems() {
  std::vector<Item> finished;
  for (Job& job : jobs_) {
    if (!job.is_finished) continue;
    for (Item& item : std::exchange(job.items, {})) finished.push_back(std::move(item));
  }
  return finished;
}

}  // namespace rpstore::client
