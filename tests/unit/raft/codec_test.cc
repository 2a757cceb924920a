#include "raft/codec.h"

#include <gtest/gtest.h>

#include "unit/raft/test_group.h"

namespace rpstore::raft {
namespace {

LogWrite MakeWrite(std::uint64_t index, EntryType type = EntryType::kCommand) {
  return {.entries = {{{Term{2}, LogIndex{index}}, type, Slice("\xff payload")}}};
}

TEST(RaftCodecTest, EveryTruncationOfARecordIsCorruption) {
  const std::string record = JoinSlices(EncodeLogWrite(MakeWrite(7)));
  EXPECT_EQ(DecodeLogWrite(record)->entries.at(0).payload.view(), "\xff payload");
  for (std::size_t size = 0; size < record.size(); ++size) {
    EXPECT_FALSE(DecodeLogWrite(record.substr(0, size))) << size;
  }
}

TEST(RaftCodecTest, MalformedConfigurationEntryIsCorruption) {
  EXPECT_FALSE(DecodeLogWrite(JoinSlices(EncodeLogWrite(MakeWrite(7, EntryType::kConfiguration)))));
}

TEST(RaftCodecTest, EntriesMustFollowTheMessagePosition) {
  wire::RaftMessage encoded;
  std::vector<Slice> payloads;
  EncodeMessage({.position = {Term{2}, LogIndex{3}}, .entries = MakeWrite(7).entries}, encoded,
                payloads);
  std::string_view attachment = payloads.at(0).view();
  EXPECT_FALSE(DecodeMessage(encoded, attachment));
}

TEST(DurableStateTest, ReplayReplacesASuffixAndRejectsAGap) {
  DurableState state = DurableState::ForNewGroup({});
  for (const std::uint64_t index : {2, 3, 4, 3}) ASSERT_TRUE(state.Replay(MakeWrite(index)).ok());
  EXPECT_EQ(state.entries.size(), 2);
  EXPECT_EQ(state.Replay(MakeWrite(5)).code(), StatusCode::kCorruption);
}

}  // namespace
}  // namespace rpstore::raft
