#pragma once

#include <memory>

#include "query/record_query.h"
#include "query/value_counter.h"

namespace rpstore::client {

// What one scan does with its pieces besides decoding them. Worker threads share it.
struct PieceProcessing {
  // Applied unless the node has. May be null.
  std::shared_ptr<const query::RecordQuery> query;
  // If not empty, the other records are dropped.
  query::ValueCounter::KeyFilter selects_key;
  // If not null, it may count selected records, which are then not returned.
  std::shared_ptr<query::ValueCounter> counter;
};

}  // namespace rpstore::client
