// Scan replies whose parts have several versions of a large value, or long bounds.

#include <absl/algorithm/container.h>
#include <gtest/gtest.h>

#include "protocol/frame.h"
#include "routing/wire_conversion.h"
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

TEST(LongKeyReplyTest, BoundsOfManyPartsAndGapsFitAFrame) {
  constexpr int kKeyCount = 8192;
  SimCluster cluster({.node_count = 5,
                      .settings = {{"bucket-capacity", "256KiB"}, {"placement", "scatter"}},
                      .configure_node = UseDefaultLimits});
  ASSERT_TRUE(cluster.Initialize().ok());
  SimClient& client = cluster.AddClient({.timeout = 60s});
  wire::ScanRequest request;
  request.mutable_header()->set_epoch(1);
  std::vector<Mutation> batch;
  for (int index = 0; index < kKeyCount; ++index) {
    const std::string key = fmt::format("{:0{}}", index, kMaxKeyBytes);
    ToWire(KeyRange::ForKey(key), *request.add_intervals());
    batch.push_back({Mutation::Kind::kPut, key, "value"});
    if (batch.size() < 128) continue;
    for (const Status& status : client.Write(std::exchange(batch, {})))
      ASSERT_EQ(status.ToString(), "ok");
    cluster.world().RunFor(500ms);
  }
  cluster.world().RunFor(20s);

  // A node reads only the first intervals of `request`, so this one has the parts and the gaps.
  wire::ScanRequest halves;
  halves.mutable_header()->set_epoch(1);
  const std::string& middle_key = request.intervals(kKeyCount / 2).low();
  ToWire(KeyRange{"", middle_key}, *halves.add_intervals());
  ToWire(KeyRange{middle_key, GetEndKey()}, *halves.add_intervals());

  Transport& transport = cluster.node(0)->context().transport;
  int refusal_count = 0;
  for (std::size_t call_index = 2; call_index < 2 * cluster.node_count(); ++call_index) {
    const std::size_t index = call_index / 2;
    const auto incoming = AwaitResult<Result<Incoming>>(cluster.world(), [&](auto done) {
      transport.Call(cluster.node(index)->context().membership.self().peer, MessageType::kScan,
                     call_index % 2 == 0 ? request : halves, {}, 30s, done);
    });
    ASSERT_TRUE(incoming) << incoming.error().ToString();
    wire::ScanReply reply;
    ASSERT_TRUE(incoming->ParseBody(reply));
    const auto read_count = absl::c_count_if(
        reply.pieces(), [](const wire::ScanPiece& piece) { return piece.code() == 0; });
    EXPECT_GT(read_count, 0);
    // No read starts beyond 4 MiB of metadata, although most of the requested parts remain.
    reply.clear_header();
    EXPECT_LT(reply.ByteSizeLong(), 5 << 20);
    refusal_count += reply.pieces_size() - static_cast<int>(read_count);
  }
  EXPECT_GT(refusal_count, 0);
}

}  // namespace
}  // namespace rpstore
