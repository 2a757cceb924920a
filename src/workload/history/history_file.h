#pragma once

#include <fstream>
#include <functional>
#include <memory>
#include <mutex>
#include <string>

#include "workload/history/operation.h"

namespace rpstore::history {

// File format, version 1, little-endian:
//   file  = "RPHIST" version:u16 chunk* end
//   chunk = compressed_bytes:u32 raw_bytes:u32 xxh3:u64 zstd(operation*)
//   end   = a chunk header of zeros
// A file without `end` is rejected, since it may lack writes that explain recorded reads.

// Thread-safe.
class HistoryWriter {
 public:
  static Result<std::unique_ptr<HistoryWriter>> Create(const std::string& path);

  void AppendOperation(const Operation& operation);
  // Writes the end marker, and returns the first write error if there was one.
  Status Close();

 private:
  void FlushChunk();

  std::string path_;
  std::mutex mutex_;
  std::ofstream file_;
  std::string chunk_;
};

// Passes every operation of the file to `consume`, holding one chunk in memory.
Status ReadHistoryFile(const std::string& path, const std::function<void(Operation&)>& consume);

}  // namespace rpstore::history
