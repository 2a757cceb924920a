#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "controller/controller.h"
#include "node_context/node_context.h"

namespace rpstore {

struct NodeOptions {
  std::string data_directory;
  std::string runtime_directory;  // May be shared by the nodes of a machine.
  std::string listen_address;
  std::string advertise_address;  // Defaults to listen_address.
  std::vector<std::string> join_addresses;
  std::string init_refusal;  // See MembershipOptions.
  std::string zone;
  std::string http_address;  // Only advertised.
  HostId host{};  // Defaults to the node id. Further event loops pass the host of the first.
  // Further event loops pass that of the first.
  std::shared_ptr<DiskReservations> disk_reservations = std::make_shared<DiskReservations>();
  bool uses_membership_lease = true;  // See MembershipLeaseOptions::is_enabled.
  // With an earlier one, the node negotiates as that release does. The simulator runs one build,
  // and forms mixed clusters this way.
  ClusterVersion supported_version = kLatestClusterVersion;
  bool has_ephemeral_directory = false;     // See NodeInfo.
  bool confirms_inventory_rebuild = false;  // See DataDirectory::Open.
  StorageOptions storage;
  GroupLimits group_limits;
  std::uint64_t max_pending_write_bytes = std::uint64_t{32} << 20;
  std::uint64_t max_scan_reply_bytes = std::uint64_t{256} << 20;
  std::uint64_t max_bucket_bytes = std::uint64_t{4} << 30;  // For their metadata.
  // Optional. Bulk writes get only their minimum share while this returns true.
  std::function<bool()> is_memory_short;

  // Divides `total_bytes` among memtables, caches, Raft logs, buckets and requests.
  void SetBufferMemory(std::uint64_t total_bytes);
};

// A whole node on one event loop. Destroying it is equivalent to a crash.
class Node {
 public:
  // Locks and recovers `data_directory`, blocking, then listens and joins the cluster.
  static Result<std::unique_ptr<Node>> Start(Runtime& runtime, NodeOptions options);
  virtual ~Node() = default;

  // Makes later starts fail without `path`, the data directory of a further event loop inside this
  // node's. Call it after that loop's node has started, and before its loop runs. Blocks.
  virtual Status AddLoopDirectory(const std::string& path) = 0;

  virtual const NodeContext& context() const = 0;
  virtual Controller& controller() = 0;
};

}  // namespace rpstore
