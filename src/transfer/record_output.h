#pragma once

#include <string>
#include <string_view>

#include "rpstore/types.h"

namespace rpstore {

class TextWriter;

// Both append a JSON string. Text that is not UTF-8 appears as by AppendPrintable.
void AppendJsonString(std::string_view text, std::string& output);
void AppendJsonText(std::string_view bytes, TextWriter& writer);
// Continues the name of a JSON member with `_base64":"..."`.
void AppendBase64Suffix(std::string_view bytes, TextWriter& writer);
// Appends `"name":"text"`, or `"name_base64":"..."` if `bytes` is not UTF-8.
void AppendJsonMember(std::string_view name, std::string_view bytes, std::string& output);
// Appends an object with the members for the key and the value, and no line break. Lossless.
void AppendJsonRecord(const Record& record, std::string& output);

// Appends the key and the value as one RFC 4180 row. Each cell passes through EscapeFormulas.
void AppendCsvRow(const Record& record, std::string& output);

// Appends `bytes` for a terminal: control characters and bytes that are not UTF-8 become \xNN.
void AppendPrintable(std::string_view bytes, std::string& output);
// Returns `text` as by AppendPrintable, in double quotes.
std::string QuoteText(std::string_view text);

}  // namespace rpstore
