#include "runtime/seed_list.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "base/error.h"
#include "runtime/address.h"

namespace rpstore {
namespace {

constexpr std::size_t kClusterIdDigits = 16;

Status AddSeed(std::string address, SeedList& seeds) {
  if (const std::size_t separator = address.rfind('@'); separator != std::string::npos) {
    const Result<ClusterId> id = ParseClusterId(address.substr(0, separator));
    if (!id) return id.error();
    if (seeds.cluster_id != ClusterId{} && seeds.cluster_id != *id) {
      return MakeStatus(StatusCode::kInvalidArgument,
                        "the list names two clusters, {:016x} and {:016x}",
                        ToInteger(seeds.cluster_id), ToInteger(*id));
    }
    seeds.cluster_id = *id;
    address.erase(0, separator + 1);
  }
  absl::StripAsciiWhitespace(&address);
  if (const Result<NetworkAddress> parsed = ParseAddress(address); !parsed) return parsed.error();
  seeds.addresses.push_back(std::move(address));
  return Status::Ok();
}

}  // namespace

std::string SeedList::ToString() const {
  const std::string list = fmt::format("{}", fmt::join(addresses, ","));
  return cluster_id == ClusterId{} ? list : fmt::format("{:016x}@{}", ToInteger(cluster_id), list);
}

Result<ClusterId> ParseClusterId(std::string_view text) {
  const std::string digits(text);
  if (std::uint64_t id = 0; digits.size() == kClusterIdDigits &&
                            absl::c_all_of(digits, absl::ascii_isxdigit) &&
                            absl::SimpleHexAtoi(digits, &id) && id != 0) {
    return ClusterId{id};
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "the cluster id is \"{}\"; expected the {} hexadecimal digits that `rpstore "
                   "status` shows",
                   absl::CHexEscape(digits), kClusterIdDigits);
}

Result<SeedList> ParseSeedList(const std::vector<std::string>& entries) {
  SeedList seeds;
  for (const std::string& entry : entries) {
    for (const auto seed : absl::StrSplit(entry, ',')) {
      const Status status = AddSeed(std::string(absl::StripAsciiWhitespace(seed)), seeds);
      if (!status.ok()) return MakeError(status);
    }
  }
  return seeds;
}

}  // namespace rpstore
