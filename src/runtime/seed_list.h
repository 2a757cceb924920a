#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "rpstore/status.h"

namespace rpstore {

// The addresses through which a client or a new node finds its cluster, and that cluster's id.
struct SeedList {
  ClusterId cluster_id{};  // Zero if the list names no cluster.
  std::vector<std::string> addresses;

  // Returns "ID@HOST:PORT,...", or only the addresses without an id.
  std::string ToString() const;
  bool operator==(const SeedList&) const = default;
};

// Parses the 16 hexadecimal digits of an id other than zero. Fails with kInvalidArgument.
Result<ClusterId> ParseClusterId(std::string_view text);

// Parses entries of the form "[ID@]HOST:PORT", each of which may be a comma-separated list itself.
// White space around an address is ignored. Fails with kInvalidArgument for an empty id or address,
// and for two different ids.
Result<SeedList> ParseSeedList(const std::vector<std::string>& entries);

}  // namespace rpstore
