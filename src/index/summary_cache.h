#pragma once

#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "index/index_context.h"
#include "routing/hedged_lookup.h"
#include "routing/summary.h"

namespace rpstore {

// Answers kFetchSummary from a bounded set of copies of summaries. A copy is fetched from a holder
// on demand, and refreshed at most once in two seconds however many clients ask.
class SummaryCache {
 public:
  SummaryCache(IndexContext& context, Metrics& metrics);

  // Drops the copies that no client has needed recently.
  void EvictUnusedCopies();

 private:
  struct Copy {
    KeyRange range;
    bool omits_history = false;
    PackedIndex chunks{SIZE_MAX};
    HedgedLookup lookup;  // A refresh consists of successive look-ups.
    std::string cursor;   // The pending refresh has covered the keys below this.
    int holder_rank = 0;  // Of the holder that answered last.
    TimePoint refresh_time = TimePoint::min();  // The end of the last refresh, also a failed one.
    std::vector<Task> waiters;                  // For the end of the pending refresh.
  };
  using CopyId = std::tuple<std::string, std::string, bool>;  // The bounds and `omits_history`.
  struct PendingReply;

  void HandleRequest(const Incoming& incoming);
  void SendReply(const PendingReply& pending);
  // Returns whether the copies of all summaries are recent, and within `max_total_bytes` of
  // `request`. Fetches the missing ones, unless the others already exceed that.
  bool PrepareAllCopies(const wire::SummaryRequest& request);
  // Returns the copy of `summary`, and starts its refresh if that is due.
  Copy& AcquireCopy(const KeyRange& summary, bool omits_history);
  bool IsOutdated(const Copy& copy) const;
  void FetchChunks(Copy& copy);
  void FinishRefresh(Copy& copy);
  std::size_t CountCachedBytes() const;

  IndexContext& context_;
  prometheus::Counter& sent_bytes_;
  std::map<CopyId, Copy> copies_;
  std::size_t pending_reply_count_ = 0;
};

}  // namespace rpstore
