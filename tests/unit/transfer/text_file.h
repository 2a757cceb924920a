#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include <string_view>

#include "base/error.h"
#include "transfer/input_stream.h"

namespace rpstore {

// A regular file in memory.
class TextFile {
 public:
  explicit TextFile(std::string_view text) {
    RP_CHECK(pwrite(descriptor_, text.data(), text.size(), 0) == std::ssize(text));
  }
  TextFile(const TextFile&) = delete;
  TextFile& operator=(const TextFile&) = delete;
  ~TextFile() { close(descriptor_); }

  InputStream OpenStream() const { return InputStream(descriptor_); }

 private:
  const int descriptor_ = memfd_create("text", MFD_CLOEXEC);
};

}  // namespace rpstore
