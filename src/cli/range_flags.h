#pragma once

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

}  // namespace rpstore
