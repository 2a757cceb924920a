#include "protocol/frame.h"

#include <boost/endian/arithmetic.hpp>

#include <cstring>

#include "base/checksum.h"
#include "base/error.h"

namespace rpstore {
namespace {

struct EncodedHeader {
  boost::endian::little_uint64_t checksum;
  std::uint8_t version;
  FrameKind kind;
  MessageType type;
  std::uint8_t has_hello;
  boost::endian::little_uint32_t body_bytes;
  boost::endian::little_uint64_t cluster_id;
  boost::endian::little_uint64_t call_id;
};
static_assert(sizeof(EncodedHeader) == 32);

struct EncodedHello {
  boost::endian::little_uint64_t sender;
  boost::endian::little_uint64_t recipient;
  std::uint8_t sender_version;
};
static_assert(sizeof(EncodedHello) == 17);

std::uint64_t ComputeFrameChecksum(std::string_view head, std::size_t attachment_bytes) {
  return ComputeChecksum(head.substr(sizeof(EncodedHeader::checksum)), attachment_bytes);
}

}  // namespace

std::size_t FrameHeader::GetEncodedSize() const {
  return sizeof(EncodedHeader) + (hello ? sizeof(EncodedHello) : 0);
}

void EncodeFrameHeader(const FrameHeader& header, std::size_t attachment_bytes,
                       std::span<char> head) {
  EncodedHeader encoded{
      .version = header.version,
      .kind = header.kind,
      .type = header.type,
      .has_hello = header.hello.has_value(),
      .body_bytes = static_cast<std::uint32_t>(head.size() - header.GetEncodedSize()),
      .cluster_id = ToInteger(header.cluster_id),
      .call_id = header.call_id};
  std::memcpy(head.data(), &encoded, sizeof(encoded));
  if (header.hello) {
    const EncodedHello hello{ToInteger(header.hello->sender), ToInteger(header.hello->recipient),
                             header.hello->sender_version};
    std::memcpy(head.data() + sizeof(encoded), &hello, sizeof(hello));
  }
  encoded.checksum = ComputeFrameChecksum({head.data(), head.size()}, attachment_bytes);
  std::memcpy(head.data(), &encoded.checksum, sizeof(encoded.checksum));
}

Result<Frame> DecodeFrame(const Slice& bytes) {
  EncodedHeader encoded;
  if (bytes.size() < sizeof(encoded)) {
    return MakeError(StatusCode::kCorruption, "frame of {} bytes is shorter than its header",
                     bytes.size());
  }
  std::memcpy(&encoded, bytes.data(), sizeof(encoded));
  FrameHeader header{encoded.kind, encoded.type, encoded.call_id, encoded.version,
                     ClusterId{encoded.cluster_id.value()}};
  if (encoded.has_hello != 0) header.hello.emplace();
  const std::size_t head_bytes = header.GetEncodedSize() + encoded.body_bytes.value();
  if (head_bytes > bytes.size() ||
      encoded.checksum !=
          ComputeFrameChecksum(bytes.view().substr(0, head_bytes), bytes.size() - head_bytes)) {
    return MakeError(StatusCode::kCorruption, "frame of {} bytes fails its checksum", bytes.size());
  }
  if (header.hello) {
    EncodedHello hello;
    std::memcpy(&hello, bytes.data() + sizeof(encoded), sizeof(hello));
    header.hello = {NodeId{hello.sender.value()}, NodeId{hello.recipient.value()},
                    hello.sender_version};
  }
  return Frame{header, bytes.GetSubslice(header.GetEncodedSize(), encoded.body_bytes),
               head_bytes == bytes.size() ? Slice() : bytes.GetSubslice(head_bytes)};
}

std::optional<StatusCode> DecodeStatusCode(std::uint32_t wire_code) {
  if (wire_code > ToInteger(StatusCode::kIoError)) return std::nullopt;
  return static_cast<StatusCode>(wire_code);
}

std::string EncodeStatus(const Status& status) {
  return static_cast<char>(status.code()) + status.message();
}

Status DecodeStatus(std::string_view bytes) {
  const auto code =
      bytes.empty()
          ? StatusCode::kOk
          : DecodeStatusCode(static_cast<std::uint8_t>(bytes[0])).value_or(StatusCode::kOk);
  if (code == StatusCode::kOk) {
    return {StatusCode::kOutcomeUnknown, "the peer sent an unknown status code"};
  }
  return {code, std::string(bytes.substr(1))};
}

}  // namespace rpstore
