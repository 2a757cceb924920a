// Decodes arbitrary bytes as a transport frame, and its body as a status.

#include "base/error.h"
#include "protocol/frame.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (const auto frame = rpstore::DecodeFrame(rpstore::Slice(std::string(data, data + size)))) {
    RP_CHECK(frame->header.GetEncodedSize() + frame->body.size() + frame->attachment.size() ==
             size);
    RP_CHECK(!rpstore::DecodeStatus(frame->body.view()).ok());
  }
  return 0;
}
