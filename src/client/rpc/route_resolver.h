#pragma once

#include <map>
#include <string>

#include "client/rpc/index_fetcher.h"

namespace rpstore::client {

// Finds the owners that a client's view lacks, with at most one pending look-up per
// key. Answers are merged into the view first. No callback runs inline.
class RouteResolver {
 public:
  explicit RouteResolver(Context& context) : context_(context), fetcher_(context) {}

  // The view has no owner for the `key` of a write. Returns true if a look-up is in flight, for
  // which the write should wait, and false if the write should be forwarded.
  bool RecordMiss(std::string_view key);
  // The view had no owner for the first `key` of a read, which does not wait.
  void RecordReadMiss(std::string_view key);
  // Runs `resume` when that look-up has ended, or has taken several times too long.
  void AwaitLookup(std::string_view key, Task resume);
  // For a payload that must not be forwarded. If the view still has no owner of `key` when `done`
  // runs, the look-up has failed.
  void ResolveOwner(const std::string& key, Task done);
  // Asks for the owner of `key` alone, without a bulk look-up.
  void LocateKey(const std::string& key, Task done);
  // A request for `key` was forwarded or redirected.
  void RecordForward(std::string_view key) { fetcher_.RecordForward(key); }
  void RecordRead(std::string_view key) { fetcher_.RecordRead(key); }

 private:
  bool CountMiss(std::string_view key, bool needs_history, bool is_read);

  Context& context_;
  IndexFetcher fetcher_;
  std::uint64_t miss_count_ = 0;
  std::map<std::string, HedgedLookup> key_lookups_;
  CallbackGuard guard_;
};

}  // namespace rpstore::client
