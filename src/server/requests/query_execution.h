#pragma once

#include <memory>
#include <vector>

#include "protocol/client.pb.h"
#include "query/record_query.h"
#include "query/run_evaluation.h"
#include "storage/record_store.h"

namespace rpstore {

// The part of a scan request that applies its query. The scan reads stored blocks as usual, but
// within a budget of bytes to examine; a worker thread then replaces them by the query's result.
class QueryExecution {
 public:
  // `read_budget` is what the request would read without `query`.
  QueryExecution(std::shared_ptr<const query::RecordQuery> query, const ReadOptions& read_budget);

  // Returns the options with which the scan reads the blocks to examine.
  ReadOptions AdjustReadBudget(ReadOptions read_budget) const;
  // Evaluates the pieces of `reply` in turn, and shortens or omits those beyond the budget. A piece
  // with a corrupt block stays unevaluated, so that the client reports it. Thread-safe.
  void EvaluateReply(wire::ScanReply& reply, std::vector<Slice>& attachment) const;

 private:
  std::shared_ptr<const query::RecordQuery> query_;
  query::ReplyBudget budget_;
};

}  // namespace rpstore
