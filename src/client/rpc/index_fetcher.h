#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "client/rpc/retry.h"
#include "protocol/directory.pb.h"
#include "routing/hedged_lookup.h"

namespace rpstore::client {

struct Context;

// Fills a client's view in bulk: first with the route table, and then with the sections of the
// index that its keys fall in. Each is fetched at most once in two seconds.
class IndexFetcher {
 public:
  explicit IndexFetcher(Context& context) : context_(context) {}

  // Fetches the section of `key`, unless that was done recently. Returns whether it is on its way.
  bool RequestSection(std::string_view key, bool needs_history);
  // Runs `done` once no fetch for `key` is pending, which may be inline.
  void AwaitSection(std::string_view key, Task done);
  // A request for `key` was forwarded. Every few of these refresh its section and the routes.
  void RecordForward(std::string_view key);
  // A read of `key` has succeeded. While buckets move, every few of these refresh its section, so
  // that the next read need not be forwarded.
  void RecordRead(std::string_view key);

  // How long a fetch waits for one node. It follows the recent latencies, because thousands of new
  // clients queue at the servers, and must not fetch twice then.
  Duration GetHedgeDelay() const;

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

  void RecordLatency(Duration latency) { latency_ = std::max(latency, latency_ / 2); }
  // Like GetHedgeDelay, for a fetch that first goes to `node`.
  Duration GetHedgeDelay(const Peer& node) const;
  bool IsRecent(const HedgedLookup& lookup) const;
  // Returns sections_.end() if no section contains `key`.
  SectionMap::iterator FindSection(std::string_view key);
  void FetchTable();
  void ApplyTable(const wire::RouteTable& table);
  // Without `needs_pages`, fetches only the buckets that have moved since the last fetch.
  void FetchSection(SectionMap::iterator entry, bool needs_pages);

  Context& context_;
  Duration latency_ = std::chrono::milliseconds(60);  // The decaying maximum over all fetches.
  HedgedLookup table_lookup_;
  bool has_table_ = false;
  // ClusterView::route_change_count after the latest table.
  std::uint64_t route_change_count_ = 0;
  TimePoint last_forward_time_ = TimePoint::min();
  SectionMap sections_;
};

}  // namespace rpstore::client
