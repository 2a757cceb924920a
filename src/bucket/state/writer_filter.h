#pragma once

#include <cstdint>

#include <boost/dynamic_bitset.hpp>

namespace rpstore::bucket {

// A superset of the clients that have executed a mutation in one bucket, under any owner, with a
// first-send time at or above the floor. A handoff needs the deduplication state of these clients
// only. The filter is local to a replica and is not checkpointed.
class WriterFilter {
 public:
  // A default-constructed filter matches every client.
  static WriterFilter CreateEmpty();

  void AddClient(std::uint64_t client_id) {
    if (current_.bits.empty()) current_.bits.resize(kBitCount);
    current_.bits.set(client_id % kBitCount);
  }
  bool MayContain(std::uint64_t client_id) const {
    return current_.MayContain(client_id) || previous_.MayContain(client_id);
  }
  void Merge(const WriterFilter& other);
  // Removes the clients that were last added before the previous call. Requires that the floor has
  // passed every first-send time that the group had seen at that call.
  void StartGeneration();

 private:
  static constexpr std::size_t kBitCount = 8192;  // Client ids are random, so they need no hashing.

  struct Generation {
    bool matches_all = true;
    boost::dynamic_bitset<> bits;  // Has no bits until a client is added.

    bool MayContain(std::uint64_t client_id) const {
      return matches_all || (!bits.empty() && bits.test(client_id % kBitCount));
    }
    void Merge(const Generation& other);
  };

  Generation current_;
  Generation previous_;
};

}  // namespace rpstore::bucket
