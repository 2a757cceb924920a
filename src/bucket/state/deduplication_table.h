#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include <boost/unordered/unordered_flat_map.hpp>

#include "bucket/state/client_results.h"
#include "bucket/state/writer_filter.h"

namespace rpstore::bucket {

// Makes each mutation take effect at most once. Replicated state, which a handoff copies to the new
// owner. Invariant: each mutation that any group ever executed on a key that this group owns has a
// result here, is in its client's finished set, or was first sent before the floor.
class DeduplicationTable {
 public:
  // The entry that lasts until the floor has passed every erasure, and follows the erased buckets
  // like the entry of a client. The id of a real client is odd.
  static constexpr std::uint64_t kErasureClientId = UINT64_MAX - 1;

  // Extends the client's finished set and raises its newest first-send time. The reference is valid
  // until the next call of UpdateClient, RaiseFloor or Merge.
  ClientResults& UpdateClient(std::uint64_t client_id, std::uint64_t low_water_mark,
                              std::uint64_t newest_send_time_us,
                              std::span<const std::uint64_t> interval_lengths = {});
  const ClientResults* FindClient(std::uint64_t client_id) const;
  // Returns whether a delayed insert that is above the floor could recreate an erased key.
  bool HasRecentErasure() const { return FindClient(kErasureClientId) != nullptr; }
  // Loads the state of these clients into the processor's cache.
  void PrefetchClients(std::span<const std::uint64_t> client_ids) const;
  // `high` is empty, except for the erasure of `slots` in [key, high).
  void AddResult(ClientResults& client, std::uint64_t sequence, std::string_view key,
                 std::string_view high, StatusCode code, SlotMask slots = SlotMask::All());
  // Adds the result kOk for the sequence numbers in [begin, end).
  void AddResults(ClientResults& client, std::uint64_t begin, std::uint64_t end);
  // Removes the clients that have sent nothing new since `floor_us`.
  void RaiseFloor(std::uint64_t floor_us);

  // Returns the floor and, for each client in `writers`, the finished set and at least the
  // results for keys in `region`. Omits the clients that have not changed since version() was
  // `known_version`.
  std::string Export(const KeyRegion& region, const WriterFilter& writers = {},
                     std::uint64_t known_version = 0) const;
  // Adds the output of Export to this table, and returns its clients. Idempotent.
  Result<WriterFilter> Merge(std::string_view exported);
  // Returns a hash of the contents that does not depend on the order of insertion.
  std::uint64_t ComputeHash() const;

  // Local to one replica.
  std::uint64_t version() const { return version_; }
  std::uint64_t floor_us() const { return floor_us_; }
  std::uint64_t FindNewestSendTime() const;
  // Returns the part of size_bytes() that a floor of `time_us` would keep.
  std::size_t CountBytesAfter(std::uint64_t time_us) const;
  std::size_t client_count() const { return clients_.size(); }
  // Approximate, and not equal on all replicas.
  std::size_t size_bytes() const { return size_bytes_; }

 private:
  // Returns the client, whose size is missing from `size_bytes_` until the caller adds it.
  ClientResults& BeginUpdate(std::uint64_t client_id);

  // Unlike Abseil's maps, this one iterates in an order that is reproducible between runs.
  boost::unordered_flat_map<std::uint64_t, ClientResults> clients_;
  std::uint64_t floor_us_ = 0;
  std::uint64_t version_ = 0;
  std::size_t size_bytes_ = 0;
};

}  // namespace rpstore::bucket
