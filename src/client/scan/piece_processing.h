#pragma once

#include <memory>

#include "query/record_query.h"
#include "query/value_counter.h"

namespace rpstore::client {

// What one scan does with its pieces besides decoding them. Worker threads share it.
struct PieceProcessing {
  // Applied unless the node has. May be null.
  std::shared_ptr<const query::RecordQuery> query;
  // If not null, it may count records that `selects_key` accepts, which are then not returned.
  std::shared_ptr<query::ValueCounter> counter;
  query::ValueCounter::KeyFilter selects_key;
};

}  // namespace rpstore::client
