#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "runtime/runtime.h"

namespace rpstore {

enum class PlacementPolicy : std::uint8_t { kBalanced, kScatter };

enum class Addressing : std::uint8_t {
  kBroadcast,  // RP*N: every request is broadcast.
  kImage,      // RP*C: a client image, and a broadcast on a miss.
  kIndex,      // RP*S: a client image, and index pages on a miss.
};

// Where `balanced` placement cuts a bucket to move the load of its tail.
enum class LoadSplit : std::uint8_t {
  kTail,  // Just below the insertion point, so that almost no data moves.
  // At the bucket's bounds, which come from median splits. It creates fewer small buckets, but is
  // off because every move copies half a bucket or more. Use it if bucket count matters more than
  // network traffic. See journal/placement.md.
  kMedian,
};

// One setting as gossip carries and saves it. The highest version wins.
struct SettingEntry {
  static SettingEntry Create(std::uint64_t version, const std::string& value, WallTime change_time,
                             std::optional<WallTime> check_time = std::nullopt);

  std::uint64_t version = 0;
  // Lines with the value, the wall time of the change in ms and, optionally, that of its check
  // and the suspended retention.
  std::string text;
};
using SettingEntries = std::map<std::string, SettingEntry>;  // By name.

// Returns the name of the entry that holds the highest reserved change of the setting `name`.
std::string GetReservationName(const std::string& name);

// Returns the name of the entry that revokes a certificate. Such an entry is never removed.
std::string GetRevocationName(const std::string& certificate_id);

struct ClusterSettings {
  std::uint64_t bucket_capacity_bytes = std::uint64_t{32} << 20;
  PlacementPolicy placement = PlacementPolicy::kBalanced;
  Addressing addressing = Addressing::kIndex;
  LoadSplit load_split = LoadSplit::kTail;
  Duration replace_after = std::chrono::seconds(60);
  std::optional<Duration> retention;
  WallTime retention_change_time;
  // At this time, `retention` must expire no stored record. The epoch, if a loss was accepted.
  WallTime retention_check_time;
  // Unless empty, the period that a forced recovery has replaced with `none`.
  std::string suspended_retention;
  SettingEntries entries;  // Of the settings that were ever set, and of their reservations.
  // A JSON object for each revoked certificate, by its id. These are not among `entries`, which
  // every node sends in each exchange of settings.
  std::map<std::string, std::string> revocations;
  std::uint64_t revocation_digest = 0;  // Of the ids.

  // Sets "bucket-capacity", "placement", "addressing", "load-split", "replace-after" or "retention"
  // from its text form, such as "32MiB", "scatter", "index", "tail", "60s" or "none".
  Status SetValue(const std::string& name, const std::string& value);
  // Records `entry`, and sets the value of `name` from it.
  Status ApplyEntry(const std::string& name, SettingEntry entry);
  // Returns version 0 if `name` has no entry.
  SettingEntry GetEntry(const std::string& name) const;
  // Returns the highest version of `name` that is published or reserved.
  std::uint64_t GetHighestVersion(const std::string& name) const;
  // Returns the entry that replaces `retention` with `none`, and sets `suspended_retention`.
  SettingEntry CreateRetentionSuspension() const;
  std::map<std::string, std::string> ListValues() const;
  // Returns the cutoff that `retention` implied when it was set, or 0 if there is none.
  std::uint64_t GetConfirmedCutoffUs() const;
  // Returns the cutoff that `retention` implied at `retention_check_time`, or 0 if there is none.
  std::uint64_t GetCheckedCutoffUs() const;
};

}  // namespace rpstore
