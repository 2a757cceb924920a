#pragma once

#include <cstddef>
#include <memory>

namespace rpstore::format {

// Returns uninitialized memory for a decoded block. Buffers of the usual block size are recycled,
// up to a fixed number per process: glibc would return a released scan's memory to the kernel, and
// the next scan's page faults cost more than its decoding. Thread-safe.
std::shared_ptr<char[]> AllocateDecodeBuffer(std::size_t size_bytes);

}  // namespace rpstore::format
