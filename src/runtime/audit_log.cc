#include "runtime/audit_log.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "base/logger.h"

namespace rpstore {

void LogAuditedRequest(const Caller& caller, std::string_view request) {
  const std::string identity = caller.certificate_name
                                   ? fmt::format("certificate \"{}\" ({})",
                                                 absl::Utf8SafeCHexEscape(*caller.certificate_name),
                                                 GetRoleName(caller.role))
                                   : "a client without TLS";
  GetLogger().info("audit: {} at {} requests {}", identity, caller.address, request);
}

void LogRangeErasure(const Caller& caller, const KeyRange& range) {
  LogAuditedRequest(caller, "erase-range " + range.ToString());
}

void LogKeyErasure(const Caller& caller, std::span<const std::string_view> keys) {
  const auto [lowest, highest] = std::minmax_element(keys.begin(), keys.end());
  const auto escape_key = [](std::string_view key) {
    return absl::CHexEscape({key.data(), key.size()});
  };
  LogAuditedRequest(caller, keys.size() == 1
                                ? fmt::format("erase \"{}\"", escape_key(*lowest))
                                : fmt::format(R"(erase of {} keys, "{}" to "{}")", keys.size(),
                                              escape_key(*lowest), escape_key(*highest)));
}

}  // namespace rpstore
