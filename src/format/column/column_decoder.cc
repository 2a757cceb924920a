#include <algorithm>
#include <array>
#include <memory>
#include <memory_resource>
#include <numeric>

#include "format/column/column_layout.h"
#include "format/column/field_reader.h"
#include "format/column/payload_sections.h"

namespace rpstore::format {
namespace {

// What one thread reuses for every block, so that it stays in the cache.
struct Scratch {
  // The arrays of a block of the usual size fit. Larger ones come from the heap.
  std::array<std::byte, std::size_t{128} << 10> memory;
  RowProgram program;
};

// All keys have the same first `shared_bytes`, and at least `min_bytes`. Up to 16 of the bytes in
// between almost always decide.
bool AreKeysAscending(std::span<const Entry> entries, std::size_t shared_bytes,
                      std::size_t min_bytes) {
  const std::size_t compared_bytes = std::min(min_bytes - shared_bytes, sizeof(__uint128_t));
  const __uint128_t mask = compared_bytes == 0 ? 0 : ~__uint128_t{0} << (128 - 8 * compared_bytes);
  const auto load_bytes = [shared_bytes, mask](const Entry& entry) {
    const char* const bytes = entry.key.data() + shared_bytes;
    return mask & (__uint128_t{__builtin_bswap64(LoadInteger<std::uint64_t>(bytes))} << 64 |
                   __builtin_bswap64(LoadInteger<std::uint64_t>(bytes + 8)));
  };
  __uint128_t previous = load_bytes(entries.front());
  for (std::size_t row = 1; row < entries.size(); ++row) {
    const __uint128_t current = load_bytes(entries[row]);
    if (previous >= current && entries[row - 1].key >= entries[row].key) [[unlikely]]
      return false;
    previous = current;
  }
  return true;
}

// Decodes the keys of one block, and then the values of some of its rows.
class RowAssembler {
 public:
  RowAssembler(FieldReader& reader, const DecodeKernels& kernels, RowProgram& program,
               std::pmr::memory_resource& memory, DecodedEntries& output)
      : reader_(reader), kernels_(kernels), program_(program), memory_(&memory), output_(output) {}

  // Makes one buffer serve all keys and values of the block, unless their gaps are unusually wide.
  void ReserveWholeBlock(const BlockHeader& header) {
    AllocateOutput(header.raw_bytes + 2 * kChunkBytes * header.entry_count);
    reader_.SetPrefetchedOutput(available_);
  }

  bool DecodeKeys(std::span<Entry> entries) {
    const std::size_t count = entries.size();
    rows_ = {memory_.allocate_object<Entry*>(count), count};
    std::iota(rows_.begin(), rows_.end(), entries.data());
    if (!DecodeRows({count, 0, count}, rows_, &Entry::key) ||
        !AreKeysAscending(entries, reader_.shared_prefix_bytes(), program_.min_row_bytes())) {
      return false;
    }
    const auto shapes = reader_.ReadShapes(count);
    if (!shapes) return false;
    shapes_ = *shapes;
    for (std::size_t row = 0; shapes_.min == kTombstoneShape && row < count; ++row)
      entries[row].tombstone = shapes_.values[row] == kTombstoneShape;
    return true;
  }

  // `entries` are the rows of the block from `first_row` on.
  bool DecodeValues(std::span<Entry> entries, std::size_t first_row) {
    if (shapes_.min == shapes_.max) {
      return shapes_.min == kTombstoneShape ||
             DecodeRows({rows_.size(), first_row, entries.size()},
                        rows_.subspan(first_row, entries.size()), &Entry::value);
    }
    std::array<RowSelection, kMaxShapes> selections{};
    for (std::size_t row = 0; row < rows_.size(); ++row) {
      RowSelection& selection = selections[shapes_.values[row]];
      ++selection.row_count;
      selection.first += row < first_row ? 1 : 0;
    }
    for (std::size_t shape = kTombstoneShape + 1; shape < kMaxShapes; ++shape) {
      RowSelection selection = selections[shape];
      if (selection.row_count == 0) continue;
      for (std::size_t row = 0; row < entries.size(); ++row) {
        rows_[selection.count] = &entries[row];
        selection.count += shapes_.values[first_row + row] == shape ? 1 : 0;
      }
      if (!DecodeRows(selection, rows_.first(selection.count), &Entry::value)) return false;
    }
    return true;
  }

 private:
  void AllocateOutput(std::size_t size_bytes) {
    available_ = {output_.AllocateBuffer(size_bytes + kKernelPaddingBytes), size_bytes};
  }

  // Reads the next list of fields, and sets the `part` (key or value) of `rows`.
  bool DecodeRows(RowSelection selection, std::span<Entry* const> rows,
                  std::string_view Entry::*part) {
    const auto row_bytes =
        reader_.ReadFields(selection, part == &Entry::key ? rows.first(0) : rows, program_);
    if (!row_bytes || rows.empty()) return row_bytes.has_value();
    // Several rows are written at once, so the surplus of one must not reach the next.
    const std::size_t gap_bytes = program_.GetSurplusBytes();
    const std::size_t size_bytes = *row_bytes + gap_bytes * rows.size();
    if (size_bytes > available_.size() || available_.empty()) AllocateOutput(size_bytes);
    char* position = available_.data();
    available_ = available_.subspan(size_bytes);
    const std::span outputs(memory_.allocate_object<char*>(rows.size()), rows.size());
    const std::size_t fixed_bytes = program_.fixed_bytes();
    const std::span<const std::uint64_t> row_lengths = program_.row_lengths();
    for (std::size_t row = 0; row < rows.size(); ++row) {
      const std::size_t length = fixed_bytes + row_lengths[row];
      outputs[row] = position;
      rows[row]->*part = {position, length};
      position += length + gap_bytes;
    }
    program_.WriteRows(outputs, kernels_);
    return true;
  }

  FieldReader& reader_;
  const DecodeKernels& kernels_;
  RowProgram& program_;
  std::pmr::polymorphic_allocator<> memory_;
  DecodedEntries& output_;
  std::span<char> available_;
  IntegerColumn shapes_;
  std::span<Entry*> rows_;  // At first all rows of the block, and then those of one shape.
};

bool AssembleEntries(RowAssembler& assembler, const FieldReader& reader, const BlockHeader& header,
                     const DecodeOptions& options, DecodedEntries& output) {
  const bool is_whole = options.range == nullptr && !options.skips_values;
  if (is_whole) assembler.ReserveWholeBlock(header);
  output.entries.resize(output.entries.size() + header.entry_count);
  const std::span<Entry> entries = std::span(output.entries).last(header.entry_count);
  if (!assembler.DecodeKeys(entries)) return false;
  if (is_whole) return assembler.DecodeValues(entries, 0) && reader.IsComplete();
  if (options.skips_values) return true;
  const std::span<const Entry> selected = ClipEntries(entries, *options.range);
  const std::size_t first_row = selected.data() - entries.data();
  return selected.empty() ||
         assembler.DecodeValues(entries.subspan(first_row, selected.size()), first_row);
}

}  // namespace

bool DecodeColumnPayload(const BlockHeader& header, const DecodeOptions& options,
                         const DecodeKernels& kernels, DecodedEntries& output) {
  thread_local const auto scratch = std::make_unique_for_overwrite<Scratch>();
  ScratchArena memory(scratch->memory.data(), scratch->memory.size());
  const std::optional<PayloadSections> sections = ReadPayloadSections(header, memory);
  if (!sections) return false;
  FieldReader reader(sections->columns, sections->strings, header, kernels, memory);
  RowAssembler assembler(reader, kernels, scratch->program, memory, output);
  return AssembleEntries(assembler, reader, header, options, output);
}

}  // namespace rpstore::format
