#include "node/node.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "admin/admin_service.h"
#include "base/error.h"
#include "controller/retired_state_collector.h"
#include "lease/membership_lease.h"
#include "node/ticket_key_exchange.h"
#include "node_context/data_directory.h"
#include "rollback/rollback_detector.h"
#include "runtime/tls/revocation_list.h"
#include "server/admission/read_admission.h"
#include "server/requests/corruption_report_service.h"
#include "server/requests/locate_service.h"
#include "server/requests/scan_service.h"
#include "server/requests/write_service.h"
#include "storage/segment/segment_checksum.h"
#include "storage/segment/segment_rebuild.h"
#include "storage/wal/witness.h"

namespace rpstore {
namespace {

// Moves the value of `result` into `target`, or returns its error.
template <typename T>
Status AssignResult(Result<T> result, T& target) {
  if (!result) return result.error();
  target = std::move(*result);
  return Status::Ok();
}

// The services above a node's layers.
struct NodeServices {
  NodeServices(NodeContext layers, const StorageEngine& storage, const NodeOptions& options)
      : context(std::move(layers)),
        credits(
            context.runtime, [&storage] { return storage.IsOverloaded(); },
            [this](GroupId group) { return context.buckets.FindGroup(group) != nullptr; },
            options.is_memory_short),
        read_admission(context.runtime, context.transport, credits, options.max_scan_reply_bytes),
        write_admission(context.runtime, context.metrics, credits, pacer,
                        options.max_pending_write_bytes) {
    RegisterCreditHandler(context.transport, credits, context.buckets);
  }

  NodeContext context;
  GroupCreditPools credits;
  ReadAdmission read_admission;
  ClientPacer pacer{[this] { return read_admission.GetContendedBusyFraction(); }};
  WriteAdmission write_admission;
  Locator locator{context.runtime, context.transport, context.membership, context.buckets,
                  context.metrics};
  Forwarder forwarder{context, locator};
  SharedLookups lookups{context, locator, forwarder};
  WriteService writes{context, locator, forwarder, lookups, write_admission};
  LocateService locates{context, locator, forwarder, lookups};
  ScanService scans{context, locator, forwarder, read_admission};
  CorruptionReportService corruption_reports{context};
  std::unique_ptr<Controller> controller = Controller::Start(context);
  std::unique_ptr<AdminService> admin = AdminService::Start(context, *controller);
};

class AssembledNode : public Node {
 public:
  AssembledNode(Runtime& runtime, NodeOptions options)
      : runtime_(runtime), options_(std::move(options)) {}

  Status Open() {
    const std::string& directory = options_.data_directory;
    RP_RETURN_IF_ERROR(runtime_.file_system().CreateDirectories(options_.runtime_directory));
    RP_RETURN_IF_ERROR(data_directory_.Open(options_.confirms_inventory_rebuild));
    RP_RETURN_IF_ERROR(RestoreClusterVersion());
    RP_RETURN_IF_ERROR(Witness::RecordDirectory(
        runtime_.file_system(), directory, options_.runtime_directory, data_directory_.node_id()));
    Peer self{.address = options_.advertise_address.empty() ? options_.listen_address
                                                            : options_.advertise_address};
    self.id = data_directory_.node_id();

    transport_ = Transport::Create(
        runtime_, {.self = self.id,
                   .supported_version = options_.supported_version,
                   .get_required_version = [this](NodeId node) { return GetRequiredVersion(node); },
                   .metrics = &metrics_});
    RP_RETURN_IF_ERROR(AssignResult(
        Membership::Start(runtime_, *transport_, metrics_, MakeMembershipOptions(self)),
        membership_));
    ApplyRevocations();
    membership_->AddListener([this](MembershipChange change) {
      if (change == MembershipChange::kSettings) ApplyRevocations();
      if (change != MembershipChange::kClusterVersion) return;
      spdlog::info("the cluster version is {}", GetClusterVersionName(version_gate_->version()));
      data_directory_.RaiseUpgradeStage(version_gate_->version(), UpgradeStage::kFinalized);
    });
    StorageOptions storage_options = options_.storage;
    storage_options.version_gate = version_gate_;
    storage_ = StorageEngine::Create(runtime_, metrics_, storage_options);
    buckets_ = BucketHost::Create(runtime_, *transport_, *membership_, *storage_, metrics_,
                                  directory, options_.max_bucket_bytes);
    RP_RETURN_IF_ERROR(AssignResult(
        GroupHost::Open(runtime_, *transport_, metrics_, MakeGroupHostOptions(self)), groups_));
    lease_ = std::make_unique<MembershipLease>(
        runtime_, *transport_, metrics_, *membership_,
        MembershipLeaseOptions{.directory = directory,
                               .is_enabled = options_.uses_membership_lease,
                               .is_new_node = data_directory_.is_new()});
    rollback_detector_ = std::make_unique<RollbackDetector>(
        runtime_, *transport_, metrics_, *membership_, *lease_, *groups_, directory);
    ticket_keys_ = std::make_unique<TicketKeyExchange>(runtime_, *transport_, *membership_);
    services_ = std::make_unique<NodeServices>(
        NodeContext{runtime_, metrics_, *transport_, *membership_, *lease_, *groups_,
                    *rollback_detector_, *buckets_, data_directory_, directory,
                    [this](GroupId group) { return services_->writes.HasRelays(group); },
                    [this] { return services_->write_admission.IsThrottling(); },
                    options_.disk_reservations},
        *storage_, options_);
    RP_RETURN_IF_ERROR(data_directory_.StartMonitoring());
    RP_RETURN_IF_ERROR(transport_->Listen(options_.listen_address));
    spdlog::info("node {:016x} listens on {} with data in {}", ToInteger(self.id),
                 options_.listen_address, directory);
    return Status::Ok();
  }

  Status AddLoopDirectory(const std::string& path) override {
    return data_directory_.AddLoopDirectory(path);
  }

  const NodeContext& context() const override { return services_->context; }
  Controller& controller() override { return *services_->controller; }

 private:
  void ApplyRevocations() {
    const ClusterSettings& settings = membership_->settings();
    const std::shared_ptr<RevocationList> list = runtime_.network().GetRevocationList();
    if (!list || std::exchange(applied_revocation_count_, settings.revocations.size()) ==
                     settings.revocations.size()) {
      return;
    }
    for (const auto& [certificate_id, description] : settings.revocations)
      list->Add(certificate_id);
    transport_->CloseRevokedConnections();
  }

  // A removed node has no replica, and must still learn of its removal. An unknown one must not
  // join once `upgrade finalize` may have counted this node as prepared.
  ClusterVersion GetRequiredVersion(NodeId node) const {
    if (membership_->GetNodeMode(node) >= NodeMode::kRemoved) return kPreviousClusterVersion;
    const ClusterVersion published = version_gate_->version();
    if (membership_->nodes().contains(node)) return published;
    return std::max(published, data_directory_.upgrade_state().required);
  }

  // The gate of a node that has not joined is low, since its cluster may be unfinalized.
  Status RestoreClusterVersion() {
    const UpgradeState& saved = data_directory_.upgrade_state();
    if (options_.supported_version < saved.required) {
      return MakeStatus(StatusCode::kInvalidArgument, "{} needs release {}",
                        options_.data_directory, GetClusterVersionName(saved.required));
    }
    version_gate_->RaiseVersion(saved.published);
    return Status::Ok();
  }

  MembershipOptions MakeMembershipOptions(const Peer& self) const {
    const HostId host = options_.host == HostId{} ? HostId{ToInteger(self.id)} : options_.host;
    return {.self = {.peer = self,
                     .host = host,
                     .zone = options_.zone,
                     .http_address = options_.http_address,
                     .supported_version = options_.supported_version,
                     .has_ephemeral_directory = options_.has_ephemeral_directory},
            .join_addresses = options_.join_addresses,
            .directory = options_.data_directory,
            .init_refusal = options_.init_refusal,
            .version_gate = version_gate_};
  }

  GroupHostOptions MakeGroupHostOptions(const Peer& self) {
    GroupHostOptions options{self, options_.data_directory, options_.runtime_directory,
                             options_.group_limits};
    options.inventory = data_directory_.inventory();
    options.version_gate = version_gate_;
    options.create_state_machine = [this](Replica& replica) {
      return buckets_->CreateStateMachine(replica);
    };
    options.verify_state_file = storage::VerifySegmentFile;
    options.rebuild_state_file = storage::RebuildSegmentFile;
    options.find_peer = [this](NodeId node) -> const Peer* {
      const auto entry = membership_->nodes().find(node);
      return entry == membership_->nodes().end() ? nullptr : &entry->second.peer;
    };
    options.find_route = [this](GroupId group) -> const GroupRoute* {
      const auto entry = membership_->groups().find(group);
      return entry == membership_->groups().end() ? nullptr : &entry->second;
    };
    options.is_node_dead = [this](NodeId node) {
      return membership_->GetNodeMode(node) >= NodeMode::kDead;
    };
    options.is_node_departing = [this](NodeId node) {
      return membership_->GetNodeMode(node) != NodeMode::kActive;
    };
    options.find_host = [this](NodeId node) {
      const auto entry = membership_->nodes().find(node);
      return entry == membership_->nodes().end() ? HostId{} : entry->second.host;
    };
    options.is_disk_full = [this] { return buckets_->GetDiskPressure() == DiskPressure::kFull; };
    options.has_disk_pressure = [this] {
      return buckets_->GetDiskPressure() != DiskPressure::kNone;
    };
    options.is_migration_pending = [this] { return data_directory_.is_migration_pending(); };
    options.has_duplicate = [this] { return !membership_->ListDuplicateAddresses().empty(); };
    options.may_store_records = [this](const Replica& replica) {
      return MayStoreRecords(*buckets_, replica);
    };
    options.on_route_changed = [this](GroupId group) {
      services_->controller->OnRouteChanged(group);
    };
    return options;
  }

  Runtime& runtime_;
  const NodeOptions options_;
  Metrics metrics_;
  std::size_t applied_revocation_count_ = 0;
  DataDirectory data_directory_{runtime_, options_.data_directory};
  const std::shared_ptr<VersionGate> version_gate_ =
      std::make_shared<VersionGate>(ClusterVersion::kRelease06);
  std::unique_ptr<Transport> transport_;
  std::unique_ptr<Membership> membership_;
  std::unique_ptr<StorageEngine> storage_;
  std::unique_ptr<BucketHost> buckets_;
  std::unique_ptr<GroupHost> groups_;
  std::unique_ptr<MembershipLease> lease_;
  std::unique_ptr<RollbackDetector> rollback_detector_;
  std::unique_ptr<TicketKeyExchange> ticket_keys_;
  std::unique_ptr<NodeServices> services_;
};

}  // namespace

// Some memory does not scale with the limit: the program, compaction jobs, deduplication tables and
// handoff chunks. The remainder is for connections, incomplete frames and allocator overhead. The
// live WAL is also held in memory, as Raft logs.
void NodeOptions::SetBufferMemory(std::uint64_t total_bytes) {
  storage.memtable_bytes = total_bytes / 8;
  storage.cache_bytes = total_bytes / 4;
  group_limits.max_wal_bytes = std::min(total_bytes / 8, GroupLimits{}.max_wal_bytes);
  max_pending_write_bytes = std::min(total_bytes / 32, NodeOptions{}.max_pending_write_bytes);
  max_scan_reply_bytes = total_bytes / 8;
  max_bucket_bytes = std::max(total_bytes / 4, std::uint64_t{32} << 20);
}

Result<std::unique_ptr<Node>> Node::Start(Runtime& runtime, NodeOptions options) {
  auto node = std::make_unique<AssembledNode>(runtime, std::move(options));
  if (const Status status = node->Open(); !status.ok()) return MakeError(status);
  return node;
}

}  // namespace rpstore
