// Parses arbitrary bytes as a SummaryReply, and passes its chunks through a Summary and a copy.

#include "base/error.h"
#include "routing/summary.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using rpstore::KeyRange;
  rpstore::wire::SummaryReply reply;
  if (!reply.ParseFromArray(data, static_cast<int>(size))) return 0;
  const KeyRange range{"B", "y"};
  rpstore::Summary summary(range);
  rpstore::PackedIndex copy(/*max_entries=*/100);
  for (const std::string& bytes : reply.chunks()) {
    rpstore::wire::PackedPage page;
    if (!page.ParseFromString(bytes) || !rpstore::IsValidPage(page)) continue;
    summary.ReplacePage(page, rpstore::Timestamp::max());
    copy.InsertPage(std::move(page));
  }
  std::string next_low = range.low;
  for (const auto& [high, chunk] : summary.GetChunks(/*omits_history=*/false).pages()) {
    RP_CHECK(chunk.range().low() == next_low);
    next_low = high;
  }
  RP_CHECK(next_low == range.high);

  rpstore::wire::SummaryRequest request;
  rpstore::SetRequestedRange(copy, {reply.covered_high(), rpstore::GetEndKey()}, request);
  rpstore::SummaryReplyBuilder builder(request);
  builder.AddKey(copy, reply.covered_high());
  builder.AddRange(summary.GetChunks(/*omits_history=*/true), rpstore::GetRequestedRange(request));
  std::ignore = copy.FindOwner(reply.covered_high());
  return 0;
}
