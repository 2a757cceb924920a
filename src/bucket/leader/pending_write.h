#pragma once

#include <optional>

#include <absl/container/inlined_vector.h>

#include "protocol/client.pb.h"
#include "rpstore/status.h"
#include "runtime/runtime.h"

namespace rpstore::bucket {

// A mutation's code, with the static text that explains it.
struct MutationStatus {
  StatusCode code = StatusCode::kOk;
  const char* message = nullptr;
  bool reports_time = false;
  bool is_key_expired = false;
};

// A write request that a leader has not answered yet.
struct PendingWrite {
  Callback<wire::WriteReply&> done;
  // One for each record of the client's request; nullopt while it is undecided.
  absl::InlinedVector<std::optional<StatusCode>, 8> codes;
  const char* message = nullptr;
  std::size_t message_index = 0;
  bool reports_time = false;
  bool has_expired_keys = false;
  bool reports_clock = false;
  bool is_deadline_refused = false;
  bool is_barred_by_erasure = false;  // It has no deadline, and needs one after an erasure.
  bool has_only_unpacked_blocks = false;
  BootTime expiry_time = BootTime::max();  // See DeadlineClock::GetExpiryTime.
  std::optional<TimePoint> held_since;

  // Returns the first undecided mutation at or after `index`.
  std::size_t FindUndecided(std::size_t index) const {
    while (index < codes.size() && codes[index]) ++index;
    return index;
  }
  void Decide(std::size_t index, const MutationStatus& status) {
    codes[index] = status.code;
    if (status.code != StatusCode::kOk) RecordFailure(index, status);
  }
  void DecideRemaining(const MutationStatus& status);
  void FillReply(wire::WriteReply& reply) const;

 private:
  void RecordFailure(std::size_t index, const MutationStatus& status);
};

}  // namespace rpstore::bucket
