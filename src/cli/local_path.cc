#include "cli/local_path.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>

#include <array>
#include <string_view>

#include "base/error.h"

namespace rpstore {
namespace {

constexpr std::array<std::string_view, 10> kOtherPathOptions = {
    "--base", "--config", "--earlier", "--history", "--json",
    "--out",  "--output", "--resume",  "history",   "report"};

bool IsPathOption(const std::string& option_name) {
  const std::string name = absl::AsciiStrToLower(option_name);
  return name.ends_with("dir") || name.ends_with("directory") || name.ends_with("file") ||
         absl::c_linear_search(kOtherPathOptions, name);
}

// One slash suffices, since path libraries collapse "s3://bucket" to "s3:/bucket".
bool StartsWithScheme(std::string_view text) {
  const std::size_t slash = text.find('/');
  return slash != std::string_view::npos && slash > 1 && text[slash - 1] == ':';
}

}  // namespace

Status RefuseUrlAsPath(const std::string& name, const std::string& value) {
  if (!IsPathOption(name) || !StartsWithScheme(value)) return Status::Ok();
  return MakeStatus(StatusCode::kInvalidArgument,
                    "{0} is a URL, but only a local path is supported; for a local directory of "
                    "that name, write ./{0}",
                    value);
}

}  // namespace rpstore
