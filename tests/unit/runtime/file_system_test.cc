#include <gmock/gmock.h>
#include <unistd.h>

#include "runtime/posix_file_system.h"
#include "unit/runtime/runtime_fixture.h"

namespace rpstore {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST_P(RuntimeContractTest, FileReadsBackAfterItsPathIsRemoved) {
  FileSystem& files = runtime().file_system();
  const std::string path = MakePath("data");
  const auto file = files.OpenFile(path, OpenMode::kCreateOrTruncate).value();
  ASSERT_TRUE(file->Write(4094, "abcdef").ok());
  ASSERT_TRUE(file->Sync().ok());
  ASSERT_TRUE(files.Remove(path).ok());

  EXPECT_EQ(file->GetSize().value(), 4100);
  EXPECT_EQ(file->Read(4092, 8)->view(), std::string_view("\0\0abcdef", 8));
  EXPECT_EQ(file->Read(4092, 9).error().code(), StatusCode::kCorruption);
  const Status missing = files.OpenFile(path, OpenMode::kExisting).error();
  EXPECT_EQ(missing.code(), StatusCode::kNotFound);
  EXPECT_THAT(missing.message(), HasSubstr(path));
}

TEST_P(RuntimeContractTest, ReadCachedReturnsAllBytesOrUnavailable) {
  const auto file = runtime().file_system().OpenFile(MakePath("data"), OpenMode::kCreateOrTruncate);
  ASSERT_TRUE(file.value()->Write(0, "abcdef").ok());
  for (int attempt = 0; attempt < 20; ++attempt) {
    const Result<Slice> bytes = file.value()->ReadCached(1, 3);
    EXPECT_TRUE(bytes ? bytes->view() == "bcd" : bytes.error().code() == StatusCode::kUnavailable);
  }
  EXPECT_FALSE(file.value()->ReadCached(4, 3));
}

TEST_P(RuntimeContractTest, UncachedFileReadsUnalignedRanges) {
  FileSystem& files = runtime().file_system();
  std::string contents;
  for (int number = 0; contents.size() < 10'000; ++number) contents += std::to_string(number);
  const std::string path = MakePath("data");
  ASSERT_TRUE(files.OpenFile(path, OpenMode::kCreateOrTruncate).value()->Write(0, contents).ok());
  const auto file = files.OpenFile(path, OpenMode::kUncached).value();
  for (const std::size_t offset : {0, 1, 4095, 4096, 9999}) {
    EXPECT_EQ(file->Read(offset, 1)->view(), contents.substr(offset, 1));
    EXPECT_EQ(file->Read(offset, contents.size() - offset)->view(), contents.substr(offset));
  }
  EXPECT_EQ(file->Read(1, contents.size()).error().code(), StatusCode::kCorruption);
}

TEST(PosixFileSystemTest, FileOnTmpfsIsAlwaysCached) {
  const std::string path = "/dev/shm/rpstore-test-" + std::to_string(getpid());
  const auto file = GetPosixFileSystem().OpenFile(path, OpenMode::kCreateOrTruncate).value();
  ASSERT_TRUE(GetPosixFileSystem().Remove(path).ok());
  ASSERT_TRUE(file->Write(0, "abcdef").ok());
  EXPECT_EQ(file->ReadCached(1, 3).value().view(), "bcd");
  EXPECT_EQ(file->ReadCached(4, 3).error().code(), StatusCode::kUnavailable);
}

TEST_P(RuntimeContractTest, DirectoriesAreListedRenamedAndRemoved) {
  FileSystem& files = runtime().file_system();
  const std::string root = MakePath("root");
  ASSERT_TRUE(files.CreateDirectories(root + "/b/nested").ok());
  ASSERT_TRUE(WriteCheckedFile(files, root + "/c", 1, "").ok());
  ASSERT_TRUE(files.Rename(root + "/b", root + "/a").ok());
  EXPECT_THAT(files.ListDirectory(root).value(), ElementsAre("a", "c"));
  EXPECT_THAT(files.ListDirectory(root + "/a").value(), ElementsAre("nested"));

  ASSERT_TRUE(files.Remove(root).ok());
  EXPECT_TRUE(files.Remove(root).ok());
  EXPECT_EQ(files.ListDirectory(root).error().code(), StatusCode::kNotFound);
}

TEST_P(RuntimeContractTest, LockIsExclusiveUntilReleased) {
  FileSystem& files = runtime().file_system();
  auto lock = files.LockFile(MakePath("lock")).value();
  EXPECT_EQ(files.LockFile(MakePath("lock")).error().code(), StatusCode::kUnavailable);
  lock = nullptr;
  EXPECT_TRUE(files.LockFile(MakePath("lock")));
}

TEST_P(RuntimeContractTest, MappedFileStartsZeroedAndKeepsStores) {
  FileSystem& files = runtime().file_system();
  files.MapFile(MakePath("witness"), 3).value()->bytes()[1] = 'x';
  const auto mapping = files.MapFile(MakePath("witness"), 3).value();
  EXPECT_EQ(std::string_view(mapping->bytes().data(), 3), std::string_view("\0x\0", 3));
}

TEST_P(RuntimeContractTest, CheckedFileDetectsDamageAndOtherVersions) {
  FileSystem& files = runtime().file_system();
  const std::string path = MakePath("checked");
  ASSERT_TRUE(WriteCheckedFile(files, path, 3, "old payload").ok());
  ASSERT_TRUE(WriteCheckedFile(files, path, 3, "new").ok());
  EXPECT_EQ(ReadCheckedFile(files, path, 3).value(), "new");
  EXPECT_EQ(ReadCheckedFile(files, path, 4).error().code(), StatusCode::kInvalidArgument);

  ASSERT_TRUE(files.OpenFile(path, OpenMode::kExisting).value()->Write(13, "x").ok());
  EXPECT_EQ(ReadCheckedFile(files, path, 3).error().code(), StatusCode::kCorruption);
  ASSERT_TRUE(files.OpenFile(path, OpenMode::kCreateOrTruncate));
  EXPECT_EQ(ReadCheckedFile(files, path, 3).error().code(), StatusCode::kCorruption);
}

}  // namespace
}  // namespace rpstore
