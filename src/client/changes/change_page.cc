#include "client/changes/change_page.h"

#include <absl/algorithm/container.h>

#include <iterator>

namespace rpstore::client {
namespace {

constexpr std::size_t kElementOverheadBytes = 64;

}  // namespace

bool ChangePage::AddBatch(ChangeBatch batch) {
  for (const Record& record : batch.records) {
    size_bytes_ += record.key.size() + record.value.size() + kElementOverheadBytes;
  }
  for (const std::vector<KeyInterval>* intervals : {&batch.erased, &batch.lost}) {
    for (const KeyInterval& interval : *intervals) {
      size_bytes_ +=
          interval.from.size() + (interval.to ? interval.to->size() : 0) + kElementOverheadBytes;
    }
  }
  // Batches have disjoint key ranges, so no interval deletes a record of an earlier one.
  absl::c_move(batch.erased, std::back_inserter(batch_.erased));
  absl::c_move(batch.lost, std::back_inserter(batch_.lost));
  absl::c_move(batch.records, std::back_inserter(batch_.records));
  absl::c_move(batch.buffers, std::back_inserter(batch_.buffers));
  return size_bytes_ < max_bytes_;
}

Status ChangePage::Finish(ChangeEnd end) {
  batch_.cursor = std::move(end.cursor);
  is_complete_ = end.is_complete;
  return size_bytes_ == 0 ? end.status : Status::Ok();
}

}  // namespace rpstore::client
