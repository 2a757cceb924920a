#pragma once

#include <absl/base/config.h>
#include <sanitizer/asan_interface.h>

#include <memory_resource>
#include <optional>
#include <string_view>

#include "format/block_header.h"

namespace rpstore::format {

#ifdef ABSL_HAVE_ADDRESS_SANITIZER
// Poisons all bytes but the requested ones, so that an overrun of one array is reported.
class ScratchArena : public std::pmr::monotonic_buffer_resource {
 public:
  ScratchArena(void* buffer, std::size_t size_bytes)
      : monotonic_buffer_resource(buffer, size_bytes) {
    ASAN_POISON_MEMORY_REGION(buffer, size_bytes);
  }

 private:
  void* do_allocate(std::size_t size_bytes, std::size_t alignment) override {
    constexpr std::size_t kRedZoneBytes = 128;
    void* const array =
        monotonic_buffer_resource::do_allocate(size_bytes + kRedZoneBytes, alignment);
    ASAN_POISON_MEMORY_REGION(array, size_bytes + kRedZoneBytes);
    ASAN_UNPOISON_MEMORY_REGION(array, size_bytes);
    return array;
  }
};
#else
using ScratchArena = std::pmr::monotonic_buffer_resource;
#endif

// The two parts of a column payload. kKernelPaddingBytes follow each.
struct PayloadSections {
  std::string_view columns;
  std::string_view strings;
};

// Decompresses the strings into `memory`. Returns nothing for malformed input.
std::optional<PayloadSections> ReadPayloadSections(const BlockHeader& header,
                                                   std::pmr::memory_resource& memory);

}  // namespace rpstore::format
