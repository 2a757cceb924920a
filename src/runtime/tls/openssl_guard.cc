#include "runtime/tls/openssl_guard.h"

#include <openssl/crypto.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>

#include "base/error.h"

namespace rpstore {
namespace {

// Unlike std::shared_mutex, it can be initialized again in a child.
pthread_rwlock_t fork_lock = PTHREAD_RWLOCK_INITIALIZER;
thread_local int guard_depth = 0;  // Only the outermost guard of a thread locks.
std::atomic<bool> is_stopped = false;

void StopOpenSsl() {
  is_stopped = true;
  pthread_rwlock_wrlock(&fork_lock);
  pthread_rwlock_unlock(&fork_lock);
}

// Runs when the library is loaded, so usually before the application's first call of OpenSSL.
[[maybe_unused]] const bool kIsInitialized = [] {
  // Without functions this changes nothing, and it fails once OpenSSL has allocated memory.
  const bool was_openssl_used = CRYPTO_set_mem_functions(nullptr, nullptr, nullptr) == 0;
  if (was_openssl_used) RP_CHECK(std::atexit(StopOpenSsl) == 0);
  // OpenSSL would otherwise shut down at exit, before a global Client has finished its calls.
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  // The child's thread has another id, so it cannot unlock the lock.
  return pthread_atfork([] { pthread_rwlock_wrlock(&fork_lock); },
                        [] { pthread_rwlock_unlock(&fork_lock); },
                        [] { pthread_rwlock_init(&fork_lock, nullptr); }) == 0;
}();

// OpenSSL also takes its mutexes when it frees the state of an exiting thread.
struct ThreadStateReleaser {
  ~ThreadStateReleaser() {
    RP_CHECK(pthread_rwlock_rdlock(&fork_lock) == 0);
    const bool is_released = !is_stopped;
    if (is_released) OPENSSL_thread_stop();
    pthread_rwlock_unlock(&fork_lock);
    // Skips OpenSSL's thread-specific destructor, which would race with its exit handler. Unlike a
    // blocked thread, this one can still be joined.
    if (!is_released) syscall(SYS_exit, 0);
  }
};

}  // namespace

OpenSslGuard::OpenSslGuard() {
  thread_local const ThreadStateReleaser releaser;
  if (guard_depth++ == 0) RP_CHECK(pthread_rwlock_rdlock(&fork_lock) == 0);
}

OpenSslGuard::~OpenSslGuard() {
  if (--guard_depth == 0) pthread_rwlock_unlock(&fork_lock);
}

bool IsOpenSslStopped() { return is_stopped; }

}  // namespace rpstore
