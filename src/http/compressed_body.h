#pragma once

#include <boost/asio/thread_pool.hpp>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace rpstore {

enum class ContentCoding : std::uint8_t { kZstd, kGzip };

// Returns the name for the Content-Encoding header.
std::string_view GetContentCodingName(ContentCoding coding);
// Returns the coding with the highest weight in an Accept-Encoding header, or nullopt for
// identity. Among equal weights zstd comes first, and identity last. With `avoids_gzip`, gzip
// counts only if the header refuses identity.
std::optional<ContentCoding> SelectContentCoding(std::string_view accept_encoding,
                                                 bool avoids_gzip);

// A response body that is compressed chunk by chunk, as its reader takes it. Each chunk is a short
// task of a thread pool, so a large body neither stalls the server's thread nor the other bodies.
class CompressedBody {
 public:
  // `parts` must not be empty. `threads` must outlive the result.
  static std::unique_ptr<CompressedBody> Create(ContentCoding coding,
                                                std::vector<std::string> parts,
                                                boost::asio::thread_pool& threads);
  // Returns the memory that an instance keeps between two chunks, besides its parts.
  static std::size_t EstimateOverheadBytes(std::size_t body_bytes);
  virtual ~CompressedBody() = default;

  // Calls `done` on a thread of the pool with the next chunk, which is not empty. Until then the
  // instance must exist, and no method may be called. Requires !IsFinished().
  virtual void CompressNextChunk(std::function<void(std::string)> done) = 0;
  virtual bool IsFinished() const = 0;
};

}  // namespace rpstore
