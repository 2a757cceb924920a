#include "simulation/simulator/site_outage.h"

#include <absl/strings/match.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "storage/wal/wal_reader.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

// Longer than a RollbackDetector takes to have a position saved.
constexpr Duration kMinOldDiskAge = 7s;
constexpr int kMaxAttempts = 100;

}  // namespace

SiteOutage::SiteOutage(SimCluster& cluster, std::uint64_t seed, std::size_t zone_count)
    : cluster_(cluster),
      random_(seed),
      zone_count_(zone_count),
      damage_(random_.DrawOneOf({Damage::kNone, Damage::kOldDisk, Damage::kDamagedLog})),
      client_(cluster.AddClient({.timeout = 30s})) {}

Status SiteOutage::Run(const std::string& key) {
  RP_RETURN_IF_ERROR(SelectNodes(key));
  const bool reboots_all = random_.DrawBoolean(0.7);
  spdlog::warn("FAULT site outage: {} stay off, reboots_all={}, damage {} of node{}, node{} lags",
               fmt::join(absent_indexes_, " "), reboots_all, ToInteger(damage_), victim_index_,
               lagging_index_);
  if (damage_ != Damage::kNone || random_.DrawBoolean()) RP_RETURN_IF_ERROR(DamageVictim(key));
  RP_RETURN_IF_ERROR(RebootNodes(reboots_all));
  cluster_.world().RunFor(random_.DrawDuration(1ms, 6s));

  for (int count = random_.DrawOneOf({1, 1, 2}); count > 0; --count) {
    spdlog::warn("OPERATOR runs node-confirm-disks");
    const Result<nlohmann::json> result = client_.Administer("node-confirm-disks");
    if (!result) return result.error().AddContext("confirm-disks");
    spdlog::warn("OPERATOR got {}", result->dump());
    RP_RETURN_IF_ERROR(CheckWaitingGroups(*result));
  }
  const Result<std::string> value = client_.Get(key);
  if (damage_ == Damage::kNone && !value && value.error().code() != StatusCode::kNotFound) {
    return value.error().AddContext("read after confirm-disks");
  }
  return Status::Ok();
}

Status SiteOutage::SelectNodes(const std::string& key) {
  std::vector<std::size_t> members;
  const auto has_settled_group = [&] {
    members = cluster_.FindReplicaNodes(key);
    return members.size() == 3;
  };
  if (!cluster_.world().RunUntil(has_settled_group, 30s)) {
    return {StatusCode::kUnavailable, "the key has no group before the outage"};
  }
  std::shuffle(members.begin(), members.end(), random_.engine());
  absent_index_ = members[0];
  victim_index_ = members[1];
  lagging_index_ = members[2];
  const std::size_t stride = random_.DrawBoolean() ? zone_count_ : cluster_.node_count();
  for (std::size_t index = absent_index_ % stride; index < cluster_.node_count(); index += stride) {
    if (index != victim_index_ && index != lagging_index_) absent_indexes_.insert(index);
  }
  return Status::Ok();
}

Status SiteOutage::PutWithRetries(const std::string& key, const std::string& value) {
  Status status;
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    status = client_.Put(key, fmt::format("{} {}", value, attempt));
    if (status.ok()) break;
    cluster_.world().RunFor(100ms);
  }
  return status.AddContext("write before the outage");
}

Status SiteOutage::DamageVictim(const std::string& key) {
  SimulatedMachine& victim = cluster_.machine(victim_index_);
  const DiskImage old_image = victim.disk().CopyImage();
  cluster_.world().network().IsolateMachine(cluster_.machine(lagging_index_));
  RP_RETURN_IF_ERROR(PutWithRetries(key, "missed"));
  const Result<WalContents> wal = ReadWal(victim.runtime().file_system(), "/data/wal", {});
  if (!wal) return wal.error();
  RP_RETURN_IF_ERROR(PutWithRetries(key, "missed again"));
  if (damage_ == Damage::kOldDisk) cluster_.world().RunFor(kMinOldDiskAge);
  // Damage to the last batch equals a torn write, which only the observers reveal.
  const bool has_later_batch =
      cluster_.node(victim_index_)->context().groups.GetSyncedWalSequence() >
      wal->newest_batch->batch.last_sequence;
  victim.CutPower();
  const std::string& path = wal->files.back().path;
  if (damage_ == Damage::kOldDisk) {
    victim.disk().RestoreImage(old_image);
  } else if (damage_ == Damage::kDamagedLog && has_later_batch &&
             !victim.disk().ListFiles(path).empty()) {
    victim.disk().FlipBit(path, wal->newest_batch->offset);
  }
  return Status::Ok();
}

Status SiteOutage::RebootNodes(bool reboots_all) {
  std::vector<std::size_t> start_order;
  for (std::size_t index = 0; index < cluster_.node_count(); ++index) {
    const bool is_absent = absent_indexes_.contains(index);
    if (!is_absent && !reboots_all && index != victim_index_) continue;
    cluster_.machine(index).CutPower();
    if (!is_absent) start_order.push_back(index);
  }
  cluster_.world().network().HealAllLinks();
  std::shuffle(start_order.begin(), start_order.end(), random_.engine());
  for (const std::size_t index : start_order) {
    // The power fails again, and each start raises the sequence of the log.
    for (int count = random_.DrawOneOf({0, 0, 0, 1, 3}); count > 0; --count) {
      RP_RETURN_IF_ERROR(cluster_.StartNode(index));
      cluster_.world().RunFor(random_.DrawDuration(20ms, 1s));
      cluster_.machine(index).CutPower();
    }
    RP_RETURN_IF_ERROR(cluster_.StartNode(index));
    cluster_.world().RunFor(random_.DrawDuration(1ms, 1s));
  }
  return Status::Ok();
}

Status SiteOutage::CheckWaitingGroups(const nlohmann::json& result) {
  std::set<std::size_t> lost_indexes = absent_indexes_;
  if (damage_ != Damage::kNone) lost_indexes.insert(victim_index_);
  for (const nlohmann::json& group : result.at("waiting_groups")) {
    // The reason also names the voters of a joint configuration.
    const std::string text = group.dump();
    const auto is_named = [&](std::size_t index) {
      return absl::StrContains(text, cluster_.machine(index).address());
    };
    if (std::ranges::count_if(lost_indexes, is_named) >= 2) continue;
    return MakeStatus(StatusCode::kUnavailable, "a group with two intact replicas waits: {}", text);
  }
  return Status::Ok();
}

}  // namespace rpstore
