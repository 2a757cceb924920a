#include "bucket/leader/pending_write.h"

#include "base/ids.h"

namespace rpstore::bucket {

void PendingWrite::RecordFailure(std::size_t index, const MutationStatus& status) {
  reports_time |= status.reports_time;
  has_expired_keys |= status.is_key_expired;
  if (message == nullptr || index < message_index) {
    message = status.message;
    message_index = index;
  }
}

void PendingWrite::DecideRemaining(const MutationStatus& status) {
  for (std::size_t index = 0; (index = FindUndecided(index)) < codes.size();) {
    Decide(index, status);
  }
}

void PendingWrite::FillReply(wire::WriteReply& reply) const {
  for (const std::optional<StatusCode>& code : codes) reply.add_codes(ToInteger(*code));
  if (message != nullptr) reply.set_message(message);
  reply.set_has_expired_keys(has_expired_keys);
  reply.set_has_only_unpacked_blocks(has_only_unpacked_blocks);
  reply.set_is_deadline_refused(is_deadline_refused);
}

}  // namespace rpstore::bucket
