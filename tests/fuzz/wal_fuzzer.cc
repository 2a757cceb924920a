// Decodes arbitrary bytes as a WAL file.

#include "base/error.h"
#include "storage/wal/wal_batch.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const rpstore::Slice contents(std::string(data, data + size));
  if (const auto batches = rpstore::DecodeWalBatches(/*file_id=*/1, contents)) {
    for (const rpstore::StoredWalBatch& stored : *batches) {
      const rpstore::Slice encoded(stored.batch.Encode(stored.file_id, /*offset=*/0));
      const auto decoded = rpstore::DecodeWalBatches(stored.file_id, encoded);
      RP_CHECK(decoded.value().at(0).batch.records.size() == stored.batch.records.size());
    }
  }
  return 0;
}
