#include "raft/codec.h"

#include <boost/endian/conversion.hpp>

#include "base/error.h"

namespace rpstore::raft {
namespace {

using EncodedPeers = google::protobuf::RepeatedPtrField<wire::RaftConfiguration::Peer>;
using EncodedIds = google::protobuf::RepeatedField<std::uint64_t>;

constexpr int kNumbersPerEntry = 3;
// A stored record is a 32-bit little-endian header size, a RaftRecord and the entries' payloads.
constexpr std::size_t kHeaderSizeBytes = 4;

tl::unexpected<Status> MakeMalformedError(std::string_view part) {
  return MakeError(StatusCode::kCorruption, "malformed Raft {}", part);
}

void EncodePeers(const std::vector<Peer>& peers, EncodedPeers& encoded) {
  for (const Peer& peer : peers) {
    wire::RaftConfiguration::Peer& added = *encoded.Add();
    added.set_id(ToInteger(peer.id));
    added.set_address(peer.address);
  }
}

std::vector<Peer> DecodePeers(const EncodedPeers& encoded) {
  std::vector<Peer> peers;
  for (const auto& peer : encoded) peers.push_back({NodeId{peer.id()}, peer.address()});
  return peers;
}

std::vector<NodeId> DecodeNodeIds(const EncodedIds& encoded) {
  std::vector<NodeId> nodes;
  for (const std::uint64_t id : encoded) nodes.push_back(NodeId{id});
  return nodes;
}

wire::RaftPosition ToWire(LogPosition position) {
  wire::RaftPosition encoded;
  encoded.set_term(ToInteger(position.term));
  encoded.set_index(ToInteger(position.index));
  return encoded;
}

LogPosition FromWire(const wire::RaftPosition& encoded) {
  return {Term{encoded.term()}, LogIndex{encoded.index()}};
}

wire::RaftConfiguration ToWire(const Configuration& configuration) {
  wire::RaftConfiguration encoded;
  EncodePeers(configuration.voters, *encoded.mutable_voters());
  EncodePeers(configuration.outgoing_voters, *encoded.mutable_outgoing_voters());
  EncodePeers(configuration.learners, *encoded.mutable_learners());
  return encoded;
}

Configuration FromWire(const wire::RaftConfiguration& encoded) {
  return {DecodePeers(encoded.voters()), DecodePeers(encoded.outgoing_voters()),
          DecodePeers(encoded.learners())};
}

wire::RaftReplicaId ToWire(const ReplicaId& replica) {
  wire::RaftReplicaId encoded;
  encoded.set_node(ToInteger(replica.node));
  encoded.set_incarnation(ToInteger(replica.incarnation));
  return encoded;
}

wire::RaftHardState ToWire(const HardState& state) {
  wire::RaftHardState encoded;
  encoded.set_term(ToInteger(state.term));
  *encoded.mutable_vote() = ToWire(state.vote);
  for (const NodeId node : state.fenced) encoded.add_fenced(ToInteger(node));
  for (const NodeId node : state.provisionally_fenced)
    encoded.add_provisionally_fenced(ToInteger(node));
  encoded.set_may_have_lost_entries(state.may_have_lost_entries);
  for (const NodeId node : state.committed_fences) encoded.add_committed_fences(ToInteger(node));
  return encoded;
}

HardState FromWire(const wire::RaftHardState& encoded) {
  return {Term{encoded.term()},
          {NodeId{encoded.vote().node()}, Incarnation{encoded.vote().incarnation()}},
          DecodeNodeIds(encoded.fenced()),
          DecodeNodeIds(encoded.provisionally_fenced()),
          encoded.may_have_lost_entries(),
          DecodeNodeIds(encoded.committed_fences())};
}

// `Parent` is RaftMessage or RaftRecord.
template <typename Parent>
void EncodeEntries(const std::vector<Entry>& entries, Parent& parent,
                   std::vector<Slice>& payloads) {
  if (entries.empty()) return;
  wire::RaftEntries& encoded = *parent.mutable_entries();
  encoded.set_first_index(ToInteger(entries.front().position.index));
  encoded.mutable_headers()->Reserve(kNumbersPerEntry * static_cast<int>(entries.size()));
  for (const Entry& entry : entries) {
    encoded.add_headers(ToInteger(entry.position.term));
    encoded.add_headers(ToInteger(entry.type));
    encoded.add_headers(entry.payload.size());
    if (!entry.payload.empty()) payloads.push_back(entry.payload);
  }
}

Result<std::vector<Entry>> DecodeEntries(const wire::RaftEntries& encoded,
                                         std::string_view& payloads) {
  if (encoded.headers_size() % kNumbersPerEntry != 0) return MakeMalformedError("entry list");
  std::vector<Entry> entries;
  entries.reserve(encoded.headers_size() / kNumbersPerEntry);
  for (int offset = 0; offset < encoded.headers_size(); offset += kNumbersPerEntry) {
    const std::uint64_t type = encoded.headers(offset + 1);
    const std::uint64_t size = encoded.headers(offset + 2);
    if (type > ToInteger(EntryType::kVerification) || size > payloads.size()) {
      return MakeMalformedError("entry header");
    }
    Entry entry{{Term{encoded.headers(offset)}, LogIndex{encoded.first_index() + entries.size()}},
                static_cast<EntryType>(type),
                Slice(std::string(payloads.substr(0, size)))};
    payloads.remove_prefix(size);
    if (entry.type == EntryType::kConfiguration && !DecodeConfiguration(entry.payload.view())) {
      return MakeMalformedError("configuration entry");
    }
    if (entry.type == EntryType::kVerification && !DecodeVerificationEntry(entry.payload.view())) {
      return MakeMalformedError("verification entry");
    }
    entries.push_back(std::move(entry));
  }
  return entries;
}

bool StartsAfter(const std::vector<Entry>& entries, LogPosition previous) {
  return entries.empty() || entries.front().position.index == previous.index + 1;
}

std::vector<Slice> EncodeRecord(wire::RaftRecord& header, const std::vector<Entry>& entries) {
  std::vector<Slice> parts;
  parts.reserve(1 + entries.size());
  parts.emplace_back();
  EncodeEntries(entries, header, parts);
  std::string prefix(kHeaderSizeBytes, '\0');
  header.AppendToString(&prefix);
  boost::endian::store_little_u32(reinterpret_cast<unsigned char*>(prefix.data()),
                                  prefix.size() - kHeaderSizeBytes);
  parts.front() = Slice(std::move(prefix));
  return parts;
}

Result<std::vector<Entry>> DecodeRecord(std::string_view bytes, wire::RaftRecord& header) {
  if (bytes.size() < kHeaderSizeBytes) return MakeMalformedError("record size");
  const std::uint32_t header_bytes =
      boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(bytes.data()));
  bytes.remove_prefix(kHeaderSizeBytes);
  if (header_bytes > bytes.size() ||
      !header.ParseFromArray(bytes.data(), static_cast<int>(header_bytes))) {
    return MakeMalformedError("record header");
  }
  bytes.remove_prefix(header_bytes);
  return DecodeEntries(header.entries(), bytes);
}

}  // namespace

void EncodeMessage(const Message& message, wire::RaftMessage& encoded,
                   std::vector<Slice>& attachment) {
  encoded.set_kind(ToInteger(message.kind));
  encoded.set_from_node(ToInteger(message.from.node));
  encoded.set_from_incarnation(ToInteger(message.from.incarnation));
  encoded.set_to(ToInteger(message.to));
  encoded.set_term(ToInteger(message.term));
  encoded.set_verified(message.verified);
  EncodeVerification(message.verification, encoded);
  encoded.set_position_term(ToInteger(message.position.term));
  encoded.set_position_index(ToInteger(message.position.index));
  encoded.set_checksum(message.checksum);
  encoded.set_commit_term(ToInteger(message.commit.term));
  encoded.set_commit_index(ToInteger(message.commit.index));
  EncodeEntries(message.entries, encoded, attachment);
  encoded.set_idle(message.idle);
  encoded.set_rejected(message.rejected);
  encoded.set_rejected_index(ToInteger(message.rejected_index));
  encoded.set_needs_verification(message.needs_verification);
  encoded.set_is_port_blocked(message.is_port_blocked);
  encoded.set_candidate_incarnation(ToInteger(message.candidate_incarnation));
  for (const NodeId node : message.fenced) encoded.add_fenced(ToInteger(node));
  for (const NodeId node : message.provisionally_fenced)
    encoded.add_provisionally_fenced(ToInteger(node));
  for (const NodeId node : message.committed_fences) encoded.add_committed_fences(ToInteger(node));
}

Result<Message> DecodeMessage(const wire::RaftMessage& encoded, std::string_view& attachment) {
  Result<std::vector<Entry>> entries = DecodeEntries(encoded.entries(), attachment);
  if (!entries) return MakeError(entries.error());
  const LogPosition position{Term{encoded.position_term()}, LogIndex{encoded.position_index()}};
  if (encoded.kind() > ToInteger(MessageKind::kSuperseded) || !StartsAfter(*entries, position)) {
    return MakeMalformedError("message");
  }
  return Message{
      .kind = static_cast<MessageKind>(encoded.kind()),
      .from = {NodeId{encoded.from_node()}, Incarnation{encoded.from_incarnation()}},
      .to = NodeId{encoded.to()},
      .term = Term{encoded.term()},
      .verified = encoded.verified(),
      .verification = DecodeVerification(encoded),
      .position = position,
      .checksum = encoded.checksum(),
      .commit = {Term{encoded.commit_term()}, LogIndex{encoded.commit_index()}},
      .entries = std::move(*entries),
      .idle = encoded.idle(),
      .rejected = encoded.rejected(),
      .rejected_index = LogIndex{encoded.rejected_index()},
      .needs_verification = encoded.needs_verification(),
      .is_port_blocked = encoded.is_port_blocked(),
      .candidate_incarnation = Incarnation{encoded.candidate_incarnation()},
      .fenced = DecodeNodeIds(encoded.fenced()),
      .provisionally_fenced = DecodeNodeIds(encoded.provisionally_fenced()),
      .committed_fences = DecodeNodeIds(encoded.committed_fences()),
  };
}

std::vector<Slice> EncodeLogWrite(const LogWrite& write) {
  wire::RaftRecord header;
  if (write.hard_state) *header.mutable_hard_state() = ToWire(*write.hard_state);
  header.set_commit_index(ToInteger(write.commit_index));
  header.set_marks_possible_loss(write.marks_possible_loss);
  return EncodeRecord(header, write.entries);
}

Result<LogWrite> DecodeLogWrite(std::string_view record) {
  wire::RaftRecord header;
  return DecodeRecord(record, header).map([&](std::vector<Entry> entries) {
    LogWrite write{.entries = std::move(entries),
                   .commit_index = LogIndex{header.commit_index()},
                   .marks_possible_loss = header.marks_possible_loss()};
    if (header.has_hard_state()) write.hard_state = FromWire(header.hard_state());
    return write;
  });
}

std::string EncodeDurableState(const DurableState& state) {
  wire::RaftRecord header;
  *header.mutable_hard_state() = ToWire(state.hard_state);
  *header.mutable_base() = EncodeLogBase(state.base);
  header.set_commit_index(ToInteger(state.commit_index));
  std::string bytes;
  for (const Slice& part : EncodeRecord(header, state.entries)) bytes += part.view();
  return bytes;
}

Result<DurableState> DecodeDurableState(std::string_view bytes) {
  wire::RaftRecord header;
  Result<std::vector<Entry>> entries = DecodeRecord(bytes, header);
  Result<LogBase> base = DecodeLogBase(header.base());
  if (!entries || !base || !StartsAfter(*entries, base->position)) {
    return MakeMalformedError("checkpoint");
  }
  return DurableState{FromWire(header.hard_state()), std::move(*base), std::move(*entries),
                      LogIndex{header.commit_index()}};
}

wire::RaftLogBase EncodeLogBase(const LogBase& base) {
  wire::RaftLogBase encoded;
  *encoded.mutable_position() = ToWire(base.position);
  *encoded.mutable_configuration() = ToWire(base.configuration);
  encoded.set_configuration_index(ToInteger(base.configuration_index));
  for (const auto& [node, verification] : base.verification_records) {
    wire::RaftVerificationRecord& record = *encoded.add_verification_records();
    record.set_node(ToInteger(node));
    EncodeVerification(verification, record);
  }
  *encoded.mutable_term_history() = EncodeTermHistory(base.term_history);
  encoded.set_checksum(base.checksum);
  return encoded;
}

Result<LogBase> DecodeLogBase(const wire::RaftLogBase& encoded) {
  LogBase base{FromWire(encoded.position()), FromWire(encoded.configuration()),
               LogIndex{encoded.configuration_index()}};
  if (base.configuration_index > base.position.index) return MakeMalformedError("log base");
  for (const wire::RaftVerificationRecord& record : encoded.verification_records()) {
    base.verification_records[NodeId{record.node()}] = DecodeVerification(record);
  }
  Result<TermHistory> history = DecodeTermHistory(encoded.term_history());
  if (!history) return MakeError(history.error());
  if (!history->starts().empty() && (history->starts().back().term != base.position.term ||
                                     history->starts().back().index > base.position.index)) {
    return MakeMalformedError("log base");
  }
  base.term_history = std::move(*history);
  base.checksum = encoded.checksum();
  return base;
}

wire::RaftTermHistory EncodeTermHistory(const TermHistory& history) {
  wire::RaftTermHistory encoded;
  for (const LogPosition start : history.starts()) *encoded.add_starts() = ToWire(start);
  return encoded;
}

Result<TermHistory> DecodeTermHistory(const wire::RaftTermHistory& encoded) {
  std::vector<LogPosition> starts;
  for (const wire::RaftPosition& start : encoded.starts()) {
    if (!starts.empty() && LogIndex{start.index()} <= starts.back().index) {
      return MakeMalformedError("term history");
    }
    starts.push_back(FromWire(start));
  }
  return TermHistory(std::move(starts));
}

Slice EncodeConfiguration(const Configuration& configuration) {
  return Slice(ToWire(configuration).SerializeAsString());
}

Result<Configuration> DecodeConfiguration(std::string_view payload) {
  wire::RaftConfiguration encoded;
  if (!encoded.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
    return MakeMalformedError("configuration");
  }
  return FromWire(encoded);
}

// Compatibility with 0.6.0: it compares the payload of an entry that is not recorded, byte for
// byte, with its own RaftReplicaId.
Slice EncodeVerificationEntry(const VerificationEntry& entry) {
  wire::RaftVerificationEntry encoded;
  encoded.set_node(ToInteger(entry.replica.node));
  encoded.set_incarnation(ToInteger(entry.replica.incarnation));
  encoded.set_is_recorded(entry.is_recorded);
  if (entry.earlier_position) *encoded.mutable_earlier_position() = ToWire(*entry.earlier_position);
  return Slice(encoded.SerializeAsString());
}

Result<VerificationEntry> DecodeVerificationEntry(std::string_view payload) {
  wire::RaftVerificationEntry encoded;
  if (!encoded.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
    return MakeMalformedError("verification entry");
  }
  VerificationEntry entry{{NodeId{encoded.node()}, Incarnation{encoded.incarnation()}},
                          encoded.is_recorded()};
  if (encoded.has_earlier_position()) entry.earlier_position = FromWire(encoded.earlier_position());
  return entry;
}

}  // namespace rpstore::raft
