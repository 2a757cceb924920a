#include "client/changes/change_cursor.h"

#include <absl/strings/escaping.h>

#include "base/checksum.h"
#include "base/error.h"
#include "format/byte_coding.h"

namespace rpstore::client {
namespace {

constexpr std::string_view kPrefix = "rpc1.";  // Names the format version.
constexpr int kHasResumeKey = 1;
constexpr int kHasAllRecords = 2;

}  // namespace

std::string EncodeCursor(const ChangeCursor& cursor) {
  std::string bytes;
  format::AppendVarint(bytes, ToInteger(cursor.cluster_id));
  format::AppendVarint(bytes, cursor.selection_hash);
  format::AppendVarint(bytes, cursor.min_commit_time);
  // Compatibility with 0.7.0: it takes `reader_time` for a lowest clock, and repeats one window.
  format::AppendVarint(bytes, cursor.resume_key ? cursor.lowest_clock : cursor.reader_time);
  bytes.push_back(static_cast<char>((cursor.resume_key ? kHasResumeKey : 0) |
                                    (cursor.has_all_records ? kHasAllRecords : 0)));
  if (cursor.resume_key) format::AppendSizedBytes(bytes, *cursor.resume_key);
  format::AppendVarint(bytes, ComputeChecksum(bytes));
  return std::string(kPrefix) + absl::WebSafeBase64Escape(bytes);
}

Result<ChangeCursor> DecodeCursor(std::string_view text) {
  std::string bytes;
  if (text.starts_with(kPrefix) &&
      absl::WebSafeBase64Unescape(std::string(text.substr(kPrefix.size())), &bytes)) {
    format::ByteReader reader(bytes);
    ChangeCursor cursor;
    cursor.cluster_id = ClusterId{reader.ReadVarint()};
    cursor.selection_hash = reader.ReadVarint();
    cursor.min_commit_time = reader.ReadVarint();
    const CommitTime time = reader.ReadVarint();
    const int flags = reader.ReadByte();
    cursor.has_all_records = (flags & kHasAllRecords) != 0;
    if ((flags & kHasResumeKey) != 0) cursor.resume_key = reader.ReadSizedBytes();
    (cursor.resume_key ? cursor.lowest_clock : cursor.reader_time) = time;
    // The comparison includes the checksum.
    if (EncodeCursor(cursor) == text) return cursor;
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "the cursor is damaged, or was not written by this version of rpstore");
}

}  // namespace rpstore::client
