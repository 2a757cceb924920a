#include "server/requests/corruption_report_service.h"

#include "protocol/client.pb.h"
#include "routing/wire_conversion.h"

namespace rpstore {
namespace {

constexpr Duration kScrubInterval = std::chrono::seconds(10);

}  // namespace

CorruptionReportService::CorruptionReportService(const NodeContext& context) : context_(context) {
  context_.transport.SetHandler(MessageType::kReportCorruption,
                                [this](const Incoming& incoming) { HandleReport(incoming); });
}

void CorruptionReportService::HandleReport(const Incoming& incoming) {
  wire::CorruptionReport report;
  if (!incoming.ParseBody(report)) return;
  const GroupId group_id{report.group()};
  BucketGroup* group = context_.buckets.FindGroup(group_id);
  const KeyRange range = FromWire(report.range());
  if (group == nullptr || range.low >= range.high || range.high > GetEndKey()) return;
  const TimePoint now = context_.runtime.Now();
  std::erase_if(next_scrub_times_, [now](const auto& entry) { return entry.second <= now; });
  if (!next_scrub_times_.try_emplace(group_id, now + kScrubInterval).second) return;
  context_.runtime.HitProbe("scan.corruption_report_accepted");
  group->ScrubRange(range);
}

}  // namespace rpstore
