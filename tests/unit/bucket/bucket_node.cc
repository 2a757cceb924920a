#include "unit/bucket/bucket_node.h"

#include "base/error.h"
#include "support/publish_setting.h"

namespace rpstore::bucket {

BucketNode::BucketNode(Runtime& runtime, const Peer& self,
                       const std::map<std::string, std::string>& settings)
    : transport(Transport::Create(runtime, {.self = self.id})) {
  RP_CHECK(runtime.file_system().CreateDirectories("/data").ok());
  RP_CHECK(runtime.file_system().CreateDirectories("/run").ok());
  membership =
      Membership::Start(runtime, *transport, metrics, {.self = {self}, .directory = "/data"})
          .value();
  for (const auto& [name, value] : settings)
    PublishSetting(*membership, name, value, runtime.GetWallTime());
  storage = StorageEngine::Create(runtime, metrics,
                                  {.memtable_bytes = 256 << 10,
                                   .cache_bytes = 64 << 10,
                                   .block_bytes = 1 << 10,
                                   .scrub_interval = std::chrono::hours(1)});
  buckets = BucketHost::Create(runtime, *transport, *membership, *storage, metrics, "/data",
                               /*max_bucket_bytes=*/1 << 30);
  GroupHostOptions options{
      self, "/data", "/run", {.initial_wal_file_bytes = 64 << 10, .max_wal_bytes = 256 << 10}};
  options.create_state_machine = [this](Replica& replica) {
    return buckets->CreateStateMachine(replica);
  };
  options.find_peer = [](NodeId /*node*/) -> const Peer* { return nullptr; };
  options.on_route_changed = [](GroupId /*group*/) {};
  options.inventory = FileInventory::Open(runtime.file_system(), options.data_directory).value();
  groups = GroupHost::Open(runtime, *transport, metrics, std::move(options)).value();
  RP_CHECK(transport->Listen(self.address).ok());
}

}  // namespace rpstore::bucket
