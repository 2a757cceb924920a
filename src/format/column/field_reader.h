#pragma once

#include <cstdint>
#include <memory_resource>
#include <optional>
#include <span>
#include <string_view>

#include "format/byte_coding.h"
#include "format/column/decode_kernels.h"
#include "format/column/integer_column.h"
#include "format/column/row_program.h"

namespace rpstore::format {

// Validates and unpacks untrusted fields, and compiles them into a RowProgram.
class FieldReader {
 public:
  // kKernelPaddingBytes must follow `columns` and `strings`. The arrays of a program are allocated
  // from `memory`. All arguments must outlive the reader.
  FieldReader(std::string_view columns, std::string_view strings, const BlockHeader& header,
              const DecodeKernels& kernels, std::pmr::memory_resource& memory)
      : columns_(columns),
        strings_(strings),
        remaining_bytes_(header.raw_bytes),
        kernels_(kernels),
        memory_(memory) {}

  // Lets the following reads bring `output` into the cache while they compute.
  void SetPrefetchedOutput(std::span<const char> output) { unfetched_output_ = output; }
  // Reads the next list of fields into `program`, and returns the total size of the selected rows,
  // or nothing for malformed input. The list has at least one row. For values, `keyed_entries` are
  // the selected rows, whose keys ascend within one buffer. For keys it is empty.
  std::optional<std::size_t> ReadFields(RowSelection rows, std::span<Entry* const> keyed_entries,
                                        RowProgram& program);
  // Reads the shape index of each row.
  std::optional<IntegerColumn> ReadShapes(std::size_t row_count);
  // The number of bytes at the start of all rows of the last list that are known to be equal.
  std::size_t shared_prefix_bytes() const { return shared_prefix_bytes_; }
  // Returns whether the fields have consumed all input and produce exactly the header's raw bytes.
  bool IsComplete() const;

 private:
  struct TextColumn {
    const char* text;
    const std::uint64_t* offsets;
    CellLengths lengths;
  };

  std::uint64_t* AllocateIntegers(std::size_t count);
  // Returns `count` integers, each `step` above the previous one.
  std::uint64_t* MakeSequence(std::size_t count, std::uint64_t first, std::uint64_t step);
  // Returns the selected integers of a column, all below `limit`.
  std::optional<IntegerColumn> ReadBoundedIntegers(RowSelection rows, std::uint64_t limit);
  std::optional<TextColumn> ReadTextColumn(std::size_t row_count);

  // Row N gets the `length` bytes at text + N * stride.
  void AddFixedCells(const char* text, std::size_t length, std::size_t stride, RowProgram& program);
  // Adds the last 1 to 8 digits of each of `values`, which are overwritten.
  void AddDigits(std::span<std::uint64_t> values, CellLengths lengths, RowProgram& program);

  // These return false for malformed input.
  bool ReadCells(FieldKind kind, RowSelection rows, std::span<Entry* const> keyed_entries,
                 RowProgram& program);
  bool ReadDictionary(RowSelection rows, RowProgram& program);
  bool ReadNumbers(RowSelection rows, RowProgram& program);
  bool ReadSymbols(RowSelection rows, RowProgram& program);
  bool ReadKeyCopy(RowSelection rows, std::span<Entry* const> entries, RowProgram& program);
  bool ReadText(RowSelection rows, RowProgram& program);

  ByteReader columns_;
  ByteReader strings_;
  std::uint64_t remaining_bytes_;
  std::size_t shared_prefix_bytes_ = 0;
  std::span<const char> unfetched_output_;
  const DecodeKernels& kernels_;
  std::pmr::memory_resource& memory_;
};

}  // namespace rpstore::format
