// Input that arrives in pieces, pauses or is interrupted.

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <array>
#include <map>
#include <random>

#include "transfer/import.h"
#include "unit/transfer/text_file.h"

namespace rpstore {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Pipe {
 public:
  Pipe() { RP_CHECK(pipe2(descriptors_.data(), O_CLOEXEC) == 0); }
  Pipe(const Pipe&) = delete;
  Pipe& operator=(const Pipe&) = delete;
  ~Pipe() {
    CloseWriter();
    close(descriptors_[0]);
  }

  void WriteText(std::string_view text) const {
    RP_CHECK(write(descriptors_[1], text.data(), text.size()) == std::ssize(text));
  }
  void CloseWriter() { close(std::exchange(descriptors_[1], -1)); }
  int read_descriptor() const { return descriptors_[0]; }

 private:
  std::array<int, 2> descriptors_{};
};

// Each line is written only once the record of the previous one has been delivered.
TEST(PipedImportTest, RowDoesNotWaitForMoreInput) {
  for (const std::string line_end : {"\n", "\r\n", "\r"}) {
    Pipe pipe;
    pipe.WriteText(fmt::format("key,value{0}0,value{0}", line_end));
    int record_count = 0;
    const ImportSummary summary =
        PreviewImport(InputStream(pipe.read_descriptor()), {.format = ImportFormat::kCsv},
                      [&](const InputRecord& record) {
                        EXPECT_EQ(record.key, std::to_string(record_count++));
                        if (record_count == 3) {
                          pipe.CloseWriter();
                        } else {
                          pipe.WriteText(fmt::format("{},value{}", record_count, line_end));
                        }
                        return Status::Ok();
                      });
    EXPECT_TRUE(summary.status.ok()) << summary.status.ToString();
    EXPECT_EQ(record_count, 3);
  }
}

TEST(PipedImportTest, InterruptionDeliversEveryCompleteRowAndNoOther) {
  for (const auto& [tail, expected_message] :
       {std::pair("c,12", "interrupted after line 3"),
        {"c,\"open\n", "inside a quoted cell"},
        {"c,\"stray\nd,4\n", "nothing from line 4 on is stored"}}) {
    Pipe pipe;
    const Pipe interrupt;
    pipe.WriteText(std::string("key,value\na,1\nb,2\n") + tail);
    pipe.CloseWriter();
    interrupt.WriteText("signal");
    std::vector<std::string> keys;
    const ImportSummary summary =
        PreviewImport(InputStream(pipe.read_descriptor(), interrupt.read_descriptor()),
                      {.format = ImportFormat::kCsv}, [&](const InputRecord& record) {
                        keys.push_back(record.key);
                        return Status::Ok();
                      });
    EXPECT_THAT(keys, ElementsAre("a", "b"));
    EXPECT_THAT(summary.status.message(), HasSubstr(expected_message));
  }
}

TEST(PipedImportTest, InterruptionDeliversTheRowsAfterAStrayQuote) {
  for (const ColumnMapping& mapping :
       {ColumnMapping{.key_column = "id"},
        ColumnMapping{.route_column = "route", .time_column = "time", .id_column = "id"}}) {
    Pipe pipe;
    const Pipe interrupt;
    pipe.WriteText(
        "route,time,id,note\nR1,2027-01-08T06:00Z,P1,\"stray\n"
        "R1,2027-01-08T06:00Z,P2,a\n\nR1,2027-01-08T06:00Z,P3,b\n");
    interrupt.WriteText("signal");
    const ImportSummary summary =
        PreviewImport(InputStream(pipe.read_descriptor(), interrupt.read_descriptor()),
                      {.format = ImportFormat::kCsv, .mapping = mapping, .skip_invalid = true},
                      [](const InputRecord&) { return Status::Ok(); });
    EXPECT_EQ(summary.stored_count, 2);
    EXPECT_EQ(summary.skipped_count, 1);
    EXPECT_EQ(summary.status.message(), "interrupted after line 5");
  }
}

TEST(PipedImportTest, InterruptionAfterThePollIsNotTheEndOfTheInput) {
  Pipe pipe;
  const Pipe interrupt;
  InputStream input(pipe.read_descriptor(), interrupt.read_descriptor());
  pipe.CloseWriter();
  ASSERT_TRUE(input.WaitForBytes(InputStream::Deadline::max()));
  interrupt.WriteText("signal");
  EXPECT_EQ(input.ReadBytes().value(), "");
  EXPECT_TRUE(input.is_interrupted());
  EXPECT_FALSE(input.is_exhausted());
}

using NumberedLines = std::map<std::uint64_t, std::string>;

// Appends the lines that need no further input.
void ReadAvailableLines(LineReader& reader, NumberedLines& lines) {
  while (reader.WaitForLine(InputStream::Deadline::clock::now()).value()) {
    const std::string_view line = reader.ReadLine().value();
    if (line.empty()) return;
    lines[reader.line_number()] += line;
  }
}

TEST(LineReaderTest, LinesDoNotDependOnWhereTheInputPauses) {
  const std::vector<std::string> tokens = {"\r", "\n", "\r\n", "a", "€", "\xe2", {'\0'}};
  std::mt19937_64 random(1);
  for (int round = 0; round < 500; ++round) {
    std::string text;
    for (std::size_t count = random() % 40; count > 0; --count)
      text += tokens[random() % tokens.size()];
    const TextFile file(text);
    LineReader file_reader = LineReader::Create(file.OpenStream(), "UTF-8").value();
    NumberedLines expected;
    ReadAvailableLines(file_reader, expected);

    Pipe pipe;
    LineReader reader = LineReader::Create(InputStream(pipe.read_descriptor()), "UTF-8").value();
    NumberedLines lines;
    for (std::size_t offset = 0, size = 0; offset < text.size(); offset += size) {
      size = 1 + random() % 4;
      pipe.WriteText(text.substr(offset, size));
      ReadAvailableLines(reader, lines);
    }
    pipe.CloseWriter();
    ReadAvailableLines(reader, lines);
    ASSERT_EQ(lines, expected) << "round " << round;
  }
}

}  // namespace
}  // namespace rpstore
