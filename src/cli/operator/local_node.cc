#include "cli/operator/local_node.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>

#include "base/error.h"

namespace rpstore {

Status LocalNode::Start(std::vector<std::string> arguments) {
  if (ReadPidFile()) return Status::Ok();
  const std::string program = std::filesystem::read_symlink("/proc/self/exe");
  arguments.insert(arguments.begin(),
                   {program, "server", "--data-dir", path_, "--pid-file", path_ + ".pid"});
  std::vector<char*> pointers(arguments.size() + 1);
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    pointers[index] = arguments[index].data();
  }

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, (path_ + ".log").c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0644);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  pid_t child = 0;
  const int error =
      posix_spawn(&child, program.c_str(), &actions, &attributes, pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) {
    return MakeStatus(StatusCode::kIoError, "cannot start the node in {}: {}", path_,
                      std::generic_category().message(error));
  }
  child_ = child;
  return Status::Ok();
}

Status LocalNode::CheckListening() {
  if (ReadPidFile()) return Status::Ok();
  if (child_ && waitpid(*child_, nullptr, WNOHANG) == 0) {
    return MakeStatus(StatusCode::kUnavailable, "the node in {} is still starting", path_);
  }
  std::ifstream log(path_ + ".log");
  std::string last_line;
  for (std::string line; std::getline(log, line);) last_line = line;
  return MakeStatus(StatusCode::kIoError, "a node exited; {}.log ends with:\n  {}", path_,
                    last_line);
}

bool LocalNode::SendSignal(int signal_number) const {
  const std::optional<pid_t> process = child_ ? ConfirmProcess(*child_) : ReadPidFile();
  return process && kill(*process, signal_number) == 0;
}

std::optional<pid_t> LocalNode::ConfirmProcess(pid_t process) const {
  std::ifstream command_line(fmt::format("/proc/{}/cmdline", process));
  std::string previous;
  for (std::string argument; std::getline(command_line, argument, '\0'); previous = argument) {
    if (previous == "--data-dir" && argument == path_) return process;
  }
  return std::nullopt;
}

std::optional<pid_t> LocalNode::ReadPidFile() const {
  pid_t process = 0;
  std::ifstream(path_ + ".pid") >> process;
  return ConfirmProcess(process);
}

}  // namespace rpstore
