#pragma once

#include <cstddef>
#include <string>

#include "rpstore/changes.h"

namespace rpstore::client {

// The first batches of a window as one, for an interface that cannot stream.
class ChangePage {
 public:
  explicit ChangePage(std::size_t max_bytes) : max_bytes_(max_bytes) {}

  // Returns whether the page has room for more.
  bool AddBatch(ChangeBatch batch);
  // Takes the cursor of `end`. Returns its error only if the page has no change, since the next
  // page would meet that error again.
  Status Finish(ChangeEnd end);

  const ChangeBatch& batch() const { return batch_; }
  // Of the keys and values, and about as much per element as a caller needs to format it.
  std::size_t size_bytes() const { return size_bytes_; }
  // Whether the page ends its window.
  bool is_complete() const { return is_complete_; }

 private:
  const std::size_t max_bytes_;
  ChangeBatch batch_;
  std::size_t size_bytes_ = 0;
  bool is_complete_ = false;
};

}  // namespace rpstore::client
