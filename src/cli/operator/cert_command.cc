// cert create-ca, issue, revoke and list-revoked.

#include <fmt/format.h>

#include <filesystem>

#include "base/error.h"
#include "cli/command.h"
#include "cli/connection_flags.h"
#include "cli/operator/admin_client.h"
#include "cli/operator/report_format.h"
#include "runtime/tls/certificate_authority.h"
#include "runtime/tls/tls_context.h"

namespace rpstore {
namespace {

constexpr std::uint64_t kMaxValidityDays = 36500;

struct CertificateFlags {
  std::uint64_t days = 0;
  std::string authority_directory;
  std::string output_directory;
  std::string role;
  std::optional<std::string> name;
  std::vector<std::string> hosts;
  bool is_gateway = false;
};

// The ca.crt of a TLS directory names the authorities that its holder trusts.
Status CheckHasNoAuthorityCertificate(const std::string& directory) {
  const std::string path = directory + "/" + kAuthorityCertificateFile;
  if (std::error_code error; !std::filesystem::exists(path, error)) return Status::Ok();
  return MakeStatus(StatusCode::kAlreadyExists, "{} exists; choose a new directory", path);
}

Status CreateAuthority(const CertificateFlags& flags) {
  RP_RETURN_IF_ERROR(CheckHasNoAuthorityCertificate(flags.authority_directory));
  RP_RETURN_IF_ERROR(
      CreateCertificateAuthority(flags.authority_directory, std::chrono::days(flags.days)));
  fmt::print("Created a certificate authority in {}. Keep its ca.key off the nodes.\n",
             flags.authority_directory);
  return Status::Ok();
}

Status IssueTlsDirectory(const CertificateFlags& flags) {
  CertificateRequest request{ParseRole(flags.role).value(), flags.name.value_or(flags.role),
                             flags.hosts, std::chrono::days(flags.days), flags.is_gateway};
  if (flags.is_gateway && flags.hosts.empty())
    return {StatusCode::kInvalidArgument, "--gateway needs --hosts, which names the gateway"};
  if (request.role == Role::kNode && request.hosts.empty()) {
    request.hosts = {"localhost", "127.0.0.1", "::1"};
  }
  RP_RETURN_IF_ERROR(CheckHasNoAuthorityCertificate(flags.output_directory));
  RP_RETURN_IF_ERROR(IssueCertificate(flags.authority_directory, request, flags.output_directory));
  fmt::print("Issued a certificate with the role {} for {} days. Use it with --tls-dir {}\n",
             flags.role, flags.days, flags.output_directory);
  return Status::Ok();
}

std::shared_ptr<CertificateFlags> SetCertificateAction(Command& command, std::uint64_t default_days,
                                                       Status (*action)(const CertificateFlags&)) {
  auto flags = std::make_shared<CertificateFlags>(CertificateFlags{default_days});
  command.AddRequiredOption("--ca-dir", &flags->authority_directory,
                            "Directory of the authority's ca.crt and ca.key");
  command.AddOption("--days", &flags->days, "Validity period");
  command.SetAction([flags, action] {
    if (flags->days >= 1 && flags->days <= kMaxValidityDays) return action(*flags);
    return MakeStatus(StatusCode::kInvalidArgument, "--days is {}; the limit is 1 to {}",
                      flags->days, kMaxValidityDays);
  });
  return flags;
}

void PrintRevocations(const nlohmann::json& revocations) {
  PrintJsonTable(revocations, {"id", "name", "role", "revoked_at", "revoked_by"});
}

// An id is accepted only if a node vouches for it, so that a mistyped one cannot seem to succeed.
Result<CertificateSummary> FindBusyCertificate(Client& client, const std::string& certificate_id) {
  nlohmann::json cluster;
  if (const Status status = CallAdmin(client, "status", {}, cluster); !status.ok())
    return MakeError(status);
  for (const nlohmann::json& entry : cluster["busiest_clients"]) {
    const std::optional<Role> role = ParseRole(entry.value("role", ""));
    if (role && entry.value("certificate_id", "") == certificate_id)
      return CertificateSummary{certificate_id, entry.value("name", ""), *role};
  }
  return MakeError(
      StatusCode::kInvalidArgument,
      "none of the busiest clients in `rpstore status` has the certificate id {}; give "
      "the certificate's file",
      certificate_id);
}

Status RevokeCertificate(const ConnectionFlags& connection, std::string path) {
  if (connection.tls_directory.empty())
    return {StatusCode::kInvalidArgument, "`cert revoke` needs --tls-dir, and a cluster with TLS"};
  const Result<std::unique_ptr<Client>> opened = connection.OpenClient();
  if (!opened) return opened.error();
  Client& client = **opened;
  std::error_code ignored;
  if (std::filesystem::is_directory(path, ignored)) path += fmt::format("/{}", kCertificateFile);
  const Result<CertificateSummary> certificate =
      IsCertificateId(path) ? FindBusyCertificate(client, path)
                            : ReadCertificateSummary(path, connection.tls_directory);
  if (!certificate) return certificate.error();
  nlohmann::json result;
  const Status status = CallAdmin(client, "cert-revoke",
                                  {{"id", certificate->id},
                                   {"name", certificate->name},
                                   {"role", GetRoleName(certificate->role)}},
                                  result);
  RP_RETURN_IF_ERROR(status);
  fmt::print("{}:\n", result["changed"] == true ? "Revoked" : "Already revoked");
  PrintRevocations(nlohmann::json::array({result}));
  const auto addresses = result.value("unconfirmed_nodes", std::vector<std::string>());
  if (!addresses.empty()) {
    fmt::print("These nodes did not confirm it, and apply it once they reach another: {}\n",
               fmt::join(addresses, ", "));
  }
  return Status::Ok();
}

Status ListRevocations(Client& client, bool prints_json) {
  nlohmann::json result;
  RP_RETURN_IF_ERROR(CallAdmin(client, "cert-list", {}, result));
  if (prints_json) {
    fmt::print("{}\n", result.dump(2));
  } else if (result["revoked"].empty()) {
    fmt::print("No certificate is revoked.\n");
  } else {
    PrintRevocations(result["revoked"]);
  }
  return Status::Ok();
}

void AddRevocationCommands(Command& cert) {
  Command revoke =
      cert.AddSubcommand("revoke", "End the access of one client certificate for good");
  auto path = std::make_shared<std::string>();
  revoke.AddRequiredOption("certificate", path.get(),
                           "Its TLS directory, its file, such as the copy in the authority's "
                           "issued/, or its id among the busiest clients of `status`");
  auto connection = std::make_shared<ConnectionFlags>();
  connection->timeout = kSurveyCommandTimeout;
  connection->AddTo(revoke);
  revoke.SetAction([connection, path] { return RevokeCertificate(*connection, *path); });

  Command list = cert.AddSubcommand("list-revoked", "List the revoked certificates");
  auto prints_json = std::make_shared<bool>();
  list.AddFlag("--json", prints_json.get(), "Print JSON");
  SetClientAction(list,
                  [prints_json](Client& client) { return ListRevocations(client, *prints_json); });
}

const CommandRegistration kRegistration([](Command& root) {
  Command cert = root.AddSubcommand("cert", "Create and revoke the certificates for mutual TLS");
  Command create = cert.AddSubcommand("create-ca", "Create a cluster's certificate authority");
  SetCertificateAction(create, 3650, CreateAuthority);

  Command issue = cert.AddSubcommand("issue", "Create the TLS directory of a node or a client");
  const auto flags = SetCertificateAction(issue, 730, IssueTlsDirectory);
  flags->role = "reader";
  issue.AddRequiredOption("--out", &flags->output_directory, "The new TLS directory");
  issue.AddChoice("--role", &flags->role,
                  {"node", "admin", "writer", "inserter", "insert-only", "reader"},
                  "What the holder may do");
  issue.AddOption("--name", &flags->name, "The holder's name; the default is the role");
  issue.AddOption(
      "--hosts", &flags->hosts,
      "DNS names and IP addresses of a node or a gateway, for HTTPS; a node's default is loopback");
  issue.AddFlag("--gateway", &flags->is_gateway, "Let the certificate serve HTTPS under --hosts");
  AddRevocationCommands(cert);
});

}  // namespace
}  // namespace rpstore
