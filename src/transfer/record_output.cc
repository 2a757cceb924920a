#include "transfer/record_output.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "transfer/text_writer.h"

namespace rpstore {
namespace {

// Allows for the usual escapes, so that the output grows once.
std::size_t EstimateOutputBytes(const Record& record) {
  constexpr std::size_t kMaxEstimateBytes = 4096;
  return std::min(record.key.size() + 2 * record.value.size(), kMaxEstimateBytes);
}

inline void AppendJsonMember(std::string_view name, std::string_view bytes, TextWriter& writer) {
  writer.Append('"');
  writer.Append(name);
  writer.Append("\":");
  if (writer.TryAppendJsonString(bytes)) return;
  writer.Truncate(writer.GetSize() - 2);
  AppendBase64Suffix(bytes, writer);
}

}  // namespace

// nlohmann::json would first copy every record into a document.
void AppendJsonString(std::string_view text, std::string& output) {
  TextWriter writer(output);
  AppendJsonText(text, writer);
}

void AppendJsonText(std::string_view bytes, TextWriter& writer) {
  if (writer.TryAppendJsonString(bytes)) return;
  std::string printable;
  AppendPrintable(bytes, printable);
  writer.TryAppendJsonString(printable);
}

void AppendBase64Suffix(std::string_view bytes, TextWriter& writer) {
  writer.Append("_base64\":\"");
  writer.Append(absl::Base64Escape({bytes.data(), bytes.size()}));
  writer.Append('"');
}

void AppendJsonMember(std::string_view name, std::string_view bytes, std::string& output) {
  TextWriter writer(output);
  AppendJsonMember(name, bytes, writer);
}

void AppendJsonRecord(const Record& record, std::string& output) {
  TextWriter writer(output, EstimateOutputBytes(record));
  writer.Append('{');
  AppendJsonMember("key", record.key, writer);
  writer.Append(',');
  AppendJsonMember("value", record.value, writer);
  writer.Append('}');
}

void AppendCsvRow(const Record& record, std::string& output) {
  TextWriter writer(output, EstimateOutputBytes(record));
  writer.AppendCsvCell(record.key);
  writer.Append(',');
  writer.AppendCsvCell(record.value);
  writer.Append('\n');
}

void AppendPrintable(std::string_view bytes, std::string& output) {
  TextWriter(output).AppendPrintable(bytes);
}

std::string QuoteText(std::string_view text) {
  std::string quoted = "\"";
  AppendPrintable(text, quoted);
  return quoted + '"';
}

}  // namespace rpstore
