#pragma once

#include <string>
#include <vector>

#include "raft/message.h"
#include "raft/raft.pb.h"

namespace rpstore::raft {

// Every decoder validates its input and returns kCorruption if it is malformed. Decoded payloads
// are copies, so the log retains no network or file buffer.

// Appends the entries' payloads to `attachment` without copying them.
void EncodeMessage(const Message& message, wire::RaftMessage& encoded,
                   std::vector<Slice>& attachment);
// Removes this message's payloads from the front of `attachment`, so the messages of one batch
// must all be decoded, in order.
Result<Message> DecodeMessage(const wire::RaftMessage& encoded, std::string_view& attachment);

// Returns the parts of one WAL record. DecodeLogWrite takes their concatenation.
std::vector<Slice> EncodeLogWrite(const LogWrite& write);
Result<LogWrite> DecodeLogWrite(std::string_view record);

std::string EncodeDurableState(const DurableState& state);
Result<DurableState> DecodeDurableState(std::string_view bytes);

wire::RaftLogBase EncodeLogBase(const LogBase& base);
Result<LogBase> DecodeLogBase(const wire::RaftLogBase& encoded);
wire::RaftTermHistory EncodeTermHistory(const TermHistory& history);
Result<TermHistory> DecodeTermHistory(const wire::RaftTermHistory& encoded);

// The payloads of kConfiguration and kVerification entries.
Slice EncodeConfiguration(const Configuration& configuration);
Result<Configuration> DecodeConfiguration(std::string_view payload);
Slice EncodeVerificationEntry(const VerificationEntry& entry);
Result<VerificationEntry> DecodeVerificationEntry(std::string_view payload);

}  // namespace rpstore::raft
