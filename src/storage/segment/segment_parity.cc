#include "storage/segment/segment_parity.h"

#include <algorithm>
#include <cstring>
#include <span>
#include <utility>

#include "base/error.h"
#include "storage/segment/segment_checksum.h"

// The body is divided into pages, of which the last may be short. The parity has L bytes: one page
// for each kPagesPerStripe pages or part of that, and at most the size of the body. The section is:
//
//   digest          8 bytes: the checksum of the page checksums.
//   parity          L bytes. The byte at the file offset x is the XOR of the body's bytes whose
//                   offset is congruent to x modulo L.
//   page checksums  4 bytes per page: the low half of its checksum, seeded with its offset.
//
// It corrects contiguous damage of up to L bytes, and scattered pages if no two are a multiple of L
// apart.
namespace rpstore::storage {
namespace {

// These are part of the format.
constexpr std::uint64_t kSmallPageBytes = 512;
constexpr std::uint64_t kLargePageBytes = 4096;
constexpr std::uint64_t kPagesPerStripe = 64;
constexpr std::uint64_t kMaxSmallBodyBytes = kPagesPerStripe * kLargePageBytes;
constexpr std::size_t kDigestBytes = sizeof(std::uint64_t);
using PageChecksum = std::uint32_t;

static_assert(ParityBuilder::kPartAlignment % kLargePageBytes == 0);

std::uint64_t DivideRoundingUp(std::uint64_t dividend, std::uint64_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

template <typename Integer>
void AppendInteger(std::string& output, Integer value) {
  output.append(reinterpret_cast<const char*>(&value), sizeof(value));
}

// The seed exposes a page that was written at another offset.
PageChecksum ComputePageChecksum(std::string_view page, std::uint64_t offset) {
  return static_cast<PageChecksum>(XXH3_64bits_withSeed(page.data(), page.size(), offset));
}

void XorBytes(std::string_view source, char* destination) {
  using Vector = std::uint8_t __attribute__((vector_size(16)));
  std::size_t index = 0;
  for (; index + sizeof(Vector) <= source.size(); index += sizeof(Vector)) {
    Vector left;
    Vector right;
    std::memcpy(&left, destination + index, sizeof(Vector));
    std::memcpy(&right, source.data() + index, sizeof(Vector));
    left ^= right;
    std::memcpy(destination + index, &left, sizeof(Vector));
  }
  for (; index < source.size(); ++index) {
    destination[index] = static_cast<char>(destination[index] ^ source[index]);
  }
}

// Adds `bytes`, which lie at `offset` of the file, to the XOR of each offset modulo stripes.size().
void AddToStripes(std::string_view bytes, std::uint64_t offset, std::string& stripes) {
  for (std::size_t index = offset % stripes.size(); !bytes.empty(); index = 0) {
    const std::string_view part = bytes.substr(0, stripes.size() - index);
    XorBytes(part, stripes.data() + index);
    bytes.remove_prefix(part.size());
  }
}

// Corrects each page of the body that fails its stored checksum, if it then passes.
class PageCorrector {
 public:
  PageCorrector(const ParityLayout& layout, std::string& file)
      : layout_(layout), file_(file), errors_(layout.parity_bytes, '\0') {
    const std::string_view bytes = file;
    AddToStripes(bytes.substr(0, layout.body_bytes), 0, errors_);
    AddToStripes(bytes.substr(layout.GetParityOffset(), layout.parity_bytes),
                 layout.GetParityOffset(), errors_);
  }

  void CorrectPages() {
    bool is_first_damage = true;
    for (std::uint64_t offset = 0; offset < layout_.body_bytes; offset += layout_.page_bytes) {
      if (IsPageIntact(offset)) continue;
      CorrectPage(offset, /*tries_suffixes=*/std::exchange(is_first_damage, false));
    }
  }

 private:
  std::string_view GetPage(std::uint64_t offset) const {
    return std::string_view(file_).substr(0, layout_.body_bytes).substr(offset, layout_.page_bytes);
  }

  bool IsPageIntact(std::uint64_t offset) const {
    PageChecksum stored = 0;
    const std::uint64_t page_index = offset / layout_.page_bytes;
    std::memcpy(&stored, &file_[layout_.GetPageChecksumsOffset() + page_index * sizeof(stored)],
                sizeof(stored));
    return ComputePageChecksum(GetPage(offset), offset) == stored;
  }

  // Contiguous damage of parity_bytes that starts inside a page ends in another page of the same
  // stripe. Only a suffix of that stripe's errors then belongs to the first page.
  void CorrectPage(std::uint64_t offset, bool tries_suffixes) {
    const std::span errors(&errors_[offset % layout_.parity_bytes], GetPage(offset).size());
    XorBytes({errors.data(), errors.size()}, &file_[offset]);
    // The errors from `begin` on are applied. A failure undoes all of them.
    for (std::size_t begin = 0; begin < errors.size(); ++begin) {
      if (errors[begin] == 0) continue;
      if (IsPageIntact(offset)) return std::fill(&errors[begin], errors.data() + errors.size(), 0);
      const std::size_t undone_bytes = tries_suffixes ? 1 : errors.size() - begin;
      XorBytes({&errors[begin], undone_bytes}, &file_[offset + begin]);
      if (!tries_suffixes) return;
    }
  }

  const ParityLayout& layout_;
  std::string& file_;
  std::string errors_;  // The syndrome: for each offset modulo its size, the XOR of the errors.
};

// Replaces all that follows the body, if the stored digest or trailer confirms that body. Each
// proves it alone, and contiguous damage within the limit cannot reach both.
bool RestoreAfterBody(const ParityLayout& layout, std::string& file) {
  const std::string_view bytes = file;
  const std::string_view body = bytes.substr(0, layout.body_bytes);
  ParityBuilder builder(layout);
  builder.AddPart(body);
  const std::string section = builder.BuildSection();
  SegmentChecksum checksum;
  checksum.AddBytes(body);
  checksum.AddBytes(section);
  const std::string trailer = checksum.GetTrailer();
  if (!section.starts_with(bytes.substr(body.size(), kDigestBytes)) && !bytes.ends_with(trailer)) {
    return false;
  }
  file.resize(layout.body_bytes);
  file.append(section).append(trailer);
  return true;
}

}  // namespace

ParityLayout ParityLayout::ForBody(std::uint64_t body_bytes) {
  const std::uint64_t page_bytes =
      body_bytes <= kMaxSmallBodyBytes ? kSmallPageBytes : kLargePageBytes;
  const std::uint64_t page_count = DivideRoundingUp(body_bytes, page_bytes);
  return {body_bytes, page_bytes, page_count,
          std::min(body_bytes, DivideRoundingUp(page_count, kPagesPerStripe) * page_bytes)};
}

// The size of a file increases strictly with that of its body.
std::optional<ParityLayout> ParityLayout::ForFile(std::uint64_t file_bytes) {
  std::uint64_t low = 1;
  for (std::uint64_t high = file_bytes; low < high;) {
    const std::uint64_t middle = low + (high - low) / 2;
    if (ForBody(middle).GetFileBytes() < file_bytes) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  const ParityLayout layout = ForBody(low);
  return layout.GetFileBytes() == file_bytes ? std::optional(layout) : std::nullopt;
}

std::uint64_t ParityLayout::GetParityOffset() const { return body_bytes + kDigestBytes; }

std::uint64_t ParityLayout::GetSectionBytes() const {
  return kDigestBytes + parity_bytes + page_count * sizeof(PageChecksum);
}

std::uint64_t ParityLayout::GetFileBytes() const {
  return body_bytes + GetSectionBytes() + kSegmentTrailerBytes;
}

ParityBuilder::ParityBuilder(const ParityLayout& layout)
    : layout_(layout), stripes_(layout.parity_bytes, '\0') {}

void ParityBuilder::AddPart(std::string_view part) {
  RP_CHECK(offset_ % kPartAlignment == 0);
  while (!part.empty()) {
    const std::string_view page = part.substr(0, layout_.page_bytes);
    AppendInteger(page_checksums_, ComputePageChecksum(page, offset_));
    AddToStripes(page, offset_, stripes_);
    offset_ += page.size();
    part.remove_prefix(page.size());
  }
}

// The rotation stores each parity byte at an offset of its own stripe, so contiguous damage never
// reaches a byte of the body together with its parity.
std::string ParityBuilder::BuildSection() const {
  RP_CHECK(offset_ == layout_.body_bytes);
  const std::size_t rotation = layout_.GetParityOffset() % layout_.parity_bytes;
  std::string section;
  section.reserve(layout_.GetSectionBytes());
  AppendInteger<std::uint64_t>(section,
                               XXH3_64bits(page_checksums_.data(), page_checksums_.size()));
  section.append(stripes_, rotation).append(stripes_, 0, rotation).append(page_checksums_);
  return section;
}

bool CorrectSegmentBytes(std::string& file) {
  const std::optional<ParityLayout> layout = ParityLayout::ForFile(file.size());
  if (!layout) return false;
  PageCorrector(*layout, file).CorrectPages();
  return RestoreAfterBody(*layout, file);
}

}  // namespace rpstore::storage
