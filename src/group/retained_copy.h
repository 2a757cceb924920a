#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/key_range.h"
#include "runtime/runtime.h"

namespace rpstore {

// Why a copy of a replica was retained. The numeric values are part of the disk and wire formats.
enum class CopyReason : std::uint8_t {
  kUnknown = 0,     // An earlier release retained it.
  kBase = 1,        // A forced recovery started from it.
  kSuperseded = 2,  // A forced recovery or a repair continued without some of its entries.
  kDiverged = 3,    // The group continued without entries that this replica knew to be committed.
  kDamage = 4,      // The group's newer copies were damaged.
  kRetired = 5,     // It missed the handoffs after which its group retired.
  kCutoff = 6,      // The retention cutoff jumped directly after it.
};

// The names that operators see, indexed by CopyReason.
inline constexpr std::array<const char*, 7> kCopyReasonNames = {
    "unknown", "base", "superseded", "diverged", "damage", "retired", "cutoff"};

std::string_view GetCopyReasonName(CopyReason reason);

// Describes an immutable copy of a replica, which only `rpstore salvage` reads.
struct RetainedCopy {
  std::string name;  // Of its directory. Unique in a cluster.
  GroupId group{};
  CopyReason reason = CopyReason::kUnknown;
  LogPosition position;  // Of its last log entry.
  WallTime time;
  std::uint64_t size_bytes = 0;  // Includes the files that it still shares with a replica.
  std::vector<KeyRange> ranges;  // A few ascending ranges that contain all its keys.
};

// The order of listings, which may be cut: diverged copies first, and those that expire last.
bool IsCopyListedBefore(const RetainedCopy& left, const RetainedCopy& right);

}  // namespace rpstore
