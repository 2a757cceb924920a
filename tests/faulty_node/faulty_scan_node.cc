// A scripted node for tests/cluster/test_scan_errors.py, with the real HTTP API in front of it.
//
//   faulty_scan_node ADDRESS HTTP_ADDRESS HTTP_TIMEOUT
//
// Every prefix "MODE/CODE/INDEX/" holds the keys "0" to "3", one per piece, and reading piece INDEX
// fails with the status CODE. MODE is "piece" to refuse that piece, "call" to refuse each request
// that starts with it, or "transient" to refuse the piece every second time. The HTTP handler of
// the path "/throw" throws an exception, and the node answers no operator command.

#include <absl/strings/str_split.h>

#include <map>
#include <new>

#include "base/error.h"
#include "base/units.h"
#include "format/block_builder.h"
#include "http/api.h"
#include "http/http_server.h"
#include "protocol/transport.h"
#include "routing/wire_conversion.h"
#include "runtime/event_loop.h"

namespace rpstore {
namespace {

constexpr int kPieceCount = 4;
constexpr std::string_view kErrorMessage = "injected error";

void AnswerScan(Transport& transport, const Incoming& incoming,
                std::map<std::string, int>& read_counts) {
  wire::ScanRequest request;
  RP_CHECK(incoming.ParseBody(request) && request.intervals_size() == 1);
  const KeyRange interval = FromWire(request.intervals(0));
  const std::vector<std::string> fields = absl::StrSplit(interval.low, '/');
  const std::string prefix = fmt::format("{}/{}/{}/", fields.at(0), fields.at(1), fields.at(2));
  const std::string& mode = fields[0];
  const int code = std::stoi(fields[1]);

  wire::ScanReply reply;
  std::vector<Slice> attachment;
  for (int index = 0; index < kPieceCount; ++index) {
    const std::string key = prefix + std::to_string(index);
    const KeyRange range = interval.Intersect(
        {index == 0 ? "" : key,
         index + 1 == kPieceCount ? GetEndKey() : prefix + std::to_string(index + 1)});
    if (range.empty()) continue;
    const bool is_refused =
        index == std::stoi(fields[2]) && (mode != "transient" || read_counts[prefix]++ % 2 == 0);
    if (is_refused && mode == "call") continue;
    wire::ScanPiece& piece = *reply.add_pieces();
    ToWire(range, *piece.mutable_range());
    if (is_refused) {
      piece.set_code(code);
      piece.set_message(std::string(kErrorMessage));
      continue;
    }
    const Entry entry{key, "value"};
    const BlockRun run{range, EncodeBlocks({&entry, 1})};
    ToWire(run, *piece.add_runs());
    attachment.push_back(run.blocks.front());
  }
  if (!reply.pieces().empty()) return transport.Reply(incoming.reply_token, reply, attachment);
  transport.ReplyError(incoming.reply_token,
                       {static_cast<StatusCode>(code), std::string(kErrorMessage)});
}

void RunNode(const std::string& address, const std::string& http_address, Duration http_timeout) {
  const std::unique_ptr<EventLoop> loop = EventLoop::Create({}).value();
  const std::unique_ptr<Transport> transport = Transport::Create(*loop, {.self = NodeId{1}});
  RP_CHECK(transport->Listen(address).ok());
  std::map<std::string, int> read_counts;
  transport->SetHandler(MessageType::kScan, [&](const Incoming& incoming) {
    AnswerScan(*transport, incoming, read_counts);
  });
  transport->SetHandler(MessageType::kInspect, [](const Incoming& /*incoming*/) {});
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(http_timeout);
  auto client = Client::Open({.seeds = {address}, .timeout = timeout}).value();
  const auto check_upgrade = [](ClusterVersion /*required*/, std::string_view /*feature*/) {
    return Status::Ok();
  };
  const auto handle_request = [api = CreateApiHandler(std::move(client), check_upgrade)](
                                  HttpRequest request, Responder respond) {
    if (request.path == "/throw") throw std::bad_alloc();
    api(std::move(request), std::move(respond));
  };
  const auto http_server = HttpServer::Start({http_address}, handle_request).value();
  fmt::print(stderr, "listening\n");
  loop->Run();
}

}  // namespace
}  // namespace rpstore

int main(int argument_count, char** arguments) {
  RP_CHECK(argument_count == 4);
  rpstore::RunNode(arguments[1], arguments[2], rpstore::ParseDuration(arguments[3]).value());
}
