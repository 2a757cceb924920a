#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "rpstore/status.h"

namespace CLI {
class App;
}  // namespace CLI

namespace rpstore {

// An option written with a unit, such as "32MiB".
struct ByteSize {
  std::uint64_t bytes = 0;
};

// A subcommand under construction. It confines CLI11, which is slow to compile, to one file.
class Command {
 public:
  // The target's current value is the default. It must outlive parsing: let the action own it.
  // A named option with a vector target is comma-separated.
  using Target = std::variant<std::string*, std::optional<std::string>*, std::vector<std::string>*,
                              std::uint64_t*, std::optional<std::uint64_t>*, double*,
                              std::chrono::nanoseconds*, ByteSize*>;

  // With a `selected_name`, the other subcommands get no options. Defining all takes a sixth of the
  // time of a short command.
  Command(CLI::App& app, std::function<Status()>& selected_action, std::string selected_name = "")
      : app_(&app), selected_action_(&selected_action), selected_name_(std::move(selected_name)) {}

  Command AddSubcommand(const std::string& name, const std::string& help);
  // A `name` without leading dashes is positional. An empty value is a usage error.
  void AddOption(const std::string& name, Target target, const std::string& help);
  void AddRequiredOption(const std::string& name, Target target, const std::string& help);
  // Each occurrence adds one element, which may contain commas.
  void AddRepeatedOption(const std::string& name, std::vector<std::string>* target,
                         const std::string& help);
  void AddChoice(const std::string& name, std::string* target,
                 const std::vector<std::string>& choices, const std::string& help);
  void AddFlag(const std::string& name, bool* target, const std::string& help);
  // Lets the string option `name` be empty. Only for data, such as a key: an empty value must never
  // stand for a default.
  void AllowEmptyValue(const std::string& name);
  // Reads the option `name`, when it is not given, from the environment variable `variable`. An
  // empty one is then a usage error.
  void SetEnvironmentVariable(const std::string& name, const std::string& variable);
  // `action` runs if this command is selected. An error is printed and sets the exit status.
  void SetAction(std::function<Status()> action);
  // Returns whether the option `name` was given. Valid inside the action.
  bool HasOption(const std::string& name) const;

 private:
  CLI::App* app_;
  std::function<Status()>* selected_action_;
  std::string selected_name_;
  bool defines_options_ = true;
};

// Each command file defines one of these at namespace scope to add its subcommands to the root.
struct CommandRegistration {
  explicit CommandRegistration(void (*add_commands)(Command& root));
};

int GetExitStatus(StatusCode code);

// Parses the arguments, runs the selected action and returns the exit status.
int RunCommandLine(int argument_count, char** arguments);

}  // namespace rpstore
