#include "client/write/request_builder.h"

#include "protocol/block_mutations.h"

namespace rpstore::client {
namespace {

constexpr std::uint64_t kMaxCombinedAgeMicroseconds = 5'000'000;

std::uint64_t GetWallTimeMicroseconds(const Runtime& runtime) {
  return runtime.GetWallTime().time_since_epoch() / std::chrono::microseconds(1);
}

void SwapKeyAndValue(Mutation& mutation, wire::Mutation& message) {
  message.mutable_key()->swap(mutation.key);
  if (mutation.kind != Mutation::Kind::kErase) message.mutable_value()->swap(mutation.value);
}

}  // namespace

bool RequestBuilder::CanCombine(const WritePart& part) const {
  return part.batch->erasure == nullptr && !part.history.needs_own_request &&
         (!part.history.unanswered ||
          GetClusterTimeMicroseconds() - part.history.first_send_time_us <
              kMaxCombinedAgeMicroseconds);
}

int RequestBuilder::MoveMutations(std::span<WritePart> parts, BlockEncoder* encoder,
                                  wire::WriteRequest& request) {
  const std::uint64_t now_us = GetClusterTimeMicroseconds();
  std::uint64_t oldest_time_us = UINT64_MAX;
  std::uint64_t newest_time_us = 0;
  std::size_t record_count = 0;
  for (WritePart& part : parts) {
    auto& [batch, indexes, history] = part;
    record_count += indexes.size();
    if (!history.unanswered) {
      history.first_send_time_us = now_us;
      history.lease = sequences_.LeaseSequences(indexes.size());
      std::uint64_t sequence = history.lease->first;
      for (const std::uint32_t index : indexes) batch->sequences[index] = sequence++;
    }
    oldest_time_us = std::min(oldest_time_us, history.first_send_time_us);
    newest_time_us = std::max(newest_time_us, history.first_send_time_us);
    if (encoder != nullptr && BlockEncoder::CanEncode(part)) {
      runtime_.HitProbe("client.blocks_sent");
      encoder->EncodePart(part, *request.add_mutations());
      continue;
    }
    for (const std::uint32_t index : indexes) {
      wire::Mutation& message = *request.add_mutations();
      message.set_kind(static_cast<wire::Mutation::Kind>(batch->mutations[index].kind));
      message.set_sequence(batch->erasure != nullptr ? history.lease->first
                                                     : batch->sequences[index]);
      if (batch->erasure != nullptr) message.set_excluded_slots((~batch->erasure->slots).bits());
      SwapKeyAndValue(batch->mutations[index], message);
    }
  }
  request.set_client_id(client_id_);
  request.set_first_send_time_us(oldest_time_us);
  request.set_first_send_span_us(newest_time_us - oldest_time_us);
  sequences_.DescribeFinishedSequences(request);
  return static_cast<int>(record_count);
}

void RequestBuilder::RestoreMutations(std::span<WritePart> parts, wire::WriteRequest& request) {
  auto message = request.mutable_mutations()->begin();
  for (const WritePart& part : parts) {
    if (HasBlocks(*message)) {
      ++message;
      continue;
    }
    for (const std::uint32_t index : part.indexes) {
      SwapKeyAndValue(part.batch->mutations[index], *message++);
    }
  }
}

void RequestBuilder::CorrectClock(std::uint64_t server_time_us) {
  runtime_.HitProbe("client.clock_corrected");
  clock_offset_us_ = server_time_us - GetWallTimeMicroseconds(runtime_);
}

std::uint64_t RequestBuilder::GetClusterTimeMicroseconds() const {
  return clock_offset_us_ ? GetWallTimeMicroseconds(runtime_) + *clock_offset_us_
                          : transport_.GetCorrectedTimeUs();
}

}  // namespace rpstore::client
