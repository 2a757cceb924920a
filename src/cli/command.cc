#include "cli/command.h"

#include <CLI/CLI.hpp>

#include "base/error.h"
#include "base/units.h"

namespace rpstore {
namespace {

constexpr int kUsageExitStatus = 2;

std::vector<void (*)(Command&)>& GetRegistrations() {
  static std::vector<void (*)(Command&)> registrations;
  return registrations;
}

int GetExitStatus(StatusCode code) {
  switch (code) {
    case StatusCode::kOk:
      return 0;
    case StatusCode::kNotFound:
    case StatusCode::kAlreadyExists:
      return 1;
    case StatusCode::kInvalidArgument:
      return kUsageExitStatus;
    case StatusCode::kOutcomeUnknown:
      return 4;
    default:
      return 3;
  }
}

struct OptionAdder {
  template <typename T>
  void operator()(T* target) const {
    app.add_option(name, *target, help)->capture_default_str();
  }

  template <typename T>
  void operator()(std::optional<T>* target) const {
    app.add_option_function<T>(
        name, [target](const T& value) { *target = value; }, help);
  }

  void operator()(std::vector<std::string>* target) const {
    CLI::Option* option = app.add_option(name, *target, help);
    if (name.starts_with('-')) option->delimiter(',')->allow_extra_args(false);
  }

  void operator()(std::chrono::nanoseconds* target) const {
    AddParsedOption(target, ParseDuration)
        ->type_name("DURATION")
        ->default_str(FormatDuration(*target));
  }

  void operator()(ByteSize* target) const {
    AddParsedOption(&target->bytes, ParseSize)
        ->type_name("SIZE")
        ->default_str(FormatSize(target->bytes));
  }

  template <typename T>
  CLI::Option* AddParsedOption(T* target, Result<T> (*parse)(const std::string&)) const {
    auto assign = [target, parse, option_name = name](const std::string& text) {
      const Result<T> value = parse(text);
      if (!value) throw CLI::ValidationError(option_name, value.error().message());
      *target = *value;
    };
    return app.add_option_function<std::string>(name, assign, help);
  }

  CLI::App& app;
  const std::string& name;
  const std::string& help;
};

}  // namespace

Command Command::AddSubcommand(const std::string& name, const std::string& help) {
  return {*app_->add_subcommand(name, help), *selected_action_};
}

void Command::AddOption(const std::string& name, Target target, const std::string& help) {
  std::visit(OptionAdder{*app_, name, help}, target);
  if (std::holds_alternative<std::uint64_t*>(target) ||
      std::holds_alternative<std::optional<std::uint64_t>*>(target)) {
    app_->get_option(name)->check([](const std::string& text) {
      return text.starts_with('-') ? text + " is negative" : std::string();
    });
  }
}

void Command::AddRequiredOption(const std::string& name, Target target, const std::string& help) {
  AddOption(name, target, help);
  app_->get_option(name)->required();
}

void Command::AddChoice(const std::string& name, std::string* target,
                        const std::vector<std::string>& choices, const std::string& help) {
  AddOption(name, target, help);
  app_->get_option(name)->transform(CLI::IsMember(choices, CLI::ignore_case));
}

void Command::AddFlag(const std::string& name, bool* target, const std::string& help) {
  app_->add_flag(name, *target, help);
}

void Command::SetEnvironmentVariable(const std::string& name, const std::string& variable) {
  app_->get_option(name)->envname(variable);
}

void Command::SetAction(std::function<Status()> action) {
  // CLI11 runs the callback of the innermost subcommand first.
  app_->callback([selected = selected_action_, action = std::move(action)] {
    if (!*selected) *selected = action;
  });
}

bool Command::HasOption(const std::string& name) const { return app_->count(name) > 0; }

CommandRegistration::CommandRegistration(void (*add_commands)(Command& root)) {
  GetRegistrations().push_back(add_commands);
}

int RunCommandLine(int argument_count, char** arguments) {
  CLI::App app("A distributed record store that keeps records sorted by key.", "rpstore");
  app.set_version_flag("--version", "rpstore " RPSTORE_VERSION);
  app.require_subcommand(0, 1);
  std::function<Status()> action;
  Command root(app, action);
  for (auto* add_commands : GetRegistrations()) add_commands(root);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kUsageExitStatus;
  }
  if (!action) {
    fmt::print(stderr, "{}", app.help());
    return kUsageExitStatus;
  }
  const Status status = action();
  if (!status.ok()) fmt::print(stderr, "rpstore: {}\n", status.ToString());
  return GetExitStatus(status.code());
}

}  // namespace rpstore
