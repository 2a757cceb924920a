#pragma once

#include <map>
#include <string>

#include "index/move_log.h"
#include "index/page_store.h"
#include "protocol/directory.pb.h"
#include "routing/hedged_lookup.h"

namespace rpstore {

prometheus::Counter& GetSentIndexBytesCounter(Metrics& metrics);

// Serves many index pages in one reply, from a bounded cache of their packed forms. A page is
// fetched from its holders on demand, at most once in two seconds however many clients ask.
// A client that has the pages gets only the buckets that have moved since.
class SectionCache {
 public:
  static constexpr std::size_t kMaxPagesPerSection = 128;

  SectionCache(IndexContext& context, const PageStore& store, Metrics& metrics);

  // Drops the pages that no client has requested recently.
  void EvictUnusedPages();

 private:
  struct CachedPage {
    std::string bytes;  // Empty until a holder has answered.
    std::uint64_t digest = 0;
    HedgedLookup lookup;
  };
  using PageId = std::tuple<std::string, std::string, bool>;  // The bounds and `omits_history`.
  struct PendingReply;

  void EraseHistory(std::vector<BucketDescriptor>& entries) const;
  void HandlePageRequest(const wire::SectionRequest& request, ReplyToken token) const;
  void HandleSectionRequest(const wire::SectionRequest& request, ReplyToken token);
  void FetchPage(const KeyRange& range, bool omits_history,
                 const std::shared_ptr<CachedPage>& page);
  void SendReply(const PendingReply& pending);
  static void AddChangedPages(const PendingReply& pending, wire::SectionReply& reply);

  IndexContext& context_;
  const PageStore& store_;
  prometheus::Counter& sent_bytes_;
  std::map<PageId, std::shared_ptr<CachedPage>> pages_;
  MoveLog moves_;
  std::size_t cached_bytes_ = 0;
  std::size_t pending_reply_count_ = 0;
};

}  // namespace rpstore
