#pragma once

#include "format/block.h"
#include "format/column/column_layout.h"
#include "format/column/decode_kernels.h"

namespace rpstore {

// Returns whether all decoder kernels that this processor supports reject the payload of `header`,
// or all decode it to the same entries.
inline bool DoKernelsAgree(const BlockHeader& header, const DecodeOptions& options) {
  if (header.codec != BlockCodec::kColumns) return true;
  DecodedEntries expected;
  const bool is_valid =
      format::DecodeColumnPayload(header, options, format::kPortableKernels, expected);
  for (const format::DecodeKernels* kernels : format::ListSupportedKernels()) {
    DecodedEntries actual;
    if (format::DecodeColumnPayload(header, options, *kernels, actual) != is_valid) return false;
    if (is_valid && actual.entries != expected.entries) return false;
  }
  return true;
}

}  // namespace rpstore
