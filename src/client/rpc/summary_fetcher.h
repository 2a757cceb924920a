#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "client/rpc/fetch_latency.h"
#include "protocol/directory.pb.h"
#include "routing/hedged_lookup.h"

namespace rpstore::client {

struct Context;

// Fills a client's view with chunks of the index's summaries, through its contact. It has one
// request pending at a time, so a slower cluster gets fewer. A request names the missed keys, and
// starts a "pass" over all other chunks if those cost less than the misses so far have.
class SummaryFetcher {
 public:
  SummaryFetcher(Context& context, FetchLatency& latency) : context_(context), latency_(latency) {}

  // The first requests go to `node`, to which the client already has a connection.
  void SetFirstNode(const Peer& node) { first_node_ = node; }
  // Fetches the chunk of `key`, unless fetches have just failed. Returns whether it is on its way.
  bool RequestKey(std::string_view key, bool needs_history, bool is_read);
  // Runs `done` once no fetch for `key` is pending, which may be inline.
  void AwaitKey(std::string_view key, Task done);
  // While buckets move, every few forwards or reads start a pass that fetches the changed chunks.
  void RecordForward();
  void RecordRead();

 private:
  enum class Coverage : std::uint8_t { kNone, kWithoutHistory, kAll };
  struct Miss {
    bool needs_history = false;
    bool is_read = false;
    bool is_sent = false;
    std::vector<Task> waiters;
  };

  void RefreshIfDue(std::size_t event_count, std::size_t events_per_request);
  void ScheduleRequest();
  wire::SummaryRequest BuildRequest();
  Peer ChooseNode();
  void SendRequest();
  void ApplyReply(const wire::SummaryRequest& request, const wire::SummaryReply& reply);
  void FinishRequest();

  Context& context_;
  FetchLatency& latency_;
  std::map<std::string, Miss, std::less<>> misses_;  // By key.
  HedgedLookup lookup_;
  Peer first_node_;
  int request_count_ = 0;  // To `first_node_`.
  bool is_scheduled_ = false;
  bool has_reply_ = false;  // To the latest request.
  TimePoint suspended_until_ = TimePoint::min();
  std::size_t miss_cost_ = 0;            // Of the chunks fetched by key since the last pass.
  Coverage coverage_ = Coverage::kNone;  // Of the latest pass.
  std::optional<std::string> cursor_;    // Set during a pass, which has covered the keys below it.
  TimePoint pass_end_time_ = TimePoint::min();
  TimePoint last_move_time_ = TimePoint::min();
  std::size_t forward_count_ = 0;  // Since the last pass.
  std::size_t read_count_ = 0;     // Likewise.
};

}  // namespace rpstore::client
