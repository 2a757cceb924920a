#include "cli/command.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstdlib>
#include <span>
#include <system_error>

#include "base/error.h"
#include "base/units.h"
#include "cli/console.h"
#include "cli/local_path.h"
#include "cli/standard_output.h"

namespace rpstore {
namespace {

constexpr int kUsageExitStatus = 2;
constexpr char kEmptyValueValidator[] = "empty value";

std::vector<void (*)(Command&)>& GetRegistrations() {
  static std::vector<void (*)(Command&)> registrations;
  return registrations;
}

// CLI11 reads "010" as octal, and saturates a number that overflows.
Result<std::uint64_t> ParseUnsigned(const std::string& text) {
  if (std::uint64_t value = 0; absl::SimpleAtoi(text, &value)) return value;
  return MakeError(StatusCode::kInvalidArgument, "{} is {}", text,
                   text.starts_with('-') ? "negative" : "not a decimal integer below 2^64");
}

struct OptionAdder {
  template <typename T>
  void operator()(T* target) const {
    app.add_option(name, *target, help)->capture_default_str();
  }

  void operator()(std::optional<std::string>* target) const {
    app.add_option_function<std::string>(
        name, [target](const std::string& value) { *target = value; }, help);
  }

  void operator()(std::uint64_t* target) const {
    AddParsedOption(target, ParseUnsigned)->type_name("UINT")->default_str(std::to_string(*target));
  }

  void operator()(std::optional<std::uint64_t>* target) const {
    AddParsedOption(target, ParseUnsigned)->type_name("UINT");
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

  template <typename Target, typename T>
  CLI::Option* AddParsedOption(Target* target, Result<T> (*parse)(const std::string&)) const {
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

// CLI11 gives an option that has no value the next argument, even if that is another option.
void CheckOptionValue(const CLI::Option& option, const std::string& value, bool is_attached) {
  if (!is_attached && (value.starts_with("--") || value == "-h")) {
    throw CLI::ValidationError(
        fmt::format("{0} has no value before {1}; if that is its value, write {0}={1}",
                    option.get_name(), value));
  }
  const char delimiter = option.get_delimiter();
  if (delimiter != '\0' && value.find_first_not_of(delimiter) == std::string::npos) {
    throw CLI::ValidationError(option.get_name(), "the list is empty");
  }
}

// Returns `arguments` with each "--name=value" of an option as two arguments, because CLI11 reads
// "--name=" as "--name". Throws CLI::ValidationError for an argument that CLI11 would misread.
std::vector<std::string> SeparateOptionValues(const CLI::App& root, std::span<char*> arguments) {
  const CLI::App* command = &root;
  std::vector<std::string> result;
  auto next = arguments.begin();
  while (next != arguments.end() && std::string_view(*next) != "--") {
    const std::string argument = result.emplace_back(*next++);
    for (const CLI::App* subcommand : command->get_subcommands({})) {
      if (subcommand->get_name() == argument) command = subcommand;
    }
    if (argument.starts_with("-h") && argument != "-h") {
      throw CLI::ValidationError(argument,
                                 "no such option; if it is an argument, put -- before it");
    }
    const std::string name = argument.substr(0, argument.find('='));
    const CLI::Option* option =
        name.starts_with("--") ? command->get_option_no_throw(name) : nullptr;
    if (option == nullptr) continue;
    const bool is_attached = name != argument;
    if (option->get_items_expected_max() == 0) {
      if (argument == name + "=") throw CLI::ValidationError(name, "the value is empty");
    } else if (is_attached || next != arguments.end()) {
      result.back() = name;
      result.push_back(is_attached ? argument.substr(name.size() + 1) : *next++);
      CheckOptionValue(*option, result.back(), is_attached);
    }
  }
  result.insert(result.end(), next, arguments.end());
  return result;
}

// CLI11 ignores a variable without a value, so a failed look-up would select the default.
void RefuseEmptyVariables(const CLI::App& command) {
  for (const CLI::Option* option : command.get_options()) {
    const std::string& variable = option->get_envname();
    if (!variable.empty() && option->count() == 0 && std::getenv(variable.c_str()) != nullptr) {
      throw CLI::ValidationError(
          variable, fmt::format("the environment variable is empty; set it, unset it or give {}",
                                option->get_name()));
    }
  }
  for (const CLI::App* subcommand : command.get_subcommands()) RefuseEmptyVariables(*subcommand);
}

bool HasPositionalArgument(const CLI::App& command) {
  return std::ranges::any_of(command.parse_order(), &CLI::Option::get_positional) ||
         std::ranges::any_of(command.get_subcommands(), [](const CLI::App* subcommand) {
           return HasPositionalArgument(*subcommand);
         });
}

// Output that is lost fails a command that has otherwise succeeded.
Status RunAndFlush(const std::function<Status()>& action) {
  try {
    RP_RETURN_IF_ERROR(action());
  } catch (const std::system_error& error) {  // fmt::print throws it.
    return {StatusCode::kIoError, error.what()};
  }
  return StandardOutput::GetInstance().CheckClose().AddContext("the command has finished");
}

}  // namespace

Command Command::AddSubcommand(const std::string& name, const std::string& help) {
  Command subcommand(*app_->add_subcommand(name, help), *selected_action_);
  subcommand.defines_options_ =
      defines_options_ && (selected_name_.empty() || name == selected_name_);
  return subcommand;
}

void Command::AddOption(const std::string& name, Target target, const std::string& help) {
  if (!defines_options_) return;
  std::visit(OptionAdder{*app_, name, help}, target);
  app_->get_option(name)->check(
      [](const std::string& text) { return std::string(text.empty() ? "the value is empty" : ""); },
      "", kEmptyValueValidator);
  app_->get_option(name)->check([name](const std::string& text) {
    return std::string(RefuseUrlAsPath(name, text).message());
  });
}

void Command::AllowEmptyValue(const std::string& name) {
  if (!defines_options_) return;
  app_->get_option(name)->get_validator(kEmptyValueValidator)->active(false);
}

void Command::AddRequiredOption(const std::string& name, Target target, const std::string& help) {
  if (!defines_options_) return;
  AddOption(name, target, help);
  app_->get_option(name)->required();
}

void Command::AddRepeatedOption(const std::string& name, std::vector<std::string>* target,
                                const std::string& help) {
  if (!defines_options_) return;
  AddOption(name, target, help);
  app_->get_option(name)->delimiter('\0');
}

void Command::AddChoice(const std::string& name, std::string* target,
                        const std::vector<std::string>& choices, const std::string& help) {
  if (!defines_options_) return;
  AddOption(name, target, help);
  app_->get_option(name)->transform(CLI::IsMember(choices, CLI::ignore_case));
}

void Command::AddFlag(const std::string& name, bool* target, const std::string& help) {
  if (!defines_options_) return;
  app_->add_flag(name, *target, help);
}

void Command::SetEnvironmentVariable(const std::string& name, const std::string& variable) {
  if (!defines_options_) return;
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

int RunCommandLine(int argument_count, char** arguments) {
  CLI::App app("A distributed record store that keeps records sorted by key.", "rpstore");
  app.set_version_flag("--version", "rpstore " RPSTORE_VERSION);
  app.require_subcommand(0, 1);
  std::function<Status()> action;
  const std::string first_argument = argument_count > 1 ? arguments[1] : "";
  Command root(app, action, first_argument.starts_with('-') ? "" : first_argument);
  for (auto* add_commands : GetRegistrations()) add_commands(root);
  try {
    std::vector<std::string> separated =
        SeparateOptionValues(app, std::span(arguments, argument_count).subspan(1));
    std::ranges::reverse(separated);  // CLI11 parses from the back.
    app.parse(separated);
    RefuseEmptyVariables(app);
  } catch (const CLI::ParseError& error) {
    // In `put KEY "$VALUE"` the value may be "--help", and then nothing is stored.
    if (app.exit(error) != 0 || HasPositionalArgument(app)) return kUsageExitStatus;
    action = Status::Ok;
  }
  if (!action) {
    PrintDiagnostic(std::string(absl::StripSuffix(app.help(), "\n")));
    return kUsageExitStatus;
  }
  const Status status = RunAndFlush(action);
  if (!status.ok()) PrintDiagnostic("rpstore: " + status.ToString());
  return GetExitStatus(status.code());
}

}  // namespace rpstore
