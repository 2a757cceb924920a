#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "rpstore/changes.h"
#include "rpstore/key_codec.h"

namespace rpstore::chain {

inline constexpr std::string_view kRunDirectory = "runs";

// Identifies a *run*: one backup of one shard. It is the name of a file in kRunDirectory, so that
// one listing describes a whole chain. That file is an empty marker until the run has finished, and
// then its manifest.
struct RunName {
  struct End {
    std::uint32_t last_point = 0;  // The run belongs to the points [first_point, last_point].
    Timestamp time;
  };

  std::uint32_t first_point = 0;
  Shard shard;
  std::uint64_t cluster_id = 0;
  Timestamp start_time;
  std::uint32_t nonce = 0;  // Zero for a plain backup.
  std::optional<End> end;

  // Returns nothing for the name of any other file.
  static std::optional<RunName> Parse(std::string_view file_name);

  // Returns the part of the name that does not change when the run finishes.
  std::string FormatId() const;
  std::string Format() const;
  std::string GetPath() const;
  std::string GetPartDirectory() const;
  std::string GetPartPath(std::uint32_t file_index) const;
  std::uint32_t GetLastPoint() const { return end ? end->last_point : first_point; }
  bool IsPlainBackup() const { return end && first_point == 1 && nonce == 0; }
  // A plain backup from before 0.7.0 has recorded only its start, which stands in for its end.
  bool HasUnknownEnd() const { return IsPlainBackup() && end->time == start_time; }
};

}  // namespace rpstore::chain
