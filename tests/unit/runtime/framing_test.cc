#include <gmock/gmock.h>

#include <array>
#include <random>

#include "runtime/tcp/frame_reader.h"
#include "runtime/tcp/send_queue.h"

namespace rpstore {
namespace {

// Returns a size whose logarithm is about uniform, up to 128 KiB.
std::uint32_t DrawSize(std::mt19937& random) { return random() % (1U << random() % 18); }

TEST(FramingTest, FramesSurviveArbitraryShortWritesAndReads) {
  std::mt19937 random(1);
  SendQueue queue;
  FrameReader reader;
  std::array<char, 20000> scratch;
  std::vector<Slice> sent;
  std::vector<Slice> received;
  while (sent.size() < 2000 || !queue.empty()) {
    if (sent.size() < 2000 && random() % 8 == 0) {
      const std::uint32_t size = DrawSize(random);
      std::string payload(size, '\0');
      for (char& byte : payload) byte = static_cast<char>(random());
      queue.AppendCopy({reinterpret_cast<const char*>(&size), sizeof(size)});
      queue.AppendSlice(sent.emplace_back(std::move(payload)));
    }
    const std::span<char> buffer = reader.SelectBuffer(scratch);
    const std::size_t limit = std::min<std::size_t>(buffer.size(), DrawSize(random));
    std::array<iovec, 3> vectors;
    std::size_t count = 0;
    for (const iovec& vector : queue.Peek(vectors)) {
      count += std::string_view(static_cast<char*>(vector.iov_base), vector.iov_len)
                   .copy(buffer.data() + count, limit - count);
    }
    queue.Consume(count);
    ASSERT_TRUE(reader.Consume({buffer.data(), count}, received).ok());
  }
  ASSERT_EQ(received.size(), sent.size());
  for (std::size_t index = 0; index < sent.size(); ++index) {
    ASSERT_TRUE(received[index].view() == sent[index].view()) << "frame " << index;
  }
  EXPECT_EQ(reader.GetBufferBytes(), 0);
}

// The stream starts its timeout for any reader that reports a buffer.
TEST(FramingTest, PartialLengthPrefixCountsAsAnIncompleteFrame) {
  FrameReader reader;
  std::vector<Slice> frames;
  ASSERT_TRUE(reader.Consume("\x01", frames).ok());
  EXPECT_GT(reader.GetBufferBytes(), 0);
}

TEST(FramingTest, OversizedLengthIsRejectedBeforeAllocation) {
  FrameReader reader;
  std::vector<Slice> frames;
  EXPECT_THAT(reader.Consume("\xff\xff\xff\xff", frames).message(),
              testing::HasSubstr("4294967295 bytes exceeds the limit of 33554432"));
  EXPECT_EQ(reader.GetBufferBytes(), 0);
}

TEST(SendQueueTest, AdjacentSlicesShareOneVector) {
  const Slice bytes(std::string(10'000, 'x'));
  SendQueue queue;
  for (const std::size_t offset : {0, 2000, 4000, 8000})
    queue.AppendSlice(bytes.GetSubslice(offset, 2000));
  queue.Consume(2500);
  std::array<iovec, 4> storage;
  const std::span<iovec> vectors = queue.Peek(storage);
  ASSERT_EQ(vectors.size(), 2);
  EXPECT_EQ(vectors[0].iov_base, bytes.data() + 2500);
  EXPECT_EQ(vectors[0].iov_len, 3500);
  EXPECT_EQ(vectors[1].iov_base, bytes.data() + 8000);
}

}  // namespace
}  // namespace rpstore
