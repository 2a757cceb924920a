#include "cli/operator/service_options.h"

#include <toml++/toml.h>
#include <unistd.h>

#include <csignal>
#include <type_traits>

#include "base/error.h"
#include "base/logger.h"
#include "base/units.h"
#include "cli/local_path.h"
#include "runtime/address.h"
#include "runtime/queued_log_sink.h"

namespace rpstore {
namespace {

constexpr std::size_t kMaxQueuedLogBytes = std::size_t{4} << 20;

// Stores a TOML value in an option's target.
struct TomlAssigner {
  Status operator()(std::string* target) const { return Assign<std::string>(target, "a string"); }
  Status operator()(bool* target) const { return Assign<bool>(target, "true or false"); }

  Status operator()(std::uint64_t* target) const {
    if (value.value_or(std::int64_t{0}) < 0) return MakeTypeError("a positive integer");
    return Assign<std::int64_t>(target, "an integer");
  }

  Status operator()(ByteSize* target) const {
    if (value.is_integer()) return (*this)(&target->bytes);
    const Result<std::uint64_t> size = ParseSize(value.value_or(std::string()));
    if (size) target->bytes = *size;
    return size ? Status::Ok() : size.error();
  }

  Status operator()(std::vector<std::string>* target) const {
    if (!value.is_array()) return MakeTypeError("an array of strings");
    for (const toml::node& element : *value.as_array()) {
      RP_RETURN_IF_ERROR(TomlAssigner{element}(&target->emplace_back()));
    }
    return Status::Ok();
  }

  Status operator()(const void* /*target*/) const { return MakeTypeError("no such key"); }

  template <typename TomlType, typename Target>
  Status Assign(Target* target, const char* expected) const {
    const std::optional<TomlType> parsed = value.value_exact<TomlType>();
    if (parsed) *target = *parsed;
    return parsed ? Status::Ok() : MakeTypeError(expected);
  }

  static Status MakeTypeError(const char* expected) {
    return MakeStatus(StatusCode::kInvalidArgument, "expected {}", expected);
  }

  const toml::node& value;
};

// Checks `value` even if the command line overrides it.
Status AssignOption(const ConfigurableOptions& definitions, const std::string& name,
                    const toml::node& value, const Command& command) {
  if (value.value_exact<std::string>() == "" || (value.is_array() && value.as_array()->empty())) {
    return {StatusCode::kInvalidArgument, "the value is empty; omit the key to use its default"};
  }
  RP_RETURN_IF_ERROR(RefuseUrlAsPath(name, value.value_or(std::string())));
  const auto assign_target = [&](auto* target) {
    std::remove_pointer_t<decltype(target)> parsed{};
    RP_RETURN_IF_ERROR(TomlAssigner{value}(&parsed));
    if (!command.HasOption(name)) *target = std::move(parsed);
    return Status::Ok();
  };
  for (const auto& flag : definitions.flags) {
    if (flag.name == name) return assign_target(flag.target);
  }
  for (const auto& option : definitions.options) {
    if (option.name == name) return std::visit(assign_target, option.target);
  }
  return MakeStatus(StatusCode::kInvalidArgument,
                    "unknown key; `rpstore {} --help` lists the options", definitions.command_name);
}

}  // namespace

void ConfigurableOptions::AddTo(Command& command, std::string* config_path) const {
  for (const auto& [name, target, help] : options) command.AddOption(name, target, help);
  for (const auto& [name, target, help] : flags) command.AddFlag(name, target, help);
  command.AddOption("--config", config_path, "TOML file of these options; flags take precedence");
}

Status ConfigurableOptions::ReadFile(const std::string& path, const Command& command) const {
  toml::table table;
  try {
    table = toml::parse_file(path);
  } catch (const toml::parse_error& error) {
    return MakeStatus(StatusCode::kInvalidArgument, "{}:{}: {}", path, error.source().begin.line,
                      error.description());
  }
  for (const auto& [key, value] : table) {
    RP_RETURN_IF_ERROR(
        AssignOption(*this, fmt::format("--{}", key.str()), value, command)
            .AddContext(fmt::format("{}:{}: {}", path, key.source().begin.line, key.str())));
  }
  return Status::Ok();
}

Status ValidateListenAddress(const char* option, const std::string& address, bool may_be_public) {
  const Result<NetworkAddress> parsed = ParseAddress(address);
  if (!parsed) return parsed.error().AddContext(option);
  if (parsed->IsLoopback() || may_be_public) return Status::Ok();
  return MakeStatus(StatusCode::kInvalidArgument,
                    "{} {} is reachable from other machines: give --tls-dir, or --insecure to let "
                    "anyone who can connect read and change all data",
                    option, address);
}

void ConfigureServiceProcess() {
  std::signal(SIGPIPE, SIG_IGN);  // A closed log pipe must not stop the process.
  // Hooks for log rotation and certificate renewal send it. Neither needs a signal.
  std::signal(SIGHUP, SIG_IGN);
  spdlog::logger& logger = GetLogger();
  spdlog::sink_ptr& sink = logger.sinks().front();
  sink = std::make_shared<QueuedLogSink>(sink, kMaxQueuedLogBytes);
  logger.flush_on(spdlog::level::critical);  // The process exits after such a message.
}

Status EndFailedService(Status error) {
  constexpr unsigned kPrintTimeoutSeconds = 2;
  GetLogger().flush();
  static volatile std::sig_atomic_t exit_status = 0;
  exit_status = GetExitStatus(error.code());
  std::signal(SIGALRM, [](int /*signal*/) { _exit(exit_status); });
  alarm(kPrintTimeoutSeconds);
  return error;
}

}  // namespace rpstore
