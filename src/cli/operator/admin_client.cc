#include "cli/operator/admin_client.h"

#include <thread>
#include <utility>

#include "base/error.h"
#include "membership/cluster_settings.h"

namespace rpstore {

Status CallAdmin(Client& client, const std::string& command, const nlohmann::json& arguments,
                 nlohmann::json& result) {
  const Result<std::string> reply = client.Administer(
      command, arguments.is_null()
                   ? "{}"
                   : arguments.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  if (!reply) return reply.error();
  result = nlohmann::json::parse(*reply, nullptr, /*allow_exceptions=*/false);
  if (result.is_object()) return Status::Ok();
  return MakeStatus(StatusCode::kCorruption, "the reply to {} is not a JSON object", command);
}

Status RetryWhileUnavailable(std::chrono::nanoseconds timeout, std::chrono::nanoseconds interval,
                             absl::FunctionRef<Status()> attempt) {
  const auto start = std::chrono::steady_clock::now();
  while (true) {
    Status status = attempt();
    if (status.code() != StatusCode::kUnavailable) return status;
    if (std::chrono::steady_clock::now() - start + interval > timeout) return status;
    std::this_thread::sleep_for(interval);
  }
}

void SettingFlags::AddTo(Command& command) {
  std::map<std::string, std::string> descriptions = {
      {"addressing", "How a misdirected request finds its bucket: index, image or broadcast. "},
      {"bucket-capacity", "Key and value bytes at which a bucket splits, from 4KiB. "},
      {"load-split", "Where a busy bucket is cut: tail or median. "},
      {"placement", "When buckets move: balanced, or scatter for every split. "},
      {"replace-after", "Downtime after which a node's replicas are rebuilt elsewhere. "},
      {"retention", "Age at which records with timestamped keys expire, such as 36h. "}};
  for (const auto& [name, value] : ClusterSettings().ListValues()) {
    command.AddOption("--" + name, &values_[name], descriptions[name] + "Default: " + value);
  }
}

Status SettingFlags::Validate() const {
  for (const auto& [name, value] : values_) {
    if (value) RP_RETURN_IF_ERROR(ClusterSettings().SetValue(name, *value));
  }
  return Status::Ok();
}

nlohmann::json SettingFlags::GetArguments() const {
  nlohmann::json arguments;
  for (const auto& [name, value] : values_) {
    if (value) arguments[name] = *value;
  }
  return arguments;
}

}  // namespace rpstore
