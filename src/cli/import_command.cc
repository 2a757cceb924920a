// The import command.

#include <absl/strings/ascii.h>
#include <absl/time/clock.h>
#include <sys/stat.h>

#include <cerrno>
#include <cstring>

#include "base/error.h"
#include "cli/connection_flags.h"
#include "cli/console.h"
#include "cli/termination_signals.h"
#include "transfer/import.h"
#include "transfer/record_output.h"

namespace rpstore {
namespace {

struct ImportArguments {
  std::string path;
  std::string format = "auto";
  std::optional<std::string> time_zone;
  std::string time_format = "auto";
  std::string formula_escapes = "refuse";
  bool dry_run = false;
  ImportOptions options;
};

ImportFormat ChooseFormat(const ImportArguments& arguments) {
  const std::string path = absl::AsciiStrToLower(arguments.path);
  const bool has_csv_name = path.ends_with(".csv") || path.ends_with(".tsv");
  const bool is_csv = arguments.format == "auto" ? has_csv_name : arguments.format == "csv";
  return is_csv ? ImportFormat::kCsv : ImportFormat::kJsonLines;
}

Result<ImportOptions> ResolveOptions(const ImportArguments& arguments) {
  ImportOptions options = arguments.options;
  options.format = ChooseFormat(arguments);
  const Result<TimeFormat> time_format = ParseTimeFormat(arguments.time_format);
  if (!time_format) return MakeError(time_format.error());
  options.mapping.time.format = *time_format;
  options.mapping.time.current_year = absl::ToCivilYear(absl::Now(), absl::UTCTimeZone());
  if (arguments.time_zone) {
    const Result<absl::TimeZone> zone = ParseTimeZone(*arguments.time_zone);
    if (!zone) return MakeError(zone.error());
    options.mapping.time.zone = *zone;
  }
  if (arguments.formula_escapes == "keep") options.csv.formula_escapes = FormulaEscapes::kKeep;
  if (arguments.formula_escapes == "remove") options.csv.formula_escapes = FormulaEscapes::kRemove;
  options.report_line = [](const Status& error) {
    PrintDiagnostic(fmt::format("skipped {}", error.message()));
  };
  options.report_progress = ProgressPrinter("imported", "rows");
  return options;
}

Status PrintRecord(const InputRecord& record) {
  std::string line;
  AppendJsonRecord({record.key, record.value}, line);
  return WriteStandardOutput(line + '\n');
}

// Names records only if it has their exact number.
std::string FormatCounts(const ImportSummary& summary) {
  std::string text =
      summary.is_merged_count_exact
          ? fmt::format("{} records", summary.stored_count - summary.merged_count)
          : fmt::format("{} rows, too many to count their distinct keys", summary.stored_count);
  if (summary.merged_count > 0) {
    text += fmt::format(", merged {}{} rows that repeat a key",
                        summary.is_merged_count_exact ? "" : "at least ", summary.merged_count);
  }
  const std::uint64_t skipped_count = summary.skipped_count + summary.conflict_count;
  return skipped_count > 0 ? fmt::format("{}, skipped {}", text, skipped_count) : text;
}

std::string DescribeUnterminatedLine(std::uint64_t line_number) {
  return fmt::format("The last row, on line {}, has no line end. Check that it is not cut off.",
                     line_number);
}

Status PreviewRecords(int descriptor, const ImportOptions& options) {
  const ImportSummary summary = PreviewImport(InputStream(descriptor), options, PrintRecord);
  if (summary.merged_count > 0) PrintDiagnostic("Would import " + FormatCounts(summary));
  if (summary.unterminated_line_number)
    PrintDiagnostic(DescribeUnterminatedLine(*summary.unterminated_line_number));
  return summary.status;
}

Status ReportSummary(const ImportSummary& summary) {
  if (!summary.status.ok() && summary.status.code() != StatusCode::kAlreadyExists) {
    PrintDiagnostic(
        fmt::format("Stopped after {}. Importing them again is harmless.", FormatCounts(summary)));
    return summary.status;
  }
  std::string text = fmt::format("Imported {}\n", FormatCounts(summary));
  if (summary.unterminated_line_number)
    text += DescribeUnterminatedLine(*summary.unterminated_line_number) + '\n';
  RP_RETURN_IF_ERROR(WriteChangeSummary(text));
  return summary.status;
}

Status RunImport(Client& client, const ImportArguments& arguments) {
  Result<ImportOptions> options = ResolveOptions(arguments);
  if (!options) return options.error();
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(
      arguments.path == "-" ? stdin : std::fopen(arguments.path.c_str(), "rb"), std::fclose);
  if (!file) {
    return MakeStatus(StatusCode::kInvalidArgument, "cannot open {}: {}", arguments.path,
                      std::strerror(errno));
  }
  const int descriptor = fileno(file.get());
  struct stat information {};
  options->is_pipe = fstat(descriptor, &information) != 0 || !S_ISREG(information.st_mode);
  if (arguments.dry_run) return PreviewRecords(descriptor, *options);

  const TerminationSignals signals;
  Status status = ReportSummary(
      ImportFile(client, InputStream(descriptor, TerminationSignals::descriptor()), *options));
  if (!TerminationSignals::has_signal()) return status;
  if (!status.ok()) PrintDiagnostic("rpstore: " + status.message());
  TerminationSignals::RaiseSignal();
}

void AddImportCommand(Command& root) {
  Command command = root.AddSubcommand("import", "Store the records of a CSV or JSON Lines file");
  const auto arguments = std::make_shared<ImportArguments>();
  ImportOptions& options = arguments->options;
  ColumnMapping& mapping = options.mapping;
  command.AddRequiredOption("FILE", &arguments->path, "The file, or - for standard input");
  command.AddChoice("--format", &arguments->format, {"auto", "jsonl", "csv"},
                    "auto means csv for *.csv and *.tsv, and otherwise jsonl");
  command.AddOption("--route-column", &mapping.route_column, "Column with the key's route");
  command.AddOption("--time-column", &mapping.time_column, "Column with the key's time");
  command.AddOption("--date-column", &mapping.date_column,
                    "Column with the date, if --time-column has only the time of day");
  command.AddOption("--id-column", &mapping.id_column,
                    "Column with the key's id; the default id is a hash of the row");
  command.AddOption("--key-column", &mapping.key_column, "Column with the whole key");
  command.AddOption("--value-column", &mapping.value_column,
                    "Store only this column instead of the whole row as JSON");
  command.AddOption("--time-zone", &arguments->time_zone,
                    "Zone of times that state none: UTC, local, +02:00 or Europe/Berlin");
  command.AddOption("--time-format", &arguments->time_format,
                    "auto, dmy, mdy, unix, unix-ms, unix-us or excel");
  command.AddOption("--encoding", &options.encoding, "Such as windows-1252 or utf-16");
  command.AddChoice("--formula-escapes", &arguments->formula_escapes, {"refuse", "keep", "remove"},
                    "What to do with the ' that a CSV export puts before a formula");
  command.AddFlag("--multiline-cells", &options.csv.accepts_multiline_cells,
                  "Accept a quoted CSV cell whose lines resemble rows");
  command.AddFlag("--single-header", &options.csv.has_single_header,
                  "Store a CSV row that has column names, instead of taking it for a header");
  command.AddFlag("--overwrite", &options.overwrite, "Replace the values of existing keys");
  command.AddFlag("--skip-invalid", &options.skip_invalid, "Report invalid lines and continue");
  command.AddFlag("--dry-run", &arguments->dry_run, "Print the records instead of storing them");
  SetClientAction(command, [arguments](Client& client) { return RunImport(client, *arguments); });
}

const CommandRegistration kRegistration(AddImportCommand);

}  // namespace
}  // namespace rpstore
