// A preloaded library that makes single file operations of `rpstore salvage` fail.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static int fail_with(int error) {
  errno = error;
  return -1;
}

// Reading the last 4 KiB of the file FAULT_BAD_SECTOR_PATH fails.
ssize_t pread(int descriptor, void* buffer, size_t length, off_t offset) {
  const char* path = getenv("FAULT_BAD_SECTOR_PATH");
  struct stat expected, actual;
  if (path && stat(path, &expected) == 0 && fstat(descriptor, &actual) == 0 &&
      expected.st_ino == actual.st_ino && offset + (off_t)length > actual.st_size - 4096) {
    return fail_with(EIO);
  }
  return ((__typeof__(pread)*)dlsym(RTLD_NEXT, "pread"))(descriptor, buffer, length, offset);
}

// Opening a path that contains FAULT_OPEN_PATH fails.
int open(const char* path, int flags, int mode) {
  const char* failing_path = getenv("FAULT_OPEN_PATH");
  if (failing_path && strstr(path, failing_path)) return fail_with(EIO);
  return ((__typeof__(open)*)dlsym(RTLD_NEXT, "open"))(path, flags, mode);
}

int symlink(const char* target, const char* path) { return fail_with(EPERM); }
