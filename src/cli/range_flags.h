#pragma once

#include "base/ids.h"
#include "base/key_region.h"
#include "cli/command.h"
#include "transfer/scan_query.h"

namespace rpstore {

// Adds the options that select a key range. `query` must outlive parsing.
void AddRangeOptions(Command& command, ScanQuery& query);

// The options --from-base64 and --to-base64. The object must outlive parsing.
class Base64Bounds {
 public:
  void AddTo(Command& command);
  // Sets each bound that was given. Fails if `from` or `to` has that bound already.
  Status Decode(std::optional<std::string>& from, std::optional<std::string>& to) const;

 private:
  std::optional<std::string> from_;
  std::optional<std::string> to_;
};

// The option --slot-mask. The object must outlive parsing.
class SlotMaskOption {
 public:
  void AddTo(Command& command);
  // Returns all slots if the option was not given.
  Result<SlotMask> Decode() const;

 private:
  std::optional<std::string> text_;
};

// The option --group. The object must outlive parsing.
class GroupOption {
 public:
  void AddTo(Command& command, const std::string& help) {
    command.AddOption("--group", &text_, help);
  }
  // Returns zero if the option was not given.
  Result<GroupId> Decode() const;

 private:
  std::optional<std::string> text_;
};

// Returns the option `name`, or its base64 form, with the value `key`, as a shell reads it.
std::string FormatKeyOption(std::string_view name, const std::string& key);
// Returns the options with which erase-range and restore select exactly `region`.
std::string FormatRegionOptions(const KeyRegion& region);

}  // namespace rpstore
