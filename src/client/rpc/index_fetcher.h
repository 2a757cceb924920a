#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "client/rpc/retry.h"
#include "client/rpc/summary_fetcher.h"
#include "protocol/directory.pb.h"
#include "routing/hedged_lookup.h"

namespace rpstore::client {

struct Context;

// Fills a client's view in bulk: first with the route table, and then from the summaries of the
// index. A small file or a cluster of version 0.7 has none, so there it fetches the sections that
// its keys fall in, each at most once in two seconds.
class IndexFetcher {
 public:
  explicit IndexFetcher(Context& context) : context_(context) {}

  // Fetches the owner of `key`, unless that was tried recently. Returns whether it is on its way.
  bool RequestOwner(std::string_view key, bool needs_history, bool is_read);
  // Runs `done` once no fetch for `key` is pending, which may be inline.
  void AwaitOwner(std::string_view key, Task done);
  // A request for `key` was forwarded. Every few of these refresh the view and the routes.
  void RecordForward(std::string_view key);
  // A read of `key` has succeeded. While buckets move, every few of these refresh the view, so
  // that the next read need not be forwarded.
  void RecordRead(std::string_view key);

  Duration GetHedgeDelay() const { return latency_.GetHedgeDelay(); }

 private:
  struct Section {
    std::vector<Peer> servers;  // One for each attempt, or fewer. Not empty.
    bool has_history = false;
    int forward_count = 0;                // Since the last fetch.
    int read_count = 0;                   // Likewise.
    std::optional<TimePoint> fetch_time;  // The start of the last fetch.
    HedgedLookup lookup;
  };
  using SectionMap = std::map<std::string, Section, std::less<>>;  // By low bound.

  bool IsRecent(const HedgedLookup& lookup) const;
  // Returns sections_.end() if no section contains `key`.
  SectionMap::iterator FindSection(std::string_view key);
  void FetchTable();
  void ApplyTable(const wire::RouteTable& table);
  // Without `needs_pages`, fetches only the buckets that have moved since the last fetch.
  void FetchSection(SectionMap::iterator entry, bool needs_pages);

  Context& context_;
  FetchLatency latency_;
  SummaryFetcher summaries_{context_, latency_};
  bool has_summaries_ = false;  // According to the latest table.
  HedgedLookup table_lookup_;
  bool has_table_ = false;
  // ClusterView::route_change_count after the latest table.
  std::uint64_t route_change_count_ = 0;
  TimePoint last_forward_time_ = TimePoint::min();
  SectionMap sections_;  // Not used if `has_summaries_`.
};

}  // namespace rpstore::client
