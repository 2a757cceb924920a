#include "runtime/address_space_holder.h"

#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <ctime>
#include <memory>
#include <system_error>
#include <tuple>

#include "base/error.h"

namespace rpstore {
namespace {

struct HolderState {
  std::array<int, 2> pipe_descriptors{};
  alignas(16) std::array<char, std::size_t{64} << 10> stack{};
};

// Shares the thread-local storage of its creator, `errno` included, so it may only make plain
// system calls that cannot fail.
[[gnu::no_sanitize_address]] int RunHolder(void* argument) {
  // Freeing the memory any earlier would compete with the closing of the sockets.
  constexpr timespec kExitDelay{.tv_nsec = 200'000'000};
  const auto& state = *static_cast<const HolderState*>(argument);
  syscall(SYS_prctl, PR_SET_NAME, "rpstore-memory");
  const int read_descriptor = state.pipe_descriptors[0];
  if (read_descriptor > 0) syscall(SYS_close_range, 0, read_descriptor - 1, 0);
  syscall(SYS_close_range, read_descriptor + 1, ~0U, 0);
  char byte = 0;
  syscall(SYS_read, read_descriptor, &byte, 1);  // Returns when the parent's descriptors close.
  syscall(SYS_nanosleep, &kExitDelay, nullptr);
  return 0;
}

Status MakeHolderError(int error_number) {
  return MakeStatus(StatusCode::kIoError, "cannot start the address space holder: {}",
                    std::generic_category().message(error_number));
}

}  // namespace

Status StartAddressSpaceHolder() {
#ifdef __SANITIZE_THREAD__
  return MakeHolderError(ENOTSUP);  // ThreadSanitizer takes every clone for a fork.
#endif
  // Closes nothing, but fails where the child's calls would: before Linux 5.9, or under seccomp.
  // It also binds the symbol `syscall`, so that the child never runs the dynamic linker.
  if (syscall(SYS_close_range, ~0U, ~0U, 0) != 0) return MakeHolderError(errno);
  auto state = std::make_unique<HolderState>();
  if (pipe2(state->pipe_descriptors.data(), O_CLOEXEC) != 0) return MakeHolderError(errno);
  // The child inherits the mask, and thus never runs a signal handler.
  sigset_t all_signals;
  sigset_t previous_mask;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
  const int child = clone(RunHolder, std::to_address(state->stack.end()), CLONE_VM, state.get());
  const int error_number = errno;
  pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
  close(state->pipe_descriptors[0]);
  if (child < 0) {
    close(state->pipe_descriptors[1]);
    return MakeHolderError(error_number);
  }
  std::ignore = state.release();  // The child uses it beyond the end of this process.
  return Status::Ok();
}

}  // namespace rpstore
