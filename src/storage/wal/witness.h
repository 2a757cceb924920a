#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/verification.h"
#include "runtime/file_system.h"

namespace rpstore {

// Numbers a node's WAL records. It increases, also across restarts.
using WalSequence = std::uint64_t;

// Two memory-mapped files on tmpfs that survive a process crash but not a reboot, and so can prove
// that the disk is not an old copy. Confined to one event loop. Every store takes effect at once.
class Witness {
 public:
  // Groups beyond this count restart unverified.
  static constexpr std::size_t kMaxGroups = 500;

  static std::string GetPath(const std::string& directory, NodeId node);
  static Status Remove(FileSystem& file_system, const std::string& directory, NodeId node);
  // Creates `directory` and the files of `node` in it if they are missing. No disk is current for a
  // file that was copied or overwritten since its last use.
  static Result<std::unique_ptr<Witness>> Open(FileSystem& file_system,
                                               const std::string& directory, NodeId node);
  // Stores `directory` in `data_directory`, and deletes the witness in the one that was stored
  // before, if that is another one: it would stay valid for an old copy of the disk. Call it before
  // Open.
  static Status RecordDirectory(FileSystem& file_system, const std::string& data_directory,
                                const std::string& directory, NodeId node);
  Witness(std::unique_ptr<MappedFile> file, std::unique_ptr<MappedFile> verification_file)
      : file_(std::move(file)), verification_file_(std::move(verification_file)) {}

  // Meaningful only after Wal::Open, which clears every bit unless the disk is current.
  bool IsVerified(GroupId group) const;
  std::vector<GroupId> ListVerifiedGroups() const;
  // Clear the bit before resetting or deleting a replica.
  void SetVerified(GroupId group, bool verified, WalSequence checkpoint_sequence = 0);
  // Sets the group's bit together with `verification`, or clears it if that is empty. A kill during
  // the call leaves the bit clear. `checkpoint_sequence` is ignored if the bit was set.
  void SetVerification(GroupId group, const Verification& verification,
                       WalSequence checkpoint_sequence = 0);
  // The value lasts only while the group's bit is set. It is empty if none has been stored since.
  Verification GetVerification(GroupId group) const;
  // Records the sequence in the durable checkpoint of `group`. Call it before releasing the records
  // that the checkpoint covers. It lasts only while the group's bit is set.
  void SetCheckpointSequence(GroupId group, WalSequence sequence);
  // Returns zero unless `group` is verified.
  WalSequence GetCheckpointSequence(GroupId group) const;
  // Returns the last sequence that was durable since the machine booted, or zero.
  WalSequence GetSequence() const;

  // The remaining methods are for Wal.
  // Returns whether a disk with this last incarnation and sequence has every acknowledged record.
  bool IsDiskCurrent(Incarnation incarnation, WalSequence sequence) const;
  // Returns whether such a disk is not the one that this boot has written last. Unlike the negation
  // of IsDiskCurrent, it is false if the witness has no evidence.
  bool IsDiskOutdated(Incarnation incarnation, WalSequence sequence) const;
  void ClearVerifiedBits();
  // Makes the disk current both before and after the first batch of `next`. Call it after clearing
  // the bits that the disk does not justify.
  void PrepareIncarnation(Incarnation recovered, Incarnation next);
  void SetIncarnation(Incarnation incarnation);
  void SetSequence(WalSequence sequence);

 private:
  std::unique_ptr<MappedFile> file_;
  std::unique_ptr<MappedFile> verification_file_;
};

}  // namespace rpstore
