#include "protocol/channel.h"

#include "base/error.h"
#include "base/logger.h"
#include "base/upgrade.h"

namespace rpstore {
namespace {

constexpr std::size_t kMaxStackHeadBytes = 8192;

}  // namespace

Result<std::size_t> Channel::SendFrame(const TransportIdentity& self, FrameHeader header,
                                       const OutgoingBody& body) const {
  header.version = version;
  header.cluster_id = self.cluster;
  if (!peer_has_hello) {
    header.hello = {self.node, destination.id, GetHelloVersion(self.supported_version)};
  }
  const std::size_t body_offset = header.GetEncodedSize();
  const std::size_t head_bytes =
      body_offset + (body.message ? body.message->ByteSizeLong() : body.raw_bytes.size());
  std::size_t frame_bytes = head_bytes;
  for (const Slice& slice : body.attachment) frame_bytes += slice.size();
  if (frame_bytes > kMaxFrameBytes) {
    Status status =
        MakeStatus(StatusCode::kUnavailable, "a type {} message of {} bytes exceeds {} bytes",
                   ToInteger(header.type), frame_bytes, kMaxFrameBytes);
    GetLogger().error("{}", status.message());
    return MakeError(std::move(status));
  }
  const auto encode_head = [&](char* buffer) {
    body.raw_bytes.copy(buffer + body_offset, body.raw_bytes.size());
    auto* body_start = reinterpret_cast<std::uint8_t*>(buffer + body_offset);
    if (body.message) body.message->SerializeWithCachedSizesToArray(body_start);
    EncodeFrameHeader(header, frame_bytes - head_bytes, {buffer, head_bytes});
    return std::string_view(buffer, head_bytes);
  };
  if (head_bytes <= kMaxStackHeadBytes) {
    char buffer[kMaxStackHeadBytes];
    connection->Send(encode_head(buffer), body.attachment);
  } else {
    const auto buffer = std::make_shared_for_overwrite<char[]>(head_bytes);
    std::vector<Slice> slices = {Slice(buffer, encode_head(buffer.get()))};
    slices.insert(slices.end(), body.attachment.begin(), body.attachment.end());
    connection->Send({}, slices);
  }
  return frame_bytes;
}

Status Channel::AcceptHeader(const TransportIdentity& self, const FrameHeader& header) {
  if (header.version != kWireVersion) {
    version = header.version;
    return MakeStatus(StatusCode::kUnavailable,
                      "the node has wire version {} and its caller has version {}; all nodes and "
                      "clients must be upgraded together",
                      kWireVersion, header.version);
  }
  if (AreDifferentClusters(self.cluster, header.cluster_id)) {
    return MakeStatus(StatusCode::kUnavailable,
                      "the two sides belong to different clusters, {:016x} and {:016x}",
                      ToInteger(self.cluster), ToInteger(header.cluster_id));
  }
  if (header.hello && !received_hello) {
    const FrameHello& hello = *header.hello;
    if (hello.recipient != NodeId{} && hello.recipient != self.node) {
      return MakeStatus(StatusCode::kUnavailable, "the node there is {:016x}, not {:016x}",
                        ToInteger(self.node), ToInteger(hello.recipient));
    }
    received_hello = true;
    peer_hello_version = hello.sender_version;
    if (connection->GetPeerRole() == Role::kNode) peer_id = hello.sender;
  }
  // The accepting side sends only in answer to a hello. The other side stops sending its hello
  // once it has received one.
  peer_has_hello |= outbound || !header.hello;
  return Status::Ok();
}

Status Channel::CheckPeerRelease(const TransportIdentity& self) const {
  if (peer_hello_version + 1 >= GetHelloVersion(self.supported_version)) return Status::Ok();
  if (peer_id == NodeId{} && !outbound) {
    return {StatusCode::kUnavailable,
            "the client runs release 0.6, which nodes of 0.8 refuse: upgrade the client"};
  }
  return MakeStatus(
      StatusCode::kUnavailable,
      "node {:016x} runs release 0.6, which 0.8 refuses: first upgrade the cluster to "
      "0.7.0 and run `rpstore upgrade finalize`, or stop and upgrade all nodes at once",
      ToInteger(peer_id));
}

Status Channel::CheckPeerSupports(ClusterVersion cluster_version) const {
  if (peer_hello_version >= GetHelloVersion(cluster_version)) return Status::Ok();
  return MakeStatus(StatusCode::kUnavailable,
                    "after `rpstore upgrade finalize`, node {:016x} needs release {} or later",
                    ToInteger(peer_id), GetClusterVersionName(cluster_version));
}

}  // namespace rpstore
