#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "simulation/harness/sim_client.h"

namespace rpstore {

// A copy of the selected records, kept by applying change windows.
class ChangeMirror {
 public:
  using Records = std::map<std::string, std::string>;
  // What the consumer does after it has applied a batch.
  enum class Reaction : std::uint8_t { kContinue, kStop, kCrashBeforeSavingCursor };

  struct Counts {
    std::size_t record_count = 0;
    std::vector<KeyInterval> erased;
    std::vector<KeyInterval> lost;
  };

  ChangeMirror(SimClient& client, ChangeOptions options)
      : client_(&client), options_(std::move(options)) {}

  // Requires that no call is pending.
  void set_client(SimClient& client) { client_ = &client; }
  const Records& records() const { return records_; }
  const std::string& cursor() const { return options_.cursor; }
  // Of the latest call.
  const Counts& counts() const { return counts_; }

  // Continues from the saved cursor. `done` gets ok only if that completes a window. The consumer
  // takes `batch_delay` for each batch.
  void StartWindow(std::function<Reaction()> react, Duration batch_delay, Callback<Status> done);
  // Runs the world until one call has ended.
  Status ApplyWindow();
  // Returns kCorruption unless a scan of the selection equals the mirror in every key for which
  // `is_excluded` is not set or returns false.
  Status CompareWithScan(const std::function<bool(std::string_view)>& is_excluded = nullptr);

 private:
  void ApplyBatch(const ChangeBatch& batch);

  SimClient* client_;
  ChangeOptions options_;
  Records records_;
  Counts counts_;
  std::string last_key_;  // Of the latest call's records.
  Status interruption_;
};

}  // namespace rpstore
