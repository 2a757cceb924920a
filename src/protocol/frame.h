#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "base/cluster_version.h"
#include "base/ids.h"
#include "base/slice.h"
#include "protocol/message_type.h"
#include "rpstore/status.h"

namespace rpstore {

// The encoding of one transport frame. See docs/reference/wire-format.md.

// Peers must have the same version. The header, the hello and the goodbye are the same in all
// versions, so that a refused peer can read the reason.
inline constexpr std::uint8_t kWireVersion = 4;

// Returns the `sender_version` in the hello of a program that supports `version`. It may exceed the
// version of the frame.
constexpr std::uint8_t GetHelloVersion(ClusterVersion version) {
  return kWireVersion + ToInteger(version);
}

enum class FrameKind : std::uint8_t {
  // From the side that opened the connection.
  kMessage = 1,
  kRequest = 2,
  // From the side that accepted it.
  kReply = 3,
  kErrorReply = 4,  // The body is an encoded status.
  kWelcome = 5,     // Answers a hello. The body is a wire::Welcome.
  // The sender handles no further frame, and handled no request above `call_id`. The body is an
  // encoded status.
  kGoodbye = 6,
};

// Each side repeats its hello in every frame until it knows that the other side has received one,
// so the handshake needs no round trip and survives any loss or reordering.
struct FrameHello {
  NodeId sender{};
  NodeId recipient{};
  std::uint8_t sender_version = GetHelloVersion(kLatestClusterVersion);
};

struct FrameHeader {
  FrameKind kind = FrameKind::kMessage;
  MessageType type{};  // A reply has the type of its request.
  std::uint64_t call_id = 0;
  std::uint8_t version = kWireVersion;
  ClusterId cluster_id{};
  std::optional<FrameHello> hello;

  std::size_t GetEncodedSize() const;
};

struct Frame {
  FrameHeader header;
  Slice body;
  Slice attachment;
};

// Fills the first header.GetEncodedSize() bytes of `head`, whose other bytes are the body.
void EncodeFrameHeader(const FrameHeader& header, std::size_t attachment_bytes,
                       std::span<char> head);
// Returns kCorruption for a damaged frame, and kInvalidArgument for an unsupported version.
Result<Frame> DecodeFrame(const Slice& bytes);

// Returns nullopt for a code that this version does not know.
std::optional<StatusCode> DecodeStatusCode(std::uint32_t wire_code);

std::string EncodeStatus(const Status& status);
// Never returns ok: bytes that are no encoded error become kOutcomeUnknown.
Status DecodeStatus(std::string_view bytes);

}  // namespace rpstore
