#include "http/compressed_body.h"

#define ZLIB_CONST
#include <zlib.h>
#include <zstd.h>

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <boost/asio/post.hpp>
#include <boost/beast/core/string.hpp>
#include <boost/beast/http/rfc7230.hpp>

#include <algorithm>
#include <atomic>
#include <span>
#include <utility>

#include "base/error.h"

namespace rpstore {
namespace {

// Both levels are the fastest regular ones: the caller waits for them (journal/http-gateway.md).
constexpr int kZstdLevel = 1;
constexpr int kGzipLevel = 1;
constexpr std::size_t kMaxSegmentBytes = std::size_t{128} << 10;
constexpr std::size_t kMaxSegmentsPerChunk = 8;

// Divides the body into segments, and takes those of one chunk at a time.
class SegmentedBody : public CompressedBody {
 public:
  SegmentedBody(std::vector<std::string> parts, boost::asio::thread_pool& threads)
      : threads_(threads), parts_(std::move(parts)) {
    for (const std::string_view part : parts_) {
      size_bytes_ += part.size();
      for (std::size_t offset = 0; offset < part.size(); offset += kMaxSegmentBytes)
        segments_.push_back(part.substr(offset, kMaxSegmentBytes));
    }
    RP_CHECK(!segments_.empty());
  }

  bool IsFinished() const final { return taken_count_ == segments_.size(); }

 protected:
  std::span<const std::string_view> TakeSegments() {
    const std::size_t count = std::min(kMaxSegmentsPerChunk, segments_.size() - taken_count_);
    return std::span(segments_).subspan(std::exchange(taken_count_, taken_count_ + count), count);
  }

  template <typename Task>
  void PostTask(Task task) {
    boost::asio::post(threads_, std::move(task));
  }

  std::size_t size_bytes() const { return size_bytes_; }

 private:
  boost::asio::thread_pool& threads_;
  const std::vector<std::string> parts_;
  std::vector<std::string_view> segments_;
  std::size_t size_bytes_ = 0;
  std::size_t taken_count_ = 0;
};

// One frame, since some decoders stop after the first.
class ZstdBody final : public SegmentedBody {
 public:
  using SegmentedBody::SegmentedBody;

  void CompressNextChunk(std::function<void(std::string)> done) override {
    PostTask([this, done = std::move(done)] { done(CompressSegments(TakeSegments())); });
  }

 private:
  std::string CompressSegments(std::span<const std::string_view> segments) {
    if (!context_) CreateContext();
    std::size_t capacity_bytes = 0;
    for (const std::string_view segment : segments)
      capacity_bytes += ZSTD_compressBound(segment.size());
    std::string chunk(capacity_bytes, '\0');
    ZSTD_outBuffer output{chunk.data(), chunk.size(), 0};
    for (const std::string_view segment : segments) {
      ZSTD_inBuffer input{segment.data(), segment.size(), 0};
      RP_CHECK(!ZSTD_isError(ZSTD_compressStream(context_.get(), &output, &input)));
      RP_CHECK(input.pos == input.size);
    }
    RP_CHECK((IsFinished() ? ZSTD_endStream : ZSTD_flushStream)(context_.get(), &output) == 0);
    if (IsFinished()) context_.reset();
    chunk.resize(output.pos);
    return chunk;
  }

  void CreateContext() {
    context_.reset(ZSTD_createCCtx());
    RP_CHECK(context_ != nullptr);
    ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_compressionLevel, kZstdLevel);
    ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_checksumFlag, 1);
    ZSTD_CCtx_setPledgedSrcSize(context_.get(), size_bytes());
  }

  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context_{nullptr, ZSTD_freeCCtx};
};

// One member (RFC 1952). Deflate is several times slower than zstd, so the segments of a chunk are
// compressed in parallel. Each ends at a byte boundary, which makes their concatenation valid.
class GzipBody final : public SegmentedBody {
 public:
  using SegmentedBody::SegmentedBody;

  void CompressNextChunk(std::function<void(std::string)> done) override {
    const std::span<const std::string_view> segments = TakeSegments();
    done_ = std::move(done);
    outputs_.resize(segments.size());
    pending_count_ = segments.size();
    for (std::size_t index = 0; index < segments.size(); ++index) {
      const bool is_last = IsFinished() && index + 1 == segments.size();
      PostTask([this, index, segment = segments[index], is_last] {
        outputs_[index] = DeflateSegment(segment, is_last);
        if (--pending_count_ == 0) std::exchange(done_, nullptr)(JoinOutputs());
      });
    }
  }

 private:
  struct Output {
    std::string bytes;
    uLong input_checksum = 0;
    std::size_t input_bytes = 0;
  };

  static Output DeflateSegment(std::string_view segment, bool is_last) {
    constexpr int kMemoryLevel = 8;         // The default.
    constexpr std::size_t kFlushBytes = 8;  // deflateBound omits the marker of Z_SYNC_FLUSH.
    const auto* input = reinterpret_cast<const Bytef*>(segment.data());
    z_stream stream{.next_in = input, .avail_in = static_cast<uInt>(segment.size())};
    RP_CHECK(deflateInit2(&stream, kGzipLevel, Z_DEFLATED, -MAX_WBITS, kMemoryLevel,
                          Z_DEFAULT_STRATEGY) == Z_OK);
    std::string bytes(deflateBound(&stream, segment.size()) + kFlushBytes, '\0');
    stream.next_out = reinterpret_cast<Bytef*>(bytes.data());
    stream.avail_out = bytes.size();
    RP_CHECK(deflate(&stream, is_last ? Z_FINISH : Z_SYNC_FLUSH) ==
             (is_last ? Z_STREAM_END : Z_OK));
    RP_CHECK(stream.avail_out > 0);
    bytes.resize(stream.total_out);
    deflateEnd(&stream);
    return {std::move(bytes), crc32_z(0, input, segment.size()), segment.size()};
  }

  std::string JoinOutputs() {
    // Deflate, without flags, time or operating system.
    constexpr std::string_view kHeader("\x1f\x8b\x08\0\0\0\0\0\0\xff", 10);
    std::string chunk(std::exchange(has_header_, true) ? "" : kHeader);
    for (const Output& output : std::exchange(outputs_, {})) {
      chunk += output.bytes;
      checksum_ =
          crc32_combine(checksum_, output.input_checksum, static_cast<z_off_t>(output.input_bytes));
    }
    if (!IsFinished()) return chunk;
    for (const std::uint64_t field : {checksum_, size_bytes()}) {
      for (const int shift : {0, 8, 16, 24}) chunk += static_cast<char>(field >> shift);
    }
    return chunk;
  }

  bool has_header_ = false;
  uLong checksum_ = 0;
  // These belong to the current chunk.
  std::function<void(std::string)> done_;
  std::vector<Output> outputs_;
  std::atomic<std::size_t> pending_count_ = 0;
};

// Returns nullopt if `name` is absent from `accept_encoding`, and 0 if its weight is malformed.
std::optional<double> FindWeight(std::string_view accept_encoding, std::string_view name) {
  // Given a whole list, ext_list gives an element without parameters those of its predecessor.
  for (const absl::string_view text :
       absl::StrSplit(absl::string_view(accept_encoding.data(), accept_encoding.size()), ',')) {
    const boost::beast::http::ext_list list({text.data(), text.size()});
    const auto element = list.begin();
    if (element == list.end() || !boost::beast::iequals(element->first, name)) continue;
    double weight = 1;
    for (const auto& [parameter, value] : element->second) {
      if (boost::beast::iequals(parameter, "q") &&
          !absl::SimpleAtod({value.data(), value.size()}, &weight)) {
        return 0;
      }
    }
    return weight;
  }
  return std::nullopt;
}

}  // namespace

std::string_view GetContentCodingName(ContentCoding coding) {
  return coding == ContentCoding::kZstd ? "zstd" : "gzip";
}

std::optional<ContentCoding> SelectContentCoding(std::string_view accept_encoding,
                                                 bool avoids_gzip) {
  const std::optional<double> identity_weight = FindWeight(accept_encoding, "identity");
  std::optional<ContentCoding> selected;
  double max_weight = 0;
  for (const ContentCoding coding : {ContentCoding::kZstd, ContentCoding::kGzip}) {
    if (coding == ContentCoding::kGzip && avoids_gzip && identity_weight != 0) continue;
    const double weight = FindWeight(accept_encoding, GetContentCodingName(coding)).value_or(0);
    if (weight > max_weight) {
      selected = coding;
      max_weight = weight;
    }
  }
  return identity_weight.value_or(0) > max_weight ? std::nullopt : selected;
}

std::unique_ptr<CompressedBody> CompressedBody::Create(ContentCoding coding,
                                                       std::vector<std::string> parts,
                                                       boost::asio::thread_pool& threads) {
  if (coding == ContentCoding::kZstd) return std::make_unique<ZstdBody>(std::move(parts), threads);
  return std::make_unique<GzipBody>(std::move(parts), threads);
}

std::size_t CompressedBody::EstimateOverheadBytes(std::size_t body_bytes) {
  // A chunk, and zstd's window and tables. Those shrink with a small body.
  constexpr std::size_t kMaxChunkBytes = kMaxSegmentsPerChunk * kMaxSegmentBytes;
  return 3 * std::min(body_bytes, kMaxChunkBytes);
}

}  // namespace rpstore
