#include "storage/partition/manifest.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/error.h"
#include "format/byte_coding.h"
#include "storage/partition/manifest.pb.h"

namespace rpstore::storage {
namespace {

using Manifest = wire::StoreManifest;

// Also covers the layout of segment files and table indexes. Version 1 has no key filters.
constexpr std::uint32_t kManifestFormatVersion = 3;
// Compatibility with 0.6.0: a manifest has this version unless it has parity or commit times.
constexpr std::uint32_t kRelease06FormatVersion = 2;

Timestamp DecodeTime(std::int64_t time_us) { return Timestamp(Timestamp::duration(time_us)); }

class ManifestEncoder {
 public:
  void AddPartition(std::string_view low, const RunList& runs) {
    Manifest::Partition& encoded = *manifest_.add_partitions();
    encoded.set_low(low.data(), low.size());
    for (const Run& run : runs.runs()) {
      for (const TableRef& table : run.tables) {
        Manifest::TableRef& reference = *encoded.add_tables();
        reference.set_run_sequence(run.sequence);
        reference.set_table_index(AddTable(*table.table));
        EncodeBound(table.clip.low, low, *reference.mutable_low());
        EncodeBound(table.clip.high, low, *reference.mutable_high());
        reference.set_raw_bytes(table.raw_bytes);
        reference.set_erased_slots((~table.filter.slots).bits());
        if (table.filter.min_time != Timestamp::min()) {
          reference.set_min_time_us(table.filter.min_time.time_since_epoch().count());
        }
        for (const SlotCutoff& cutoff : table.filter.slot_cutoffs) {
          Manifest::SlotCutoff& encoded_cutoff = *reference.add_slot_cutoffs();
          encoded_cutoff.set_slots(cutoff.slots.bits());
          encoded_cutoff.set_min_time_us(cutoff.min_time.time_since_epoch().count());
        }
      }
    }
  }

  Checkpoint Finish() {
    const bool has_parity = std::ranges::any_of(
        files_, [](const auto& file) { return file->parity_section_bytes() > 0; });
    const bool has_commit_times = std::ranges::any_of(
        manifest_.tables(),
        [](const Manifest::Table& table) { return table.max_commit_time() > 0; });
    manifest_.set_format_version(has_parity || has_commit_times ? kManifestFormatVersion
                                                                : kRelease06FormatVersion);
    return MakeCheckpoint(manifest_.SerializeAsString(), std::move(files_));
  }

 private:
  static void EncodeBound(const std::string& key, std::string_view base, Manifest::Bound& bound) {
    bound.set_shared_bytes(format::GetCommonPrefixLength(key, base));
    bound.set_suffix(key.substr(bound.shared_bytes()));
  }

  std::uint32_t AddTable(const Table& table) {
    RP_CHECK(table.is_on_disk());
    const auto [position, added] = table_indexes_.try_emplace(&table, manifest_.tables_size());
    if (added) {
      Manifest::Table& encoded = *manifest_.add_tables();
      encoded.set_segment_index(AddSegment(table.location.file));
      encoded.set_offset(table.location.offset);
      encoded.set_data_bytes(table.location.data_bytes);
      encoded.set_index_bytes(table.location.index_bytes);
      encoded.set_entry_count(table.stats.entry_count);
      encoded.set_tombstone_count(table.stats.tombstone_count);
      encoded.set_raw_bytes(table.stats.raw_bytes);
      encoded.set_median_key_time_us(table.stats.median_key_time.time_since_epoch().count());
      encoded.set_max_key_time_us(table.stats.max_key_time.time_since_epoch().count());
      encoded.set_min_key_time_us(table.stats.min_key_time.time_since_epoch().count());
      encoded.set_max_commit_time(table.stats.max_commit_time);
    }
    return position->second;
  }

  std::uint32_t AddSegment(const std::shared_ptr<const SegmentFile>& file) {
    const auto [position, added] = segment_indexes_.try_emplace(file->id(), files_.size());
    if (added) {
      files_.push_back(file);
      Manifest::Segment& encoded = *manifest_.add_segments();
      encoded.set_id(file->id());
      encoded.set_size_bytes(file->size_bytes());
      encoded.set_parity_section_bytes(file->parity_section_bytes());
    }
    return position->second;
  }

  Manifest manifest_;
  SegmentFiles files_;
  absl::flat_hash_map<const Table*, std::uint32_t> table_indexes_;
  absl::flat_hash_map<std::uint64_t, std::uint32_t> segment_indexes_;
};

tl::unexpected<Status> MakeManifestError(std::string_view problem) {
  return MakeError(StatusCode::kCorruption, "the store manifest is malformed: {}", problem);
}

Result<std::vector<std::shared_ptr<Table>>> DecodeTables(const Manifest& manifest,
                                                         const SegmentFiles& files) {
  std::vector<std::shared_ptr<Table>> tables;
  for (const Manifest::Table& encoded : manifest.tables()) {
    if (encoded.segment_index() >= files.size()) return MakeManifestError("unknown segment");
    Table& table = *tables.emplace_back(std::make_shared<Table>());
    table.stats = {encoded.entry_count(), encoded.tombstone_count(), encoded.raw_bytes(),
                   DecodeTime(encoded.median_key_time_us()), DecodeTime(encoded.max_key_time_us())};
    if (encoded.has_min_key_time_us()) {
      table.stats.min_key_time = DecodeTime(encoded.min_key_time_us());
    }
    table.stats.max_commit_time = encoded.max_commit_time();
    table.location = {files[encoded.segment_index()], encoded.offset(), encoded.data_bytes(),
                      encoded.index_bytes()};
  }
  return tables;
}

Result<PartitionRuns> DecodePartition(const Manifest::Partition& partition, const KeyRange& range,
                                      std::span<const std::shared_ptr<Table>> tables) {
  if (range.empty()) return MakeManifestError("partitions are not in ascending order");
  const auto decode_bound = [&](const Manifest::Bound& bound) {
    return range.low.substr(0, bound.shared_bytes()) + bound.suffix();
  };
  auto runs = std::make_shared<RunList>();
  Run run;
  for (const Manifest::TableRef& reference : partition.tables()) {
    if (reference.run_sequence() != run.sequence) {
      runs->AddRun(std::exchange(run, {.sequence = reference.run_sequence()}));
    }
    KeyRange clip{decode_bound(reference.low()), decode_bound(reference.high())};
    if (reference.table_index() >= tables.size()) return MakeManifestError("unknown table");
    if (clip.empty() || !range.Covers(clip) ||
        (!run.tables.empty() && clip.low < run.tables.back().clip.high)) {
      return MakeManifestError("invalid clip bounds");
    }
    run.tables.push_back({std::move(clip), tables[reference.table_index()], reference.raw_bytes()});
    KeyFilter& filter = run.tables.back().filter;
    filter.slots = ~SlotMask(reference.erased_slots());
    if (reference.has_min_time_us()) filter.min_time = DecodeTime(reference.min_time_us());
    for (const Manifest::SlotCutoff& cutoff : reference.slot_cutoffs()) {
      filter.slot_cutoffs.push_back({SlotMask(cutoff.slots()), DecodeTime(cutoff.min_time_us())});
    }
  }
  runs->AddRun(std::move(run));
  return PartitionRuns{range, std::move(runs)};
}

Status ReconcileDirectory(FileSystem& file_system, const std::string& directory,
                          const SegmentFiles& files) {
  absl::flat_hash_set<std::string> expected_names;
  for (const auto& file : files) {
    RP_RETURN_IF_ERROR(file->VerifySize());
    expected_names.insert(file->GetName());
  }
  // A copy of the data directory may omit an empty directory.
  if (files.empty()) RP_RETURN_IF_ERROR(file_system.CreateDirectories(directory));
  const auto names = file_system.ListDirectory(directory);
  if (!names) return names.error();
  for (const std::string& name : *names) {
    if (name.ends_with(kSegmentSuffix) && !expected_names.contains(name)) {
      RP_RETURN_IF_ERROR(file_system.Remove(fmt::format("{}/{}", directory, name)));
    }
  }
  return {};
}

}  // namespace

Checkpoint EncodeCheckpoint(const PinnedPartitions& partitions) {
  ManifestEncoder encoder;
  std::string_view low_bounds = partitions.low_bounds;
  for (const auto& [low_bytes, runs] : partitions.entries) {
    encoder.AddPartition(low_bounds.substr(0, low_bytes), *runs);
    low_bounds.remove_prefix(low_bytes);
  }
  return encoder.Finish();
}

Checkpoint MakeCheckpoint(std::string manifest, SegmentFiles files) {
  Checkpoint checkpoint{.manifest = std::move(manifest)};
  for (const auto& file : files) checkpoint.file_names.push_back(file->GetName());
  const auto pin = std::make_shared<const SegmentFiles>(std::move(files));
  checkpoint.pin = pin;
  checkpoint.find_open_file = [weak_pin = std::weak_ptr(pin)](const std::string& name) {
    const auto pinned_files = weak_pin.lock();
    if (pinned_files == nullptr) return std::shared_ptr<File>();
    const auto file = std::ranges::find_if(
        *pinned_files, [&name](const auto& pinned) { return pinned->path().ends_with(name); });
    return file == pinned_files->end() ? nullptr : (*file)->FindOpenFile();
  };
  return checkpoint;
}

Result<StoredState> DecodeManifest(const std::string& bytes, const std::string& directory,
                                   const std::shared_ptr<OpenFileCache>& open_files) {
  if (bytes.empty()) return StoredState{{{KeyRange::All(), std::make_shared<RunList>()}}};
  Manifest manifest;
  if (!manifest.ParseFromString(bytes)) return MakeManifestError("invalid encoding");
  if (manifest.format_version() == 0 || manifest.format_version() > kManifestFormatVersion) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the store in {} has format version {}, and this build reads versions 1 to {}",
                     directory, manifest.format_version(), kManifestFormatVersion);
  }
  const int partition_count = manifest.partitions_size();
  if (partition_count == 0 || !manifest.partitions(0).low().empty()) {
    return MakeManifestError("partitions do not cover the key space");
  }
  StoredState state;
  for (const Manifest::Segment& segment : manifest.segments()) {
    auto file = std::make_shared<SegmentFile>(open_files, directory, segment.id());
    if (segment.parity_section_bytes() > segment.size_bytes()) {
      return MakeManifestError("a parity section is larger than its file");
    }
    file->set_size_bytes(segment.size_bytes());
    file->set_parity_section_bytes(segment.parity_section_bytes());
    state.files.push_back(std::move(file));
  }
  const auto tables = DecodeTables(manifest, state.files);
  if (!tables) return MakeError(tables.error());
  for (int index = 0; index < partition_count; ++index) {
    const KeyRange range{
        manifest.partitions(index).low(),
        index + 1 < partition_count ? manifest.partitions(index + 1).low() : GetEndKey()};
    auto partition = DecodePartition(manifest.partitions(index), range, *tables);
    if (!partition) return MakeError(partition.error());
    state.partitions.push_back(std::move(*partition));
  }
  return state;
}

Result<StoredState> RecoverStoredState(const std::string& manifest, const std::string& directory,
                                       const std::shared_ptr<OpenFileCache>& open_files) {
  auto state = DecodeManifest(manifest, directory, open_files);
  if (!state) return state;
  const Status status = ReconcileDirectory(open_files->file_system(), directory, state->files);
  if (!status.ok()) return MakeError(status);
  return state;
}

}  // namespace rpstore::storage
