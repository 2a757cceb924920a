#include "workload/history/history_file.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>

#include "workload/history/file_checker.h"

namespace rpstore::history {
namespace {

constexpr int kKeyCount = 8000;

class HistoryFileTest : public testing::Test {
 protected:
  // Records an insert and a scan of every key. Every thousandth scan omits its record.
  void SetUp() override {
    std::int64_t now_ns = 0;
    for (int index = 0; index < kKeyCount; ++index) {
      const std::string key = "key" + std::to_string(index);
      operations_.push_back(Operation::BeginWrite(1, ++now_ns, {.key = key, .value = "value"}));
      operations_.back().Complete(++now_ns, Status::Ok());
      operations_.push_back(Operation::BeginScan(2, ++now_ns, {key, key + '\0', 5, true}));
      ScanResult result;
      if (index % 1000 != 0) result.records.push_back({key, "value"});
      operations_.back().Complete(++now_ns, Result<ScanResult>(result));
    }
    operations_.push_back(Operation::BeginEraseRange(3, ++now_ns, "", std::nullopt));
    const auto writer = HistoryWriter::Create(path_).value();
    for (const Operation& operation : operations_) writer->AppendOperation(operation);
    ASSERT_TRUE(writer->Close().ok());
  }

  void TearDown() override { std::filesystem::remove(path_); }

  std::string path_ = testing::TempDir() + "history" + std::to_string(getpid());
  std::vector<Operation> operations_;
};

TEST_F(HistoryFileTest, RoundTripsOperations) {
  std::vector<Operation> decoded;
  ASSERT_TRUE(ReadHistoryFile(path_, [&](Operation& next) { decoded.push_back(next); }).ok());
  EXPECT_TRUE(decoded == operations_);
}

TEST_F(HistoryFileTest, ShardsAndPassesAddUpToOneFullCheck) {
  CheckReport total;
  for (std::uint64_t index = 0; index < 3; ++index) {
    total.Merge(
        CheckHistoryFiles({path_},
                          {.memory_limit_bytes = 1 << 20, .thread_count = 2, .shard = {index, 3}})
            .value());
  }
  EXPECT_EQ(total.operation_count, operations_.size());
  EXPECT_EQ(total.key_count, kKeyCount);
  EXPECT_EQ(total.unknown_count, 1);
  EXPECT_EQ(total.violation_count, kKeyCount / 1000);
}

TEST_F(HistoryFileTest, RejectsFileWithoutEndMarker) {
  std::filesystem::resize_file(path_, std::filesystem::file_size(path_) - 16);
  EXPECT_FALSE(CheckHistoryFiles({path_}, {}).has_value());
}

TEST_F(HistoryFileTest, RejectsCorruptChunk) {
  std::fstream(path_).seekp(1000) << "corrupt";
  EXPECT_FALSE(CheckHistoryFiles({path_}, {}).has_value());
}

}  // namespace
}  // namespace rpstore::history
