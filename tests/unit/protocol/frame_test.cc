#include "protocol/frame.h"

#include <gtest/gtest.h>

namespace rpstore {
namespace {

std::string EncodeFrame(const FrameHeader& header, const std::string& attachment) {
  std::string head = std::string(header.GetEncodedSize(), '\0') + "body";
  EncodeFrameHeader(header, attachment.size(), head);
  return head + attachment;
}

const FrameHeader kHeader{
    FrameKind::kRequest, MessageType::kWrite, 7,
    kWireVersion,        ClusterId{9},        FrameHello{NodeId{1}, NodeId{2}}};

TEST(FrameTest, RoundTripsEveryField) {
  const Frame frame = DecodeFrame(Slice(EncodeFrame(kHeader, "blocks"))).value();
  EXPECT_EQ(EncodeFrame(frame.header, "blocks"), EncodeFrame(kHeader, "blocks"));
  EXPECT_EQ(frame.header.hello.value().recipient, NodeId{2});
  EXPECT_EQ(frame.body.view(), "body");
  EXPECT_EQ(frame.attachment.view(), "blocks");
}

TEST(FrameTest, RejectsEveryBitFlipInHeaderAndBody) {
  const std::string bytes = EncodeFrame(kHeader, "");
  for (std::size_t bit = 0; bit < bytes.size() * 8; ++bit) {
    std::string damaged = bytes;
    damaged[bit / 8] ^= 1 << bit % 8;
    EXPECT_FALSE(DecodeFrame(Slice(damaged))) << "bit " << bit;
  }
}

TEST(FrameTest, RejectsEveryTruncation) {
  const std::string bytes = EncodeFrame(kHeader, "blocks");
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(DecodeFrame(Slice(bytes.substr(0, size)))) << "size " << size;
  }
}

TEST(FrameTest, UndecodableStatusIsNeverOkOrARefusal) {
  for (const std::string& bytes : {std::string(), EncodeStatus({}), std::string("\xff")}) {
    EXPECT_EQ(DecodeStatus(bytes).code(), StatusCode::kOutcomeUnknown);
  }
}

}  // namespace
}  // namespace rpstore
