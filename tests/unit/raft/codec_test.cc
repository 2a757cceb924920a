#include "raft/codec.h"

#include <gtest/gtest.h>

#include <random>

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

TEST(RaftCodecTest, MalformedVerificationEntryIsCorruption) {
  EXPECT_FALSE(DecodeLogWrite(JoinSlices(EncodeLogWrite(MakeWrite(7, EntryType::kVerification)))));
}

class VerificationCodecTest : public testing::Test {
 protected:
  static constexpr int kCaseCount = 2000;

  // Every encoded length is equally likely.
  std::uint64_t DrawNumber() {
    const std::uint64_t shift = random_() % 64;
    return random_() >> shift;
  }
  LogPosition DrawPosition() { return {Term{DrawNumber()}, LogIndex{DrawNumber()}}; }
  Verification DrawVerification() { return {DrawPosition(), Incarnation{DrawNumber()}}; }
  VerificationEntry DrawEntry() {
    VerificationEntry entry{{NodeId{1 + random_() % 3}, Incarnation{random_() % 4}},
                            random_() % 4 != 0};
    if (random_() % 4 == 0) entry.earlier_position = DrawPosition();
    return entry;
  }

  std::mt19937_64 random_{1};
};

TEST_F(VerificationCodecTest, EntriesAndMessagesRoundTrip) {
  for (int count = 0; count < kCaseCount; ++count) {
    const VerificationEntry entry = DrawEntry();
    ASSERT_EQ(DecodeVerificationEntry(EncodeVerificationEntry(entry).view()).value(), entry);

    const Message message{.kind = MessageKind::kSuperseded, .verification = DrawVerification()};
    wire::RaftMessage encoded;
    std::vector<Slice> payloads;
    EncodeMessage(message, encoded, payloads);
    ASSERT_TRUE(encoded.ParseFromString(encoded.SerializeAsString()));
    std::string_view attachment;
    ASSERT_EQ(DecodeMessage(encoded, attachment).value().verification, message.verification);
  }
}

TEST_F(VerificationCodecTest, FencesRoundTrip) {
  for (int count = 0; count < kCaseCount; ++count) {
    HardState state;
    while (random_() % 4 != 0) {
      const NodeId node = state.fenced.emplace_back(NodeId{DrawNumber()});
      if (random_() % 3 == 0) continue;
      (random_() % 2 == 0 ? state.provisionally_fenced : state.committed_fences).push_back(node);
    }
    ASSERT_EQ(DecodeLogWrite(JoinSlices(EncodeLogWrite({.hard_state = state})))->hard_state, state);

    wire::RaftMessage encoded;
    std::vector<Slice> payloads;
    EncodeMessage({.fenced = state.fenced, .committed_fences = state.committed_fences}, encoded,
                  payloads);
    std::string_view attachment;
    ASSERT_EQ(DecodeMessage(encoded, attachment).value().committed_fences, state.committed_fences);
  }
}

TEST_F(VerificationCodecTest, CheckpointAtAnyIndexRestoresTheRecordsOfTheLog) {
  Log log(DurableState::ForNewGroup({.voters = MakePeers({kA, kB, kC})}).base, {});
  const auto draw_index = [&] {
    const LogIndex first = log.compaction_point().index;
    return first + random_() % (log.GetLastIndex() - first + 1);
  };
  for (int count = 0; count < kCaseCount; ++count) {
    log.Append({{Term{DrawNumber()}, log.GetLastIndex() + 1},
                EntryType::kVerification,
                EncodeVerificationEntry(DrawEntry())});
    if (random_() % 8 == 0) log.TruncateFrom(draw_index() + 1);
    if (random_() % 8 == 0) log.CompactThrough(draw_index());
    const LogIndex index = draw_index();
    const DurableState state =
        DecodeDurableState(
            EncodeDurableState({{}, log.GetBaseAt(index), log.CopyEntries(index + 1)}))
            .value();
    const Log restored(state.base, state.entries);
    for (const NodeId node : {kA, kB, kC}) {
      ASSERT_EQ(restored.GetVerificationRecord(node), log.GetVerificationRecord(node)) << count;
    }
  }
  EXPECT_TRUE(log.HasVerificationRecords());
}

TEST_F(VerificationCodecTest, CheckpointRemembersTheLatestTermsOfCompactedEntries) {
  Log log(DurableState::ForNewGroup({.voters = MakePeers({kA})}).base, {});
  std::vector<LogPosition> positions{kFoundingPosition};
  for (int count = 0; count < kCaseCount; ++count) {
    positions.push_back({positions.back().term + random_() % 2, log.GetLastIndex() + 1});
    log.Append({positions.back(), EntryType::kNoOp});
    const LogIndex first = log.compaction_point().index;
    const LogIndex index = first + random_() % (log.GetLastIndex() - first + 1);
    if (random_() % 8 == 0) {
      log.TruncateFrom(index + 1);
      positions.resize(ToInteger(index));
    }
    const DurableState state =
        DecodeDurableState(
            EncodeDurableState({{}, log.GetBaseAt(index), log.CopyEntries(index + 1), index}))
            .value();
    ASSERT_EQ(state.commit_index, index);
    const TermHistory& history = state.base.term_history;
    ASSERT_LE(history.starts().size(), TermHistory::kMaxTermCount);
    for (const LogPosition position : positions) {
      const bool is_known = position.index <= index &&
                            position.term + TermHistory::kMaxTermCount > state.base.position.term;
      ASSERT_FALSE(history.Contradicts(position, index));
      ASSERT_EQ(history.Contradicts({position.term + 1, position.index}, index), is_known);
    }
    ASSERT_TRUE(history.Contradicts({state.base.position.term - 1, index + 1}, index));
    if (random_() % 8 == 0) log = Log(state.base, state.entries);
    if (random_() % 8 == 0) log.CompactThrough(index);
  }
}

TEST(DurableStateTest, ReplayKeepsTheCommitIndexUnlessItsEntryIsReplaced) {
  DurableState state = DurableState::ForNewGroup({});
  for (const std::uint64_t index : {2, 3, 4}) {
    LogWrite write = MakeWrite(index);
    write.commit_index = LogIndex{index - 1};
    std::string record;
    for (const Slice& part : EncodeLogWrite(write)) record += part.view();
    ASSERT_TRUE(state.Replay(DecodeLogWrite(record).value()).ok());
  }
  ASSERT_TRUE(state.Replay({}).ok());
  ASSERT_TRUE(state.Replay(MakeWrite(5)).ok());  // As version 0.6.0 writes it.
  EXPECT_EQ(state.commit_index, LogIndex{3});
  ASSERT_TRUE(state.Replay(MakeWrite(3)).ok());
  EXPECT_EQ(state.commit_index, LogIndex{2});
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
