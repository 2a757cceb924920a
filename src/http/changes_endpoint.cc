// The endpoint GET /v1/changes.

#include <boost/asio/post.hpp>

#include "base/error.h"
#include "client/changes/change_page.h"
#include "http/endpoints.h"
#include "http/scan_request.h"
#include "transfer/change_format.h"

namespace rpstore {
namespace {

// A page ends with the batch that reaches this size.
constexpr std::size_t kPageBytes = std::size_t{4} << 20;

// Collects one page. If the memory budget is exhausted, it asks the server to repeat the request
// with a reservation, which is safe because reading a window does not consume it.
class ChangesCall {
 public:
  ChangesCall(ApiCall& call, std::optional<std::chrono::milliseconds> timeout)
      : memory_(call.request.memory), respond_(call.respond), timeout_(timeout) {}

  bool AddBatch(ChangeBatch batch) {
    const bool has_room = page_.AddBatch(std::move(batch));
    return ReserveMemory(2 * page_.size_bytes()) && has_room;
  }

  bool IsLarge() const { return page_.size_bytes() > kMaxInlineBytes; }

  void SendResponse(ChangeEnd end) {
    CatchException(respond_, /*is_write=*/false, [&] { respond_(BuildResponse(std::move(end))); });
  }

 private:
  bool ReserveMemory(std::size_t size_bytes) {
    if (!memory_->TryGrowTo(size_bytes)) refused_bytes_ = size_bytes;
    return refused_bytes_ == 0;
  }

  HttpResponse BuildResponse(ChangeEnd end) {
    client::ChangePage page = std::move(page_);
    if (const Status status = page.Finish(std::move(end)); !status.ok()) {
      return MakeErrorResponse(status);
    }
    if (refused_bytes_ == 0) {
      HttpResponse response;
      AppendChangeObject(page.batch(), page.is_complete(), response.body);
      response.body += '\n';
      if (ReserveMemory(page.size_bytes() + response.body.size())) return response;
    }
    if (refused_bytes_ <= memory_->GetMaxBytes()) {
      return {.memory_demand = MemoryDemand{2 * refused_bytes_, timeout_}};
    }
    return MakeErrorResponse(
        {StatusCode::kOverloaded, "a page exceeds the memory that this node has for one response"});
  }

  const std::shared_ptr<MemoryReservation> memory_;
  const Responder respond_;
  const std::optional<std::chrono::milliseconds> timeout_;
  client::ChangePage page_{std::min(kPageBytes, memory_->GetMaxBytes() / 16)};
  std::size_t refused_bytes_ = 0;
};

}  // namespace

Status ReadChanges(ApiCall& call) {
  const Fields& fields = call.request.parameters;
  ResolvedScanQuery query;
  RP_RETURN_IF_ERROR(ResolveScanRequest(call.request, /*counts_only=*/false, query));
  const Result<Shard> shard = ParseShard(FindField(fields, "shard").value_or("0/1"));
  if (!shard) return shard.error();
  // An unset variable in a script must not start the whole range again.
  if (FindField(fields, "cursor") == "") {
    return {StatusCode::kInvalidArgument, "cursor is empty; omit it to read every record"};
  }
  query.options.stop_token = call.request.stop_token;
  const auto changes = std::make_shared<ChangesCall>(call, query.options.timeout);
  call.client.ReadChangesAsync(
      ChangeOptions::ForScan(query.options, *shard, FindField(fields, "cursor").value_or("")),
      [changes](ChangeBatch batch) { return changes->AddBatch(std::move(batch)); },
      [changes, &bulk_thread = call.bulk_thread](const ChangeEnd& end) {
        if (!changes->IsLarge()) return changes->SendResponse(end);
        boost::asio::post(bulk_thread, [changes, end] { changes->SendResponse(end); });
      });
  return Status::Ok();
}

}  // namespace rpstore
