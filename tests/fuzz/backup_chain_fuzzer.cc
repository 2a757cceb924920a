// Parses arbitrary bytes as the name, the manifest and the chunk of a run, and as a plain backup.

#include "base/checksum.h"
#include "base/error.h"
#include "runtime/checked_file.h"
#include "support/memory_object_store.h"
#include "transfer/backup_format.h"
#include "transfer/chain/run_reader.h"
#include "transfer/chain/run_writer.h"

namespace rpstore::chain {
namespace {

// Returns a run with a record in most hash slots, to which the parsed intervals can apply.
Run WriteFullRun(ObjectStore& store) {
  const RunName name{.first_point = 2, .end = RunName::End{2}};
  RunWriter writer(store, name, kDefaultBackupPartBytes);
  for (char key = 1; key < 127; ++key) {
    RP_CHECK(writer.AddBatch({.records = {{std::string_view(&key, 1), "value"}}}).ok());
  }
  return {name, writer.Finish().value()};
}

void ReadRecords(MemoryObjectStore& store, const Run& run) {
  static MemoryObjectStore full_store;
  static const Run kFullRun = WriteFullRun(full_store);
  store.files().insert(full_store.files().begin(), full_store.files().end());
  const Lineage lineage = {kFullRun, run, run};
  LineageReader reader(store, lineage, KeyRange::All());
  std::string previous_key;
  for (auto entry = reader.ReadRecord(); entry && *entry != nullptr; entry = reader.ReadRecord()) {
    RP_CHECK((*entry)->key > previous_key);
    previous_key = (*entry)->key;
  }
}

void ParseFiles(const std::string& bytes) {
  const std::optional<RunName> parsed_name = RunName::Parse(bytes);
  RP_CHECK(!parsed_name || parsed_name->Format() == bytes);

  MemoryObjectStore store;
  Run run{{.first_point = 1, .end = RunName::End{1}}};
  store.files() = {{run.name.GetPartPath(0), bytes},
                   {GetPartName(0), EncodeCheckedFile(kBackupFormatVersion, bytes)}};
  if (const auto plain = ReadPlainBackup(store); plain && *plain) ReadRecords(store, **plain);
  if (!run.manifest.ParseFromString(bytes) || run.manifest.chunks().empty()) {
    run.manifest.Clear();
    wire::BackupChunk& chunk = *run.manifest.add_chunks();
    chunk.set_size_bytes(bytes.size());
    chunk.set_checksum(ComputeChecksum(bytes));
  }
  RP_CHECK(WriteManifest(store, run).ok());
  if (const Result<Run> stored = ReadRun(store, run.name)) ReadRecords(store, *stored);
}

}  // namespace
}  // namespace rpstore::chain

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  rpstore::chain::ParseFiles(std::string(data, data + size));
  return 0;
}
