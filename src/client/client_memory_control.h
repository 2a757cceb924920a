#pragma once

#include <cstddef>

#include "rpstore/client.h"

namespace rpstore {

// For a server whose own memory limit is below the bounds of its client. Not a public interface.
class ClientMemoryControl {
 public:
  // See ClientCore::LimitBlockedWrites. Thread-safe, and does not block. Unless an earlier call of
  // a write is still queued, `report` then receives the bytes of all pending writes on the I/O
  // thread.
  static void LimitBlockedWrites(Client& client, std::size_t max_bytes,
                                 std::function<void(std::size_t)> report);
  // Client::GetAsync with a ScanOptions::stop_token.
  static void GetAsync(Client& client, std::string key, std::stop_token stop_token,
                       std::function<void(Result<std::string>)> done);
};

}  // namespace rpstore
