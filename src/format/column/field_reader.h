#pragma once

#include <cstdint>
#include <memory_resource>
#include <span>
#include <string_view>
#include <vector>

#include "format/byte_coding.h"
#include "format/column/decoded_field.h"

namespace rpstore::format {

// Unpacks untrusted fields into memory that it owns. It checks everything except that a kKeyCopy
// cell lies inside its key.
class FieldReader {
 public:
  // `columns` and `strings` must be padded, and outlive the reader.
  FieldReader(std::string_view columns, std::string_view strings, const BlockHeader& header);

  // Both return false for malformed input. `row_count` is at least 1.
  bool ReadFields(std::size_t row_count, std::vector<DecodedField>& fields);
  bool ReadShapes(std::span<std::uint8_t> shape_indexes);
  // Returns whether the fields have consumed all input and produce exactly the header's raw bytes.
  bool IsComplete() const;

 private:
  using Integers = std::span<std::uint64_t>;

  Integers AllocateIntegers(std::size_t count);
  // Returns `count` integers, all below `limit`, or else an empty span.
  Integers ReadBoundedIntegers(std::size_t count, std::uint64_t limit);

  bool ReadCells(std::size_t row_count, DecodedField& field);
  bool ReadDictionary(std::size_t row_count, DecodedField& field);
  bool ReadNumbers(std::size_t row_count, DecodedField& field);
  bool ReadSymbols(std::size_t row_count, DecodedField& field);
  bool ReadKeyCopy(std::size_t row_count, DecodedField& field);
  bool ReadText(std::size_t row_count, DecodedField& field);
  void SetFixedLength(std::uint64_t length, DecodedField& field);

  ByteReader columns_;
  ByteReader strings_;
  std::uint64_t remaining_bytes_;
  std::pmr::monotonic_buffer_resource memory_;
};

}  // namespace rpstore::format
