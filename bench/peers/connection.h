#pragma once

#include <span>
#include <string>

#include "workload/bench/store_client.h"

namespace rpstore::peers {

// A blocking connection to another database. Used by one thread at a time.
class Connection {
 public:
  virtual ~Connection() = default;

  // Returns once a majority of the replicas has synced all of `records`. A repeated insert is ok.
  virtual Status InsertRecords(std::span<const Mutation> records) = 0;
  virtual Result<ScanResult> ScanRange(const std::string& from, const std::string& to) = 0;
};

using ConnectionResult = Result<std::unique_ptr<Connection>>;
using ConnectFunction = ConnectionResult (*)(const std::string& address);

// `address` is HOST:PORT of the primary.
ConnectionResult ConnectToPostgresql(const std::string& address);
ConnectionResult ConnectToMongodb(const std::string& address);
ConnectionResult ConnectToEtcd(const std::string& address);

}  // namespace rpstore::peers
