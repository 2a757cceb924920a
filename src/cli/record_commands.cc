// The commands insert, put, get, erase and locate.

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/key_range.h"
#include "cli/connection_flags.h"
#include "cli/console.h"
#include "protocol/json_bytes.h"

namespace rpstore {
namespace {

struct RecordArguments {
  std::string key;
  std::string value;
  bool json = false;
};

std::shared_ptr<RecordArguments> AddKeyArgument(Command& command) {
  auto arguments = std::make_shared<RecordArguments>();
  command.AddRequiredOption("KEY", &arguments->key, "1 byte to 1 KiB");
  command.AllowEmptyValue("KEY");  // The client's error states the limits.
  return arguments;
}

void AddWriteCommand(Command command, Status (Client::*write)(std::string, std::string)) {
  const auto arguments = AddKeyArgument(command);
  command.AddRequiredOption("VALUE", &arguments->value, "Up to 1 MiB");
  command.AllowEmptyValue("VALUE");
  SetClientAction(command, [arguments, write](Client& client) {
    return (client.*write)(arguments->key, arguments->value);
  });
}

void AddGetCommand(Command command) {
  SetClientAction(command, [arguments = AddKeyArgument(command)](Client& client) {
    const Result<std::string> value = client.Get(arguments->key);
    return value ? WriteStandardOutput(*value + '\n') : value.error();
  });
}

void AddEraseCommand(Command command) {
  SetClientAction(command, [arguments = AddKeyArgument(command)](Client& client) {
    return client.Erase(arguments->key);
  });
}

KeyRegion GetBucketRegion(const Location& location) {
  return {{location.low, location.high.value_or(GetEndKey())}, SlotMask(location.slots)};
}

std::string FormatLocationAsJson(const Location& location) {
  nlohmann::json object = {{"epoch", location.epoch},
                           {"group", fmt::format("{:016x}", location.group)},
                           {"replicas", location.replicas}};
  SetRegionFields(object, GetBucketRegion(location));
  return object.dump() + '\n';
}

std::string FormatLocation(const Location& location) {
  return fmt::format("bucket    {}\nepoch     {}\ngroup     {:016x}\nreplicas  {} (leader first)\n",
                     GetBucketRegion(location).ToString(), location.epoch, location.group,
                     fmt::join(location.replicas, ", "));
}

void AddLocateCommand(Command command) {
  const auto arguments = AddKeyArgument(command);
  command.AddFlag("--json", &arguments->json, "Print one JSON object");
  SetClientAction(command, [arguments](Client& client) {
    const Result<Location> location = client.Locate(arguments->key);
    if (!location) return location.error();
    return WriteStandardOutput(arguments->json ? FormatLocationAsJson(*location)
                                               : FormatLocation(*location));
  });
}

void AddRecordCommands(Command& root) {
  AddWriteCommand(root.AddSubcommand("insert", "Store a record unless its key has another value"),
                  &Client::Insert);
  AddWriteCommand(root.AddSubcommand("put", "Store a record, replacing any value"), &Client::Put);
  AddGetCommand(root.AddSubcommand("get", "Print the value of a key"));
  AddEraseCommand(root.AddSubcommand("erase", "Erase a record"));
  AddLocateCommand(root.AddSubcommand("locate", "Show the bucket and the replicas of a key"));
}

const CommandRegistration kRegistration(AddRecordCommands);

}  // namespace
}  // namespace rpstore
