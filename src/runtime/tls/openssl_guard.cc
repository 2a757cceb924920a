#include "runtime/tls/openssl_guard.h"

#include <openssl/crypto.h>
#include <pthread.h>

#include <atomic>
#include <cstdlib>

#include "base/error.h"

namespace rpstore {
namespace {

// Unlike std::shared_mutex, it can be initialized again in a child.
pthread_rwlock_t fork_lock = PTHREAD_RWLOCK_INITIALIZER;
thread_local int guard_depth = 0;  // Only the outermost guard of a thread locks.
std::atomic<bool> is_stopped = false;

// Runs when the library is loaded, so usually before the application's first call of OpenSSL.
[[maybe_unused]] const bool kIsInitialized = [] {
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
    if (!is_stopped) OPENSSL_thread_stop();
    pthread_rwlock_unlock(&fork_lock);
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

void StopOpenSslAtExit() {
  RP_CHECK(std::atexit([] {
             is_stopped = true;
             pthread_rwlock_wrlock(&fork_lock);
             pthread_rwlock_unlock(&fork_lock);
           }) == 0);
}

bool IsOpenSslStopped() { return is_stopped; }

}  // namespace rpstore
