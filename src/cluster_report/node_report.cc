#include "cluster_report/node_report.h"

#include <algorithm>

#include "base/checksum.h"
#include "cluster_report/busiest_clients.h"
#include "cluster_report/busiest_keys.h"
#include "cluster_report/dead_leases.h"
#include "cluster_report/node_purge.h"
#include "cluster_report/report_collection.h"
#include "group/retained_copy_files.h"
#include "index/locator.h"
#include "node_context/data_directory.h"
#include "placement/topology.h"
#include "protocol/frame.h"
#include "rollback/rollback_detector.h"
#include "routing/bounds_digest.h"
#include "routing/coverage_set.h"
#include "routing/wire_conversion.h"

namespace rpstore {
namespace {

// Keeps a report with the longest keys, for dozens of groups, below the frame limit.
constexpr std::size_t kMaxKeyBytesPerGroup = std::size_t{512} << 10;
constexpr int kMaxWithheldRanges = 64;
// Below the timeout of a report.
constexpr Duration kBarrierTimeout = std::chrono::seconds(1);
// The caller waits 2 s for a report.
constexpr Duration kEstimateTimeout = std::chrono::milliseconds(1500);

void DescribeReplica(const Replica& replica, NodeId self, wire::ReplicaReport& report) {
  const ReplicaStatus status = replica.GetStatus();
  ToWire(replica.GetRoute(), *report.mutable_route());
  report.set_node(ToInteger(self));
  report.set_leader(replica.IsLeader());
  report.set_verified(status.verified);
  report.set_awaits_confirmation(status.awaits_confirmation);
  report.set_damaged(status.damaged);
  report.set_changing_members(status.changing_members);
  report.set_has_had_leader(status.has_had_leader);
  report.set_applied_index(ToInteger(status.applied.index));
  report.set_last_term(ToInteger(status.last_entry.term));
  report.set_last_index(ToInteger(status.last_entry.index));
  report.set_compacted_index(ToInteger(status.compacted_index));
  report.set_waiting_for(status.waiting_for);
  report.set_starts_recovery(status.is_recovery_node);
  report.set_incarnation(ToInteger(status.incarnation));
  report.set_is_campaign_suspended(status.is_campaign_suspended);
  report.set_may_have_lost_entries(status.may_have_lost_entries);
  for (const Peer& voter : status.joint_configuration.voters) {
    report.add_incoming_voters(ToInteger(voter.id));
  }
  for (const Peer& voter : status.joint_configuration.outgoing_voters) {
    report.add_outgoing_voters(ToInteger(voter.id));
  }
  for (const MemberStatus& member : status.members) {
    if (!status.has_quorum && !member.learner) {
      ToWire(member.peer, *report.add_latest_voters());
    }
    if (member.stall_time > Duration{}) report.add_stalled_members(ToInteger(member.peer.id));
    if (replica.IsLeader()) report.add_members(ToInteger(member.peer.id));
    if (replica.IsLeader() && member.peer.id != self && !member.caught_up) {
      report.add_lagging_members(ToInteger(member.peer.id));
    }
  }
}

void DescribeData(const BucketGroup& group, wire::ReplicaReport& report) {
  const GroupCounters counters = group.GetCounters();
  report.set_retired(group.IsRetired());
  report.set_cluster_version(ToInteger(group.GetClusterVersion()));
  report.set_bucket_count(group.GetBucketCount());
  report.set_disk_bytes(group.GetDiskBytes());
  report.set_writes_per_second(group.GetWritesPerSecond());
  report.set_splits(counters.splits);
  report.set_merges(counters.merges);
  report.set_handoffs(counters.handoffs);
  report.set_moved_bytes(counters.moved_bytes);
  report.set_ingested_bytes(counters.ingested_bytes);
  report.set_repair_id(group.GetRepairId());
  report.set_handoff_cursor(group.GetHandoffCursor());
  report.set_commit_time(group.GetCommitTime());
  report.set_retention_setting_version(group.GetRetention().setting_version);
  report.set_retention_cutoff_us(group.GetRetention().cutoff_us);
  report.set_is_expiry_suspended(group.GetBucketCount() > 0 &&
                                 group.GetRetention().IsExpirySuspended());
  for (const KeyRegion& region : CoalesceRegions(group.ListWithheldBuckets())) {
    if (report.withheld_size() == kMaxWithheldRanges) return report.set_has_more_withheld(true);
    ToWire(region, *report.add_withheld());
  }
}

void DescribeBuckets(const BucketGroup& group, const wire::NodeReportRequest& request,
                     wire::ReplicaReport& report) {
  const KeyRange range = FromWire(request.bucket_range());
  const auto descriptors = group.ListBuckets(range, request.max_buckets() + 1, /*reverse=*/false);
  if (descriptors.empty()) return;
  std::size_t key_bytes = 0;
  for (const BucketStats& stats :
       group.ListBucketStats({range.low, descriptors.back().range.high})) {
    if (report.buckets_size() >= static_cast<int>(request.max_buckets()) ||
        key_bytes > kMaxKeyBytesPerGroup) {
      return report.set_has_more_buckets(true);
    }
    key_bytes += stats.descriptor.range.low.size() + stats.descriptor.range.high.size();
    wire::BucketReport& bucket = *report.add_buckets();
    ToWire(stats.descriptor.GetRegion(), *bucket.mutable_range());
    bucket.set_epoch(ToInteger(stats.descriptor.epoch));
    bucket.set_size_bytes(stats.size_bytes);
    bucket.set_writes_per_second(stats.writes_per_second);
    bucket.set_in_handoff(stats.in_handoff);
  }
}

void DescribeHandoffs(const BucketGroup& group, wire::ReplicaReport& report) {
  for (const OpenHandoff& handoff : group.ListOpenHandoffs()) {
    wire::HandoffReport& message = *report.add_open_handoffs();
    message.set_source(ToInteger(handoff.source));
    message.set_attempt(handoff.attempt);
    ToWire(KeyRegion{handoff.range, handoff.slots}, *message.mutable_range());
    message.set_prepared(handoff.prepared);
    message.set_aborted(handoff.aborted);
    message.set_target(ToInteger(handoff.target));
  }
}

void DescribeStoredRegions(const BucketGroup& group, const wire::NodeReportRequest& request,
                           wire::ReplicaReport& report) {
  CoverageSet stored;
  for (const auto& buckets : {group.ListBuckets(KeyRange::All(), SIZE_MAX, /*reverse=*/false),
                              group.ListWithheldBuckets()}) {
    for (const BucketDescriptor& bucket : buckets) stored.Add(bucket.range, bucket.slots);
  }
  for (const OpenHandoff& handoff : group.ListOpenHandoffs())
    stored.Add(handoff.range, handoff.slots);
  for (int index = 0; index < request.probed_regions_size(); ++index) {
    if (stored.ListCoveredRegions(ParseRegion(request.probed_regions(index))).empty()) continue;
    report.add_stored_region_indexes(index);
  }
}

void DescribeHash(const BucketGroup& group, std::uint64_t hash_id, wire::ReplicaReport& report) {
  const std::optional<Result<std::uint64_t>> hash = group.GetHash(hash_id);
  if (!group.IsHashStarted(hash_id)) report.set_hash_not_started(true);
  if (hash && *hash) report.set_hash(**hash);
  if (hash && !*hash) report.set_hash_error(EncodeStatus(hash->error()));
}

void DescribeRetainedCopies(const GroupHost& groups, wire::NodeReport& report) {
  constexpr std::size_t kMaxReportedCopies = 4096;
  constexpr std::size_t kMaxCopiesWithRanges = 128;  // Their keys may be long.
  std::vector<RetainedCopy> copies = groups.ListRetainedCopies();
  report.set_retained_copy_count(copies.size());
  std::ranges::sort(copies, IsCopyListedBefore);
  copies.resize(std::min(copies.size(), kMaxReportedCopies));
  for (RetainedCopy& copy : copies) {
    if (std::cmp_greater_equal(report.retained_copies_size(), kMaxCopiesWithRanges)) {
      copy.ranges = {KeyRange::All()};
    }
    *report.add_retained_copies() = replication::EncodeCopy(copy);
  }
}

wire::NodeReport BuildReport(const NodeContext& context, const wire::NodeReportRequest& request) {
  const NodeInfo& self = context.membership.self();
  wire::NodeReport report;
  report.set_version(RPSTORE_VERSION);
  report.set_supported_cluster_version(ToInteger(self.supported_version));
  const UpgradeState& upgrade = context.directory.upgrade_state();
  report.set_required_cluster_version(ToInteger(upgrade.required));
  report.set_published_cluster_version(ToInteger(upgrade.published));
  report.set_upgrade_stage(ToInteger(upgrade.GetStage(ClusterVersion::kRelease07)));
  report.set_upgrade_error(context.directory.upgrade_status().message());
  report.set_has_no_cluster_id(context.membership.cluster_id() == ClusterId{});
  report.set_active(self.mode == NodeMode::kActive);
  report.set_connections(context.transport.GetStats().open_connections);
  report.set_messages_received(context.transport.GetStats().messages_received);
  report.set_disk_available_bytes(self.load.disk_available_bytes);
  report.set_data_bytes(self.load.data_bytes);
  report.set_reads_per_second(self.load.reads_per_second);
  report.set_index_lookups(
      static_cast<std::uint64_t>(GetIndexLookupCounter(context.metrics).Value()));
  if (request.lists_busiest()) {
    ReportBusiest(context.buckets, report);
    ReportBusiestClients(context.transport, report);
  }
  for (const std::string& address : context.membership.ListDuplicateAddresses()) {
    report.add_duplicate_addresses(address);
  }
  if (!report.duplicate_addresses().empty()) report.add_duplicate_addresses(self.peer.address);
  for (const std::string& address : context.membership.ListForeignAddresses()) {
    report.add_foreign_addresses(address);
  }
  report.set_is_disk_full(context.buckets.GetDiskPressure() == DiskPressure::kFull);
  report.set_has_refused_replica(
      context.disk_reservations->HasRefusedReplica(context.runtime.Now()));
  report.set_disk_fault(context.groups.DescribeDiskFault());
  DescribeLease(context, request, report);
  for (const NodeId observer : context.rollback_detector.ListUncheckedObservers()) {
    report.add_unchecked_observers(ToInteger(observer));
  }
  const auto& selection = request.groups();
  for (const Replica* replica : context.groups.ListReplicas()) {
    if (!selection.empty() &&
        std::count(selection.begin(), selection.end(), ToInteger(replica->group())) == 0) {
      continue;
    }
    const BucketGroup* group = context.buckets.FindGroup(replica->group());
    if (group == nullptr) {
      wire::ReplicaReport& entry = *report.add_closed_replicas();
      DescribeReplica(*replica, self.peer.id, entry);
      entry.set_closed(true);
      continue;
    }
    wire::ReplicaReport& entry = *report.add_replicas();
    DescribeReplica(*replica, self.peer.id, entry);
    DescribeData(*group, entry);
    if (request.max_buckets() > 0) DescribeBuckets(*group, request, entry);
    if (request.computes_bounds_digest() && replica->IsLeader()) {
      entry.set_bounds_digest(group->GetBoundsDigest());
    }
    if (request.lists_handoffs()) DescribeHandoffs(*group, entry);
    if (!request.probed_regions().empty()) DescribeStoredRegions(*group, request, entry);
    if (request.hash_id() != 0) DescribeHash(*group, request.hash_id(), entry);
  }
  if (!selection.empty()) return report;
  report.set_unwritten_copy_count(context.groups.GetUnwrittenCopyCount());
  report.set_has_discardable_copy(context.groups.HasDiscardableState());
  if (request.lists_retained_copies()) DescribeRetainedCopies(context.groups, report);
  report.set_node_list_digest(ComputeNodeListDigest(context.membership));
  for (const GroupId group : ListAbsentGroups(context)) report.add_absent_groups(ToInteger(group));
  for (const GroupId group : context.groups.ListHeldGroups()) {
    report.add_held_groups(ToInteger(group));
    if (context.groups.FindReplica(group) == nullptr && !context.groups.IsReplicaAbsent(group)) {
      report.add_incoming_groups(ToInteger(group));
    }
  }
  return report;
}

void StartHash(const NodeContext& context, const wire::NodeReportRequest& request,
               ReplyToken token) {
  const auto reply = [&transport = context.transport, token](const Status& status) {
    if (!status.ok()) return transport.ReplyError(token, status);
    transport.Reply(token, wire::NodeReport(), {});
  };
  BucketGroup* group =
      request.groups().empty() ? nullptr : context.buckets.FindGroup(GroupId{request.groups(0)});
  if (group == nullptr) return reply({StatusCode::kNotLeader, "the node has no such replica"});
  group->StartHash(request.hash_id(), reply);
}

// A node that has not joined may be meant for another cluster.
void RaiseUpgradeStage(const NodeContext& context, const wire::NodeReportRequest& request) {
  Membership& membership = context.membership;
  const ClusterVersion version =
      std::max(ClusterVersion{request.upgrade_version()}, ClusterVersion::kRelease07);
  if (membership.cluster_id() == ClusterId{} || membership.self().supported_version < version) {
    return;
  }
  if (request.upgrade_stage() == ToInteger(UpgradeStage::kPrepared)) {
    context.directory.RaiseUpgradeStage(version, UpgradeStage::kPrepared);
  } else if (request.upgrade_stage() == ToInteger(UpgradeStage::kFinalized)) {
    membership.PublishClusterVersion(version);
  }
}

// Starts `update(group, replica_report, done)` for each group that this node leads, and sends
// `report` once all are done.
template <typename Update>
void ReplyAfterLeaderUpdates(const NodeContext& context, wire::NodeReport report, ReplyToken token,
                             Update update) {
  struct PendingReport {
    wire::NodeReport report;
    std::size_t open_count = 1;  // The running updates, and this function.
  };
  const auto pending = std::make_shared<PendingReport>(PendingReport{std::move(report)});
  const auto count_down = [&transport = context.transport, pending, token] {
    if (--pending->open_count == 0) transport.Reply(token, pending->report, {});
  };
  for (wire::ReplicaReport& replica : *pending->report.mutable_replicas()) {
    if (!replica.leader()) continue;
    ++pending->open_count;
    update(*context.buckets.FindGroup(GroupId{replica.route().group()}), replica, count_down);
  }
  count_down();
}

// Passes true to `done` if `replica` leads in `term` after a read barrier. Its state then had every
// acknowledged write at any earlier time of that leadership.
void ConfirmLeadership(Replica& replica, Term term, Callback<bool> done) {
  replica.StartReadBarrier(
      {KeyRange::All()}, {.timeout = kBarrierTimeout},
      [&replica, term, done = std::move(done)](const Status& status) mutable {
        done(status.ok() && replica.IsLeader() && replica.GetRoute().term == term);
      });
}

// A leader that was paused or cut off reports a quorum for a while, but may lack records.
void ReplyWithExpiryEstimates(const NodeContext& context, Timestamp cutoff, wire::NodeReport report,
                              ReplyToken token) {
  const auto estimate = [cutoff, deadline = context.runtime.Now() + kEstimateTimeout](
                            BucketGroup& group, wire::ReplicaReport& replica, auto done) {
    group.EstimateOlderRecords(
        cutoff, deadline, [&group, &replica, done](const Result<std::uint64_t>& count) {
          if (!count) return done();
          ConfirmLeadership(group.replica(), Term{replica.route().term()},
                            [&replica, count = *count, done](bool is_confirmed) {
                              if (is_confirmed) replica.set_expiring_record_count(count);
                              done();
                            });
        });
  };
  ReplyAfterLeaderUpdates(context, std::move(report), token, estimate);
}

void ReplyWithRepairIds(const NodeContext& context, wire::NodeReport report, ReplyToken token) {
  const std::uint64_t repair_id = context.runtime.random()() | 1;
  const auto register_id = [repair_id](BucketGroup& group, wire::ReplicaReport& replica,
                                       auto done) {
    group.RegisterRepair(repair_id, [&replica, repair_id, done](const Status& status) {
      replica.set_repair_id(status.ok() ? repair_id : 0);
      done();
    });
  };
  ReplyAfterLeaderUpdates(context, std::move(report), token, register_id);
}

}  // namespace

std::uint64_t ComputeBoundsDigest(const std::vector<BucketDescriptor>& buckets) {
  std::uint64_t digest = 0;
  for (const BucketDescriptor& bucket : buckets) digest += ComputeBucketDigest(bucket);
  return digest;
}

// Node ids are random.
std::uint64_t ComputeNodeListDigest(const Membership& membership) {
  std::uint64_t digest = 0;
  for (const auto& [id, node] : membership.nodes()) digest += ToInteger(id);
  return digest;
}

std::vector<GroupId> ListAbsentGroups(const NodeContext& context) {
  const NodeId self = context.membership.self().peer.id;
  std::vector<GroupId> absent_groups;
  for (const auto& [group, route] : context.membership.groups()) {
    if (placement::FindMember(route.members, self) != nullptr &&
        context.groups.IsReplicaAbsent(group)) {
      absent_groups.push_back(group);
    }
  }
  return absent_groups;
}

void RegisterNodeReportHandler(const NodeContext& context) {
  const auto purges = std::make_shared<NodePurgeSet>(context);
  context.transport.SetHandler(MessageType::kNodeReport, [&context, purges](Incoming incoming) {
    wire::NodeReportRequest request;
    if (!incoming.ParseBody(request)) {
      return context.transport.ReplyError(
          incoming.reply_token, {StatusCode::kInvalidArgument, "malformed NodeReportRequest"});
    }
    if (request.relay_to() != 0) {
      return RelayReportRequest(context, std::move(request), incoming.reply_token);
    }
    RaiseUpgradeStage(context, request);
    for (const std::string& name : request.deleted_copies())
      context.groups.DeleteRetainedCopy(name);
    if (request.start_hash()) return StartHash(context, request, incoming.reply_token);
    if (request.registers_repair()) {
      // The owner of a key may from now on be an empty bucket that `repair` has created.
      context.groups.KeepRetiredState();
      return ReplyWithRepairIds(context, BuildReport(context, request), incoming.reply_token);
    }
    if (request.has_proposed_cutoff_us()) {
      return ReplyWithExpiryEstimates(context,
                                      Timestamp(Timestamp::duration(request.proposed_cutoff_us())),
                                      BuildReport(context, request), incoming.reply_token);
    }
    wire::NodeReport report = BuildReport(context, request);
    if (request.has_purge()) *report.mutable_purge() = purges->Advance(request.purge());
    context.transport.Reply(incoming.reply_token, report, {});
  });
}

}  // namespace rpstore
