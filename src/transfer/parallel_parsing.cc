#include "transfer/parallel_parsing.h"

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/asio/use_future.hpp>

#include <deque>
#include <future>
#include <utility>
#include <vector>

#include "base/error.h"
#include "transfer/line_buffer.h"

namespace rpstore {
namespace {

// More threads would wait for the calling one. See journal/import-export.md.
constexpr std::size_t kThreadCount = 3;
constexpr std::size_t kMaxPendingChunks = 2 * kThreadCount;
constexpr std::size_t kChunkBytes = std::size_t{256} << 10;
constexpr std::size_t kMaxChunkLines = 4096;
// A record can be far larger than its line, since it may repeat the names of the CSV header.
constexpr std::size_t kMaxChunkRecordBytes = 16 * kChunkBytes;
// An input that fills no chunk in this time counts as idle, so that its rows wait no longer.
constexpr std::chrono::milliseconds kMaxChunkDelay{100};

enum class InputState : std::uint8_t { kActive, kIdle, kExhausted };

// Consecutive lines, which a worker thread parses on the assumption that the first begins a record.
class Chunk {
 public:
  explicit Chunk(std::unique_ptr<RecordParser> parser) : parser_(std::move(parser)) {}

  // The lines before an error are kept.
  Result<InputState> ReadLines(LineReader& lines) {
    const InputStream::Deadline deadline = InputStream::Deadline::clock::now() + kMaxChunkDelay;
    lines_.ReserveBytes(2 * kChunkBytes);
    while (lines_.size_bytes() < kChunkBytes && lines_.line_count() < kMaxChunkLines) {
      const Result<bool> has_line = lines.WaitForLine(deadline);
      if (!has_line) return MakeError(has_line.error());
      if (!*has_line) return InputState::kIdle;
      const Result<std::string_view> line = lines.ReadLine();
      if (!line) return MakeError(line.error());
      if (line->empty()) return InputState::kExhausted;
      lines_.AppendLine(lines.line_number(), *line);
    }
    return InputState::kActive;
  }

  void StartParsing(boost::asio::thread_pool& pool) {
    parsing_ = boost::asio::post(pool, boost::asio::use_future([this] { BufferRecords(); }));
  }

  // `parser` has consumed all earlier lines, and on success has consumed these too.
  Status DeliverRecords(std::unique_ptr<RecordParser>& parser, const RecordSink& sink) {
    parsing_.get();
    if (parser->HasOpenRecord()) {  // The assumption was wrong.
      parsed_line_count_ = 0;
    } else {
      parser = std::move(parser_);
      for (auto& [line_number, record] : records_) {
        RP_RETURN_IF_ERROR(sink(line_number, std::move(record)));
      }
    }
    while (parsed_line_count_ < lines_.line_count())
      RP_RETURN_IF_ERROR(ParseNextLine(*parser, sink));
    return Status::Ok();
  }

 private:
  void BufferRecords() {
    std::size_t record_bytes = 0;
    records_.reserve(lines_.line_count());
    const RecordSink sink = [&](std::uint64_t line_number, Result<InputRecord> record) {
      if (record) record_bytes += record->key.size() + record->value.size();
      records_.emplace_back(line_number, std::move(record));
      return Status::Ok();
    };
    while (parsed_line_count_ < lines_.line_count() && record_bytes < kMaxChunkRecordBytes) {
      RP_CHECK(ParseNextLine(*parser_, sink).ok());
    }
  }

  Status ParseNextLine(RecordParser& parser, const RecordSink& sink) {
    const std::size_t index = parsed_line_count_++;
    return parser.ParseLine(lines_.GetLineNumber(index), lines_.GetLine(index), sink);
  }

  LineBuffer lines_;
  std::future<void> parsing_;
  // These belong to the worker thread until `parsing_` is ready.
  std::unique_ptr<RecordParser> parser_;
  std::size_t parsed_line_count_ = 0;
  std::vector<std::pair<std::uint64_t, Result<InputRecord>>> records_;
};

}  // namespace

Status ParseLinesInParallel(LineReader& lines,
                            const std::function<std::unique_ptr<RecordParser>()>& create_parser,
                            const RecordSink& sink, const IdleHandler& on_idle) {
  std::deque<Chunk> chunks;
  boost::asio::thread_pool pool(kThreadCount);  // Joined before `chunks` is destroyed.
  std::unique_ptr<RecordParser> parser = create_parser();
  Result<InputState> state = InputState::kActive;
  do {
    // A line that is too long may never end, so it is reported before the rest is read.
    while (state == InputState::kActive &&
           chunks.size() < (lines.is_inside_line() ? 1 : kMaxPendingChunks)) {
      state = chunks.emplace_back(create_parser()).ReadLines(lines);
      chunks.back().StartParsing(pool);
    }
    RP_RETURN_IF_ERROR(chunks.front().DeliverRecords(parser, sink));
    chunks.pop_front();
    if (chunks.empty() && state == InputState::kIdle) {
      RP_RETURN_IF_ERROR(on_idle());
      lines.WaitForInput();
      state = InputState::kActive;
    }
  } while (!chunks.empty() || state == InputState::kActive);
  if (const auto line_number = parser->GetOpenRecordLineNumber(); line_number && !state) {
    if (parser->AreOpenLinesRecords() && parser->ReportOpenRecord(sink).ok()) return state.error();
    return state.error().AddContext(fmt::format(
        "nothing from line {} on is stored, since the input stopped inside a quoted cell",
        *line_number));
  }
  if (!state) return state.error();
  return parser->HasOpenRecord() ? parser->ReportOpenRecord(sink) : Status::Ok();
}

}  // namespace rpstore
