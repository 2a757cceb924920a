#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "rpstore/key_codec.h"
#include "rpstore/limits.h"
#include "rpstore/status.h"
#include "rpstore/types.h"

namespace rpstore {

struct IoThreadOptions {
  std::string tls_directory;       // Certificates from `rpstore cert`; empty for plain TCP.
  std::size_t decode_threads = 4;  // Started on demand, for large scans.
};

// An event loop thread that any number of clients can share.
class IoThread {
 public:
  static Result<std::shared_ptr<IoThread>> Start(const IoThreadOptions& options = {});
  virtual ~IoThread() = default;
};

// A connection to a cluster, with its own image and sockets. Thread-safe.
//
// A write ends as ok, as a refusal (certainly not stored) or as outcome_unknown, and takes effect
// at most once. The callbacks of the asynchronous forms run exactly once, on the I/O thread, and
// must not call a blocking form.
class Client {
 public:
  // Validates `options`; connections open on first use. Without `io_thread` the client starts its
  // own, for plain TCP.
  static Result<std::unique_ptr<Client>> Open(ClientOptions options,
                                              std::shared_ptr<IoThread> io_thread = nullptr);
  // Waits for the pending operations.
  ~Client();

  // Never overwrites: the same value again is ok, another value is already_exists.
  Status Insert(std::string key, std::string value);
  Status Put(std::string key, std::string value);
  Status Erase(std::string key);
  // Erases [from, to). Not atomic across buckets.
  Status EraseRange(std::string from, std::optional<std::string> to);
  // Not atomic. Returns one status per mutation. Mutations of one key apply in order.
  std::vector<Status> Write(std::vector<Mutation> mutations);
  Result<std::string> Get(std::string key);
  // Returns every record of the range, in key order, or an error.
  Result<ScanResult> Scan(ScanOptions options);
  // Passes the records to `consume` in batches, on the calling thread, in bounded memory, until it
  // returns false. The timeout applies to each batch.
  ScanEnd ScanStream(ScanOptions options, const std::function<bool(ScanResult)>& consume);
  Result<Location> Locate(std::string key);
  // Runs an operator command, such as "status", on any node and returns its JSON result.
  Result<std::string> Administer(std::string command, std::string arguments_json);
  ClientStats GetStats();

  void InsertAsync(std::string key, std::string value, std::function<void(Status)> done);
  void PutAsync(std::string key, std::string value, std::function<void(Status)> done);
  void EraseAsync(std::string key, std::function<void(Status)> done);
  void EraseRangeAsync(std::string from, std::optional<std::string> to,
                       std::function<void(Status)> done);
  void WriteAsync(std::vector<Mutation> mutations, std::function<void(std::vector<Status>)> done);
  void GetAsync(std::string key, std::function<void(Result<std::string>)> done);
  void ScanAsync(ScanOptions options, std::function<void(Result<ScanResult>)> done);
  void ScanStreamAsync(ScanOptions options, std::function<bool(ScanResult)> consume,
                       std::function<void(ScanEnd)> done);

 private:
  class Implementation;
  explicit Client(std::unique_ptr<Implementation> implementation);
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace rpstore
