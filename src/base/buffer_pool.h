#pragma once

#include <cstddef>
#include <memory>

namespace rpstore {

// Returns uninitialized memory for a received frame or a decoded block. Buffers of their usual
// sizes are recycled, up to a fixed total per process: glibc would return a released scan's memory
// to the kernel, and the next scan's page faults cost more than its decoding. Thread-safe.
std::shared_ptr<char[]> AllocatePooledBuffer(std::size_t size_bytes);

// Frees the buffers that wait for reuse, and returns their total size. Thread-safe.
std::size_t ReleaseIdleBuffers();

}  // namespace rpstore
