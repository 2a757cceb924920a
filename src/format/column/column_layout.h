#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "format/block.h"
#include "format/block_header.h"

// The payload of the codec kColumns. The encoder infers, for each block, a sequence of fields that
// its keys share and one for each shape of value, and stores every field as a typed column. It
// needs no schema and is lossless for any bytes: what has no structure is compressed as text. See
// docs/reference/disk-format.md and journal/block-layout.md.
namespace rpstore::format {

// With fewer rows the fields' descriptions cost more than the columns save.
inline constexpr std::size_t kMinColumnRows = 8;
// These bound the memory and the time that decoding one block can take.
inline constexpr std::size_t kMaxColumnRows = 4096;
inline constexpr std::size_t kMaxFields = 128;
inline constexpr std::size_t kMaxShapes = 10;

// Tombstones have no fields. Values whose shape is rare are stored together.
inline constexpr std::uint8_t kTombstoneShape = 0;
inline constexpr std::uint8_t kRareShape = 1;

inline constexpr std::size_t kMaxNumberDigits = 16;
inline constexpr std::size_t kMaxAlphabetSize = 64;

// Every field is a constant prefix followed by a part that varies by row.
enum class FieldKind : std::uint8_t {
  kEnd,         // No varying part. It is the last field.
  kDictionary,  // An index into a list of strings.
  kNumber,      // An integer, written in decimal and padded with zeros to a minimum width.
  kSymbols,     // A fixed number of bit-packed symbols of a small alphabet, such as hexadecimal.
  kKeyCopy,     // A substring of the row's key.
  kText,        // Any bytes.
};

// Requires at most kMaxColumnRows entries.
std::string EncodeColumnPayload(std::span<const Entry> entries);

struct DecodeKernels;

// Has the contract of DecodeRowPayload, but leaves empty the values that `options` do not need.
bool DecodeColumnPayload(const BlockHeader& header, const DecodeOptions& options,
                         const DecodeKernels& kernels, DecodedEntries& output);

}  // namespace rpstore::format
