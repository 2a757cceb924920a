// cert create-ca and cert issue.

#include <filesystem>

#include "base/error.h"
#include "cli/command.h"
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
                             flags.hosts, std::chrono::days(flags.days)};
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

const CommandRegistration kRegistration([](Command& root) {
  Command cert = root.AddSubcommand("cert", "Create the certificates for mutual TLS");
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
});

}  // namespace
}  // namespace rpstore
