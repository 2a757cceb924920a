// Scan replies whose parts each have several versions of a large value.

#include <gtest/gtest.h>

#include "protocol/frame.h"
#include "rpstore/limits.h"
#include "simulation/harness/sim_cluster.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

class LargeReplyTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(LargeReplyTest, ConcurrentPartsOfAScanFitAFrame) {
  constexpr int kKeyCount = 40;
  SimCluster cluster({.seed = GetParam(),
                      .settings = {{"bucket-capacity", "256KiB"}, {"placement", "scatter"}},
                      .configure_node = [](NodeOptions& options) {
                        options.storage = {};
                        options.storage.memtable_bytes = 4 << 20;
                      }});
  ASSERT_TRUE(cluster.Initialize().ok());
  SimClient& client = cluster.AddClient({.timeout = 60s});
  std::string value(kMaxValueBytes, '\0');
  for (char& byte : value) byte = static_cast<char>(cluster.world().random()());
  const auto overwrite_keys = [&] {
    for (int index = 0; index < kKeyCount; ++index) {
      ASSERT_EQ(client.Put(fmt::format("key{:02}", index), value).ToString(), "ok");
    }
  };
  ASSERT_NO_FATAL_FAILURE(overwrite_keys());
  cluster.world().RunFor(20s);
  cluster.machine(2).Crash();  // Each remaining node serves more parts.
  cluster.world().RunFor(3s);

  cluster.world().network().SetFrameFilter([](auto& /*from*/, auto& /*to*/, const Slice& bytes) {
    const Result<Frame> frame = DecodeFrame(bytes);
    if (frame && frame->header.type == MessageType::kScan) {
      EXPECT_NE(frame->header.kind, FrameKind::kErrorReply);  // It replaces an oversized reply.
      EXPECT_LT(bytes.size(), 25 << 20);
    }
    return FrameFault{};
  });
  for (int round = 0; round < 4; ++round) {
    ASSERT_NO_FATAL_FAILURE(overwrite_keys());
    const Result<ScanResult> result = client.Scan();
    ASSERT_TRUE(result) << result.error().ToString();
    EXPECT_EQ(result->records.size(), kKeyCount);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, LargeReplyTest, testing::Values(5, 6, 7));

}  // namespace
}  // namespace rpstore
