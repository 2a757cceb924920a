#pragma once

#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "bucket/leader/pending_write.h"
#include "bucket/leader/unapplied_keys.h"
#include "bucket/state/group_state.h"

namespace rpstore::bucket {

// A log entry of write requests that its leader has not proposed yet.
class WriteEntry {
 public:
  // The mutations appended between BeginRequest and EndRequest are the undecided ones of `write`.
  void BeginRequest(const RequestStamp& stamp);
  void AddMutation(MutationView mutation);
  // Returns the encoded size of the request.
  std::size_t EndRequest(PendingWrite write);

  // Looks up each insert whose key is not known to be stored. Returns the indexes of those that
  // need a disk read, in an order that spreads the first reads over different blocks.
  std::vector<std::size_t> LookUpInserts(const GroupState& state);
  void MarkKeyStored(std::size_t index) { mutations_[index].state = Lookup::State::kFound; }
  // Adds the entry's keys to `unapplied_keys`, and flags the inserts whose keys are absent at its
  // log position. Call it right after LookUpInserts, and propose the entry right after it.
  // Returns whether some insert got no flag.
  bool FlagAbsentKeys(UnappliedKeys& unapplied_keys);

  // Takes effect at RemoveRefusedMutations, which invalidates the indexes.
  void RefuseMutation(std::size_t index, const MutationStatus& status) {
    refusals_.emplace(index, status);
  }
  void RemoveRefusedMutations();

  // Returns the requests, and leaves an empty entry that keeps up to `max_capacity_bytes`.
  std::vector<PendingWrite> Reset(std::size_t max_capacity_bytes);

  const std::string& bytes() const { return bytes_; }
  std::string& mutable_bytes() { return bytes_; }  // Only for flags.
  std::span<PendingWrite> writes() { return writes_; }
  std::size_t mutation_count() const { return mutations_.size(); }
  MutationView GetMutation(std::size_t index) const;

 private:
  struct EncodedMutation {
    std::uint64_t key_hash = 0;
    std::size_t offset = 0;
    // As of the latest lookup. Any mutation but an insert needs none, and counts as kFound.
    Lookup::State state = Lookup::State::kNotCached;
    bool is_owned = false;  // Whether the group had the key's bucket at that lookup.
    bool has_blocks = false;
    bool is_insert = false;
  };

  std::string bytes_;
  std::size_t request_offset_ = 0;  // Of the last request.
  std::vector<EncodedMutation> mutations_;
  std::vector<PendingWrite> writes_;
  std::map<std::size_t, MutationStatus> refusals_;
};

}  // namespace rpstore::bucket
