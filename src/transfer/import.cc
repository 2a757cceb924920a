#include "transfer/import.h"

#include <absl/container/flat_hash_set.h>

#include "base/error.h"
#include "transfer/bulk_writer.h"

namespace rpstore {
namespace {

// Returns ok if the import continues despite `error`.
Status HandleLineError(std::uint64_t line_number, const Status& error, const ImportOptions& options,
                       ImportSummary& summary) {
  Status located_error = error.AddContext(fmt::format("line {}", line_number));
  if (error.code() == StatusCode::kAlreadyExists) {
    ++summary.conflict_count;
  } else if (error.code() != StatusCode::kInvalidArgument ||
             error.cause() == kAmbiguousInputCause) {
    return located_error;
  } else if (options.skip_invalid) {
    ++summary.skipped_count;
  } else {
    return {error.code(), located_error.message() + " (--skip-invalid skips such lines)"};
  }
  options.report_line(located_error);
  return Status::Ok();
}

// Records are validated before they are sent, so only a conflict and an expired key are faults of a
// line. Any other kInvalidArgument, such as a wrong cluster id, concerns the whole import.
Status HandleWriteError(std::uint64_t line_number, const Status& error,
                        const ImportOptions& options, ImportSummary& summary) {
  if (error.code() == StatusCode::kAlreadyExists || error.IsKeyExpired()) {
    return HandleLineError(line_number, error, options, summary);
  }
  return error.AddContext(fmt::format("line {}", line_number));
}

Status ReadValidRecords(InputStream input, const ImportOptions& options, ImportSummary& summary,
                        const std::function<Status(std::uint64_t, InputRecord&)>& consume,
                        const IdleHandler& on_idle) {
  RP_RETURN_IF_ERROR(options.mapping.Validate());
  Result<LineReader> lines = LineReader::Create(std::move(input), options.encoding);
  if (!lines) return lines.error();
  const RecordSink sink = [&](std::uint64_t line_number, Result<InputRecord> record) {
    const Status status = ValidateRecord(record);
    return status.ok() ? consume(line_number, *record)
                       : HandleLineError(line_number, status, options, summary);
  };
  if (options.format != ImportFormat::kCsv) {
    return ReadJsonRecords(*lines, options.mapping, sink, on_idle);
  }
  // A JSON line that is cut off is invalid, but a CSV row only has a shorter last cell.
  if (options.is_pipe) lines->RequireFinalLineEnd();
  RP_RETURN_IF_ERROR(ReadCsvRecords(
      *lines, options.mapping, options.csv, sink, on_idle, [&](std::uint64_t header_line_number) {
        if (header_line_number == 1) return;
        options.report_line(MakeStatus(StatusCode::kInvalidArgument,
                                       "the text above the header on line {}", header_line_number));
      }));
  if (lines->lacks_final_line_end()) summary.unterminated_line_number = lines->line_number();
  return Status::Ok();
}

// The cluster acknowledges a repeated insert like a new one, so only the import can tell them
// apart. A collision of two hashes would understate the number of records.
void CountStoredKey(std::string_view key, const ImportOptions& options,
                    absl::flat_hash_set<std::size_t>& key_hashes, ImportSummary& summary) {
  const std::size_t hash = absl::HashOf(key);
  if (key_hashes.size() < options.max_compared_keys) {
    if (!key_hashes.insert(hash).second) ++summary.merged_count;
  } else if (key_hashes.contains(hash)) {
    ++summary.merged_count;
  } else {
    summary.is_merged_count_exact = false;
  }
}

// Returns the status of an import that has reached the end of its input.
Status DetermineFinalStatus(const ImportSummary& summary) {
  if (summary.skipped_count > 0 && summary.stored_count + summary.conflict_count == 0) {
    return {StatusCode::kInvalidArgument,
            "every record was skipped; the messages above name the cause"};
  }
  return MakeConflictStatus(summary.conflict_count);
}

}  // namespace

ImportSummary ImportFile(Client& client, InputStream input, const ImportOptions& options) {
  ImportSummary summary;
  BulkWriter writer(client, options.overwrite ? Mutation::Kind::kPut : Mutation::Kind::kInsert,
                    [&](std::string_view /*key*/, std::uint64_t line_number, const Status& error) {
                      return HandleWriteError(line_number, error, options, summary);
                    });
  absl::flat_hash_set<std::size_t> key_hashes;
  writer.SetStoredHandler(
      [&](std::string_view key) { CountStoredKey(key, options, key_hashes, summary); });
  Status write_status;
  const auto record_outcome = [&](Status status) {
    if (std::exchange(summary.stored_count, writer.stored_count()) != writer.stored_count())
      options.report_progress(writer.stored_count());
    return write_status = std::move(status);
  };
  const Status read_status = ReadValidRecords(
      std::move(input), options, summary,
      [&](std::uint64_t line_number, InputRecord& record) {
        return record_outcome(
            writer.Add(std::move(record.key), std::move(record.value), line_number));
      },
      [&] { return record_outcome(writer.Flush()); });
  if (write_status.ok()) write_status = writer.Flush();
  summary.stored_count = writer.stored_count();
  summary.status = write_status.ok() ? read_status : write_status;
  if (!write_status.ok() && writer.may_have_stored())
    summary.status = MakePartialWriteStatus(summary.status);
  if (summary.status.ok()) summary.status = DetermineFinalStatus(summary);
  return summary;
}

ImportSummary PreviewImport(InputStream input, const ImportOptions& options,
                            const std::function<Status(const InputRecord&)>& consume) {
  ImportSummary summary;
  absl::flat_hash_set<std::size_t> key_hashes;
  summary.status = ReadValidRecords(
      std::move(input), options, summary,
      [&](std::uint64_t, const InputRecord& record) {
        ++summary.stored_count;
        CountStoredKey(record.key, options, key_hashes, summary);
        return consume(record);
      },
      Status::Ok);
  if (summary.status.ok()) summary.status = DetermineFinalStatus(summary);
  return summary;
}

}  // namespace rpstore
