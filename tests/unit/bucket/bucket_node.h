#pragma once

#include <map>
#include <memory>
#include <string>

#include "bucket/bucket_host.h"
#include "group/group_host.h"

namespace rpstore::bucket {

// The real layers of a node up to the bucket host. It has no request router and no placement, so
// buckets move only when a test says so.
struct BucketNode {
  BucketNode(Runtime& runtime, const Peer& self,
             const std::map<std::string, std::string>& settings);

  Metrics metrics;
  std::unique_ptr<Transport> transport;
  std::unique_ptr<Membership> membership;
  std::unique_ptr<StorageEngine> storage;
  std::unique_ptr<BucketHost> buckets;
  std::unique_ptr<GroupHost> groups;
};

}  // namespace rpstore::bucket
