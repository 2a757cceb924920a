#include "cli/operator/cluster_file.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <map>
#include <set>

#include "base/error.h"
#include "cli/console.h"
#include "runtime/address.h"
#include "runtime/event_loop.h"
#include "runtime/posix_file_system.h"

namespace rpstore {
namespace {

constexpr std::string_view kNamePrefix = "rpstore";
constexpr std::string_view kNameSuffix = ".cluster";
constexpr std::uint64_t kMaxFileBytes = 65536;

// Maps each address to the address of its process, and to the numeric forms of that.
using Spellings = std::map<std::string, std::vector<std::string>>;

Result<Spellings> ResolveAddresses(const std::set<std::string>& addresses) {
  const auto loop = EventLoop::Create({});
  if (!loop) return MakeError(loop.error());
  Spellings spellings;
  for (const std::string& address : addresses) {
    const std::string host_address(GetHostAddress(address));
    (*loop)->network().ResolveAddress(host_address,
                                      [&, address, host_address](std::vector<std::string> numeric) {
                                        numeric.push_back(host_address);
                                        spellings[address] = std::move(numeric);
                                        if (spellings.size() == addresses.size()) (*loop)->Stop();
                                      });
  }
  if (spellings.size() < addresses.size()) (*loop)->Run();
  return spellings;
}

}  // namespace

std::string GetDefaultClusterFileName(ClusterId cluster_id) {
  return fmt::format("{}-{:016x}{}", kNamePrefix, ToInteger(cluster_id), kNameSuffix);
}

Result<std::optional<ClusterFile>> ReadClusterFile(const std::string& path) {
  const auto file = GetPosixFileSystem().OpenFile(path, OpenMode::kReadOnly);
  if (!file && file.error().code() == StatusCode::kNotFound) return std::nullopt;
  if (!file) return MakeError(file.error());
  const Result<Slice> text = (*file)->GetSize().and_then([&](std::uint64_t size_bytes) {
    return (*file)->Read(0, std::min(size_bytes, kMaxFileBytes));
  });
  if (!text) return MakeError(text.error());
  const Result<SeedList> seeds = ParseSeedList({std::string(text->view())});
  if (seeds && seeds->cluster_id != ClusterId{}) return ClusterFile{path, *seeds};
  return MakeError(StatusCode::kInvalidArgument,
                   "the cluster file {} does not hold ID@HOST:PORT,...; correct or delete it",
                   path);
}

Result<std::vector<ClusterFile>> ReadDefaultClusterFiles() {
  std::vector<ClusterFile> files;
  const auto names = GetPosixFileSystem().ListDirectory(".");
  if (!names) {
    PrintDiagnostic("cannot look for cluster files in the working directory: " +
                    names.error().message());
    return files;
  }
  for (const std::string& name : *names) {
    if (!name.starts_with(kNamePrefix) || !name.ends_with(kNameSuffix)) continue;
    const Result<std::optional<ClusterFile>> file = ReadClusterFile(name);
    if (!file) return MakeError(file.error());
    if (*file) files.push_back(**file);
  }
  return files;
}

Result<std::optional<ClusterFile>> FindClusterFileByAddress(
    const std::vector<ClusterFile>& files, const std::vector<std::string>& addresses) {
  std::set<std::string> all_addresses(addresses.begin(), addresses.end());
  for (const ClusterFile& file : files) {
    all_addresses.insert(file.seeds.addresses.begin(), file.seeds.addresses.end());
  }
  const Result<Spellings> spellings = ResolveAddresses(all_addresses);
  if (!spellings) return MakeError(spellings.error());
  std::set<std::string> given_spellings;
  for (const std::string& address : addresses) {
    given_spellings.insert(spellings->at(address).begin(), spellings->at(address).end());
  }
  const auto is_given = [&](const std::string& spelling) {
    return given_spellings.contains(spelling);
  };
  for (const ClusterFile& file : files) {
    for (const std::string& address : file.seeds.addresses) {
      if (absl::c_any_of(spellings->at(address), is_given)) return file;
    }
  }
  return std::nullopt;
}

Status WriteClusterFile(const ClusterFile& file) {
  FileSystem& file_system = GetPosixFileSystem();
  const std::string temporary_path = file.path + ".tmp";
  const auto output = file_system.OpenFile(temporary_path, OpenMode::kCreateOrTruncate);
  if (!output) return output.error();
  RP_RETURN_IF_ERROR((*output)->Write(0, file.seeds.ToString() + '\n'));
  RP_RETURN_IF_ERROR((*output)->Sync());
  RP_RETURN_IF_ERROR(file_system.Rename(temporary_path, file.path));
  return file_system.SyncDirectory(GetParentDirectory(file.path));
}

}  // namespace rpstore
