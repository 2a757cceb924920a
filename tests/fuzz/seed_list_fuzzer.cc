// Parses arbitrary bytes as a seed list. One that is valid must survive printing and parsing.

#include "base/error.h"
#include "runtime/address.h"
#include "runtime/seed_list.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string text(data, data + size);
  const auto seeds = rpstore::ParseSeedList({text});
  if (!seeds) return 0;
  RP_CHECK(!seeds->addresses.empty());
  RP_CHECK((seeds->cluster_id == rpstore::ClusterId{}) == (text.find('@') == std::string::npos));
  for (const std::string& address : seeds->addresses) RP_CHECK(rpstore::ParseAddress(address));
  RP_CHECK(rpstore::ParseSeedList({seeds->ToString()}) == *seeds);
  return 0;
}
