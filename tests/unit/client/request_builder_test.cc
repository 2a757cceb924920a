#include "client/write/request_builder.h"

#include <gtest/gtest.h>

#include "simulated_runtime/world.h"

namespace rpstore::client {
namespace {

WritePart MakePart(std::string key) {
  const auto batch = std::make_shared<WriteBatch>(WriteBatch{{Mutation{.key = std::move(key)}}});
  return {batch, batch->Prepare()};
}

// A server compares the oldest time with its deduplication floor, and keeps the results until the
// floor passes the newest. With any shorter span, a retry could execute twice.
TEST(RequestBuilderTest, CombinedRequestSpansTheFirstSendTimesOfAllParts) {
  SimulatedWorld world(/*seed=*/1);
  Runtime& runtime = world.AddMachine().StartProcess();
  const std::unique_ptr<Transport> transport = Transport::Create(runtime, {});
  RequestBuilder builder(runtime, *transport);
  std::vector<WritePart> parts = {MakePart("retried")};
  wire::WriteRequest first;
  builder.MoveMutations(parts, /*encoder=*/nullptr, first);
  RequestBuilder::RestoreMutations(parts, first);
  parts.front().history.unanswered = true;

  world.RunFor(std::chrono::seconds(2));
  parts.push_back(MakePart("new"));
  wire::WriteRequest combined;
  builder.MoveMutations(parts, /*encoder=*/nullptr, combined);
  EXPECT_EQ(combined.first_send_time_us(), first.first_send_time_us());
  EXPECT_EQ(combined.first_send_span_us(), 2'000'000);
  EXPECT_EQ(combined.mutations(0).sequence(), first.mutations(0).sequence());
  EXPECT_EQ(combined.low_water_mark(), first.mutations(0).sequence());
}

}  // namespace
}  // namespace rpstore::client
