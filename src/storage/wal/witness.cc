#include "storage/wal/witness.h"

#include <spdlog/spdlog.h>

#include <array>
#include <atomic>
#include <filesystem>

#include "base/checksum.h"
#include "base/error.h"

// The files `<node id>.witness` and `<node id>.verifications` hold a WitnessLayout and a
// VerificationLayout, in the machine's byte order.
namespace rpstore {
namespace {

constexpr std::uint64_t kWitnessFormatVersion = 1;
constexpr std::uint32_t kRecordFormatVersion = 1;

// The process may be killed between any two stores, so each is atomic and they stay in order.
struct WitnessLayout {
  // A hash of the boot id and the format version.
  std::atomic<std::uint64_t> boot_hash;
  std::atomic<Incarnation> incarnation;
  std::atomic<WalSequence> sequence;
  // A zero marks a free slot.
  std::array<std::atomic<GroupId>, Witness::kMaxGroups> verified_groups;
  // Parallel to `verified_groups`. Zero in a file that an earlier release created.
  std::array<std::atomic<WalSequence>, Witness::kMaxGroups> checkpoint_sequences;
  // The file's ctime, which no copy of it has. Zero in a file that an earlier release created.
  std::atomic<std::uint64_t> change_time_ns;
  // Of the latest start, whose first batch may be on the disk before `incarnation` names it.
  std::atomic<Incarnation> next_incarnation;
};

// A separate file, because growing the first one would change its ctime.
struct VerificationLayout {
  struct Slot {
    std::atomic<Term> term;
    std::atomic<LogIndex> index;
    std::atomic<Incarnation> incarnation;  // Zero while the other fields are not valid.
  };

  std::atomic<std::uint64_t> change_time_ns;
  std::array<Slot, Witness::kMaxGroups> slots;  // Parallel to WitnessLayout::verified_groups.
};

WitnessLayout& GetLayout(MappedFile& file) {
  return *reinterpret_cast<WitnessLayout*>(file.bytes().data());
}

std::atomic<GroupId>* FindSlot(MappedFile& file, GroupId group) {
  for (std::atomic<GroupId>& slot : GetLayout(file).verified_groups) {
    if (slot == group) return &slot;
  }
  return nullptr;
}

std::atomic<WalSequence>& GetCheckpointSlot(MappedFile& file, const std::atomic<GroupId>* slot) {
  WitnessLayout& layout = GetLayout(file);
  return layout.checkpoint_sequences[slot - layout.verified_groups.data()];
}

VerificationLayout& GetVerificationLayout(MappedFile& verification_file) {
  return *reinterpret_cast<VerificationLayout*>(verification_file.bytes().data());
}

VerificationLayout::Slot& GetVerificationSlot(MappedFile& file, MappedFile& verification_file,
                                              const std::atomic<GroupId>* slot) {
  return GetVerificationLayout(verification_file)
      .slots[slot - GetLayout(file).verified_groups.data()];
}

std::string GetVerificationPath(const std::string& directory, NodeId node) {
  return fmt::format("{}/{:016x}.verifications", directory, ToInteger(node));
}

Result<std::unique_ptr<MappedFile>> OpenVerificationFile(FileSystem& file_system,
                                                         const std::string& path) {
  auto file = file_system.MapFile(path, sizeof(VerificationLayout));
  if (!file) return file;
  VerificationLayout& layout = GetVerificationLayout(**file);
  if (layout.change_time_ns != (*file)->change_time_ns()) {
    for (VerificationLayout::Slot& slot : layout.slots) slot.incarnation = Incarnation{};
    layout.change_time_ns = (*file)->change_time_ns();
  }
  return file;
}

}  // namespace

std::string Witness::GetPath(const std::string& directory, NodeId node) {
  return fmt::format("{}/{:016x}.witness", directory, ToInteger(node));
}

Status Witness::Remove(FileSystem& file_system, const std::string& directory, NodeId node) {
  RP_RETURN_IF_ERROR(file_system.Remove(GetPath(directory, node)));
  return file_system.Remove(GetVerificationPath(directory, node));
}

Result<std::unique_ptr<Witness>> Witness::Open(FileSystem& file_system,
                                               const std::string& directory, NodeId node) {
  if (Status status = file_system.CreateDirectories(directory); !status.ok()) {
    return MakeError(std::move(status));
  }
  auto file = file_system.MapFile(GetPath(directory, node), sizeof(WitnessLayout));
  // Two processes with one witness would have the same Verification, and both would count.
  if (!file && file.error().code() == StatusCode::kUnavailable) {
    return MakeError(file.error().AddContext(
        "this node already runs on this machine, from another copy of its data directory"));
  }
  if (!file) return MakeError(file.error());
  auto verification_file = OpenVerificationFile(file_system, GetVerificationPath(directory, node));
  if (!verification_file) return MakeError(verification_file.error());
  WitnessLayout& layout = GetLayout(**file);
  // A restored file would match the disk that was restored with it. Its other fields still show
  // which files that disk must have.
  if (layout.change_time_ns != (*file)->change_time_ns()) {
    layout.incarnation = Incarnation{};
    layout.next_incarnation = Incarnation{};
  }
  layout.change_time_ns = (*file)->change_time_ns();
  auto witness = std::make_unique<Witness>(std::move(*file), std::move(*verification_file));
  const std::uint64_t boot_hash = ComputeChecksum(file_system.GetBootId(), kWitnessFormatVersion);
  if (layout.boot_hash != boot_hash) {
    witness->ClearVerifiedBits();
    witness->SetSequence(0);
    layout.boot_hash = boot_hash;
  }
  return witness;
}

Status Witness::RecordDirectory(FileSystem& file_system, const std::string& data_directory,
                                const std::string& directory, NodeId node) {
  const std::string record_path = data_directory + "/runtime_directory";
  const Result<std::string> previous =
      ReadCheckedFile(file_system, record_path, kRecordFormatVersion);
  if (previous == directory) return Status::Ok();
  // A symbolic link, a bind mount or a trailing slash gives one directory several paths.
  std::error_code error;
  if (previous && !std::filesystem::equivalent(*previous, directory, error)) {
    // The node's user may have lost access to that directory, and then cannot use it again either.
    const Status status = Remove(file_system, *previous, node);
    if (!status.ok()) spdlog::warn("cannot delete the previous witness: {}", status.ToString());
  }
  const Status status = WriteCheckedFile(file_system, record_path, kRecordFormatVersion, directory);
  return status.code() == StatusCode::kDiskFull ? Status::Ok() : status;
}

bool Witness::IsVerified(GroupId group) const { return FindSlot(*file_, group) != nullptr; }

std::vector<GroupId> Witness::ListVerifiedGroups() const {
  const auto& slots = GetLayout(*file_).verified_groups;
  std::vector<GroupId> groups(slots.begin(), slots.end());
  std::erase(groups, GroupId{});
  return groups;
}

void Witness::SetVerified(GroupId group, bool verified, WalSequence checkpoint_sequence) {
  std::atomic<GroupId>* slot = FindSlot(*file_, group);
  if ((slot != nullptr) == verified) return;
  if (verified) slot = FindSlot(*file_, GroupId{});
  if (slot == nullptr) return;
  if (verified) {
    GetCheckpointSlot(*file_, slot) = checkpoint_sequence;
    GetVerificationSlot(*file_, *verification_file_, slot).incarnation = Incarnation{};
  }
  *slot = verified ? group : GroupId{};
}

// A bit without a verification stands for the founding one, so the bit is stored last.
void Witness::SetVerification(GroupId group, const Verification& verification,
                              WalSequence checkpoint_sequence) {
  if (IsVerified(group)) checkpoint_sequence = GetCheckpointSequence(group);
  SetVerified(group, false);
  std::atomic<GroupId>* slot = FindSlot(*file_, GroupId{});
  if (slot == nullptr || verification.IsEmpty()) return;
  GetCheckpointSlot(*file_, slot) = checkpoint_sequence;
  VerificationLayout::Slot& stored = GetVerificationSlot(*file_, *verification_file_, slot);
  stored.term = verification.position.term;
  stored.index = verification.position.index;
  stored.incarnation = verification.incarnation;
  *slot = group;
}

Verification Witness::GetVerification(GroupId group) const {
  const auto* slot = FindSlot(*file_, group);
  if (slot == nullptr) return {};
  const VerificationLayout::Slot& stored = GetVerificationSlot(*file_, *verification_file_, slot);
  if (stored.incarnation == Incarnation{}) return {};
  return {{stored.term, stored.index}, stored.incarnation};
}

void Witness::SetCheckpointSequence(GroupId group, WalSequence sequence) {
  if (const auto* slot = FindSlot(*file_, group)) GetCheckpointSlot(*file_, slot) = sequence;
}

WalSequence Witness::GetCheckpointSequence(GroupId group) const {
  const auto* slot = FindSlot(*file_, group);
  return slot == nullptr ? 0 : GetCheckpointSlot(*file_, slot).load();
}

bool Witness::IsDiskCurrent(Incarnation incarnation, WalSequence sequence) const {
  const WitnessLayout& layout = GetLayout(*file_);
  return (layout.incarnation == incarnation || layout.next_incarnation == incarnation) &&
         layout.sequence <= sequence;
}

bool Witness::IsDiskOutdated(Incarnation incarnation, WalSequence sequence) const {
  const bool knows_incarnation =
      GetSequence() != 0 && GetLayout(*file_).incarnation != Incarnation{};
  return knows_incarnation ? !IsDiskCurrent(incarnation, sequence) : sequence < GetSequence();
}

WalSequence Witness::GetSequence() const { return GetLayout(*file_).sequence; }

void Witness::ClearVerifiedBits() {
  for (std::atomic<GroupId>& slot : GetLayout(*file_).verified_groups) slot = GroupId{};
}

void Witness::PrepareIncarnation(Incarnation recovered, Incarnation next) {
  SetIncarnation(recovered);
  GetLayout(*file_).next_incarnation = next;
}

void Witness::SetIncarnation(Incarnation incarnation) {
  GetLayout(*file_).incarnation = incarnation;
}

void Witness::SetSequence(WalSequence sequence) { GetLayout(*file_).sequence = sequence; }

}  // namespace rpstore
