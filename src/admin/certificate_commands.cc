// cert-revoke and cert-list. A revocation travels and is saved like a setting.

#include <absl/time/time.h>

#include <algorithm>

#include "admin/commands.h"
#include "base/error.h"
#include "base/upgrade.h"
#include "runtime/tls/revocation_list.h"
#include "settings/setting_exchange.h"

namespace rpstore::admin {
namespace {

using nlohmann::json;

// These keep the list within one frame.
constexpr std::size_t kMaxRevocationCount = 16384;
constexpr std::size_t kMaxNameBytes = 256;

json DescribeRevocation(const std::string& certificate_id, const std::string& text) {
  json description = json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!description.is_object()) description = json::object();
  description["id"] = certificate_id;
  return description;
}

Status CheckMayRevoke(const Invocation& invocation, const std::string& certificate_id,
                      std::optional<Role> role, const std::string& name) {
  const Membership& membership = invocation.context.membership;
  RP_RETURN_IF_ERROR(CheckUpgradeFinalized(membership.version_gate().version(),
                                           ClusterVersion::kRelease07, "`cert revoke`"));
  if (!invocation.context.runtime.network().UsesTls())
    return {StatusCode::kInvalidArgument, "the cluster does not use TLS"};
  if (!IsCertificateId(certificate_id) || !role || name.size() > kMaxNameBytes) {
    return MakeStatus(StatusCode::kInvalidArgument,
                      "`id` must be {} lowercase hexadecimal digits, `role` a role, and `name` at "
                      "most {} bytes",
                      kCertificateIdLength, kMaxNameBytes);
  }
  if (role == Role::kNode) {
    return {StatusCode::kInvalidArgument,
            "a certificate with the role node cannot be revoked; replace the authority instead, as "
            "docs/guide/security.md describes"};
  }
  if (certificate_id == invocation.caller.certificate_id) {
    return {StatusCode::kInvalidArgument,
            "this command uses the certificate that it would revoke; run it with another admin "
            "certificate"};
  }
  const auto& revocations = membership.settings().revocations;
  if (revocations.size() < kMaxRevocationCount || revocations.contains(certificate_id))
    return Status::Ok();
  return MakeStatus(StatusCode::kInvalidArgument,
                    "{} certificates are revoked, which is the limit; replace the authority",
                    revocations.size());
}

}  // namespace

void RunCertRevoke(const InvocationPointer& invocation) {
  const auto certificate_id = invocation->arguments.at("id").get<std::string>();
  const auto role_name = invocation->arguments.at("role").get<std::string>();
  const std::string name = invocation->arguments.value("name", "");
  Status status = CheckMayRevoke(*invocation, certificate_id, ParseRole(role_name), name);
  if (status.ok()) status = invocation->BeginMutation();
  if (!status.ok()) return invocation->reply(MakeError(status));

  Membership& membership = invocation->context.membership;
  const auto existing = membership.settings().revocations.find(certificate_id);
  const bool is_new = existing == membership.settings().revocations.end();
  const absl::Time now =
      absl::UnixEpoch() +
      absl::FromChrono(invocation->context.runtime.GetWallTime().time_since_epoch());
  const std::string text =
      is_new ? FormatJson({{"name", name},
                           {"role", role_name},
                           {"revoked_at", absl::FormatTime("%FT%TZ", now, absl::UTCTimeZone())},
                           {"revoked_by", invocation->caller.certificate_name.value_or("")}})
             : existing->second;
  const SettingEntries entries = {{GetRevocationName(certificate_id), {1, text}}};
  membership.MergeSettings(entries, nullptr);
  ExchangeSettings(
      invocation, entries, SaveRequirement::kAlwaysAwaitingAllHosts,
      [invocation, certificate_id, text, is_new](const Result<ExchangeResult>& exchange) {
        if (!exchange) {
          return invocation->reply(
              MakeError(StatusCode::kOutcomeUnknown,
                        "the revocation is published but not confirmed, so repeat the command: {}",
                        exchange.error().message()));
        }
        json result = DescribeRevocation(certificate_id, text);
        result["changed"] = is_new;
        result["unconfirmed_nodes"] = exchange->unconfirmed_addresses;
        invocation->reply(FormatJson(result));
      });
}

void RunCertList(const InvocationPointer& invocation) {
  std::vector<json> entries;
  for (const auto& [id, text] : invocation->context.membership.settings().revocations)
    entries.push_back(DescribeRevocation(id, text));
  std::ranges::stable_sort(entries, {},
                           [](const json& entry) { return entry.value("revoked_at", ""); });
  invocation->reply(FormatJson({{"revoked", entries}}));
}

}  // namespace rpstore::admin
