#pragma once

#include <optional>
#include <span>

#include "client/write/block_encoder.h"
#include "client/write/write_part.h"
#include "protocol/transport.h"

namespace rpstore::client {

// The fields of a write request other than its mutations take at most this much.
inline constexpr std::size_t kRequestOverheadBytes = 256;
inline constexpr std::size_t kMaxUncreditedPayloadBytes =
    kMaxUncreditedWriteBytes - kRequestOverheadBytes;

// Puts mutations into requests, with the client id, sequence numbers and times by which servers
// deduplicate them.
class RequestBuilder {
 public:
  RequestBuilder(Runtime& runtime, const Transport& transport)
      : runtime_(runtime), transport_(transport), client_id_(runtime.random()() | 1) {}

  std::uint64_t client_id() const { return client_id_; }

  // Returns whether `part` may share a request. A refusal of an old first-send time or of a range
  // erasure would apply to the other parts too.
  bool CanCombine(const WritePart& part) const;
  // Numbers the mutations that have no sequence numbers, and appends all to `request` without
  // copying. Their keys and values are missing from their batches until RestoreMutations. If
  // `encoder` is not null, it encodes the parts that it can. Returns the number of records.
  int MoveMutations(std::span<WritePart> parts, BlockEncoder* encoder, wire::WriteRequest& request);
  static void RestoreMutations(std::span<WritePart> parts, wire::WriteRequest& request);
  // Call when a server has refused a first-send time.
  void CorrectClock(std::uint64_t server_time_us);

 private:
  std::uint64_t GetClusterTimeMicroseconds() const;

  Runtime& runtime_;
  const Transport& transport_;
  const std::uint64_t client_id_;
  // The time of a group that has refused one, minus the local time. It overrides the handshakes,
  // which know nothing of a floor that is ahead of the clocks.
  std::optional<std::uint64_t> clock_offset_us_;
  SequenceTracker sequences_;
};

}  // namespace rpstore::client
