// Parses arbitrary bytes as a change cursor, as its content, and as a shard.

#include <absl/strings/escaping.h>

#include "base/error.h"
#include "client/changes/change_cursor.h"
#include "transfer/change_format.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string bytes(data, data + size);
  for (const std::string& text : {bytes, "rpc1." + absl::WebSafeBase64Escape(bytes)}) {
    const auto cursor = rpstore::client::DecodeCursor(text);
    RP_CHECK(!cursor || rpstore::client::EncodeCursor(*cursor) == text);
  }
  const auto shard = rpstore::ParseShard(bytes);
  RP_CHECK(!shard || shard->index < shard->count);
  return 0;
}
