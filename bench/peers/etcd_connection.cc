#include <grpcpp/create_channel.h>

#include "base/error.h"
#include "etcd.grpc.pb.h"
#include "peers/connection.h"

namespace rpstore::peers {
namespace {

class EtcdConnection final : public Connection {
 public:
  explicit EtcdConnection(const std::shared_ptr<grpc::Channel>& channel) : stub_(channel) {}

  // Blind puts, which cost etcd less than a conditional insert would.
  Status InsertRecords(std::span<const Mutation> records) override {
    etcdserverpb::TxnRequest request;
    for (const Mutation& record : records) {
      etcdserverpb::PutRequest& put = *request.add_success()->mutable_put();
      put.set_key(record.key);
      put.set_value(record.value);
    }
    grpc::ClientContext context;
    etcdserverpb::IgnoredResponse response;
    const grpc::Status status = records.size() == 1
                                    ? stub_.Put(&context, request.success(0).put(), &response)
                                    : stub_.Txn(&context, request, &response);
    return status.ok() ? Status::Ok() : Status(StatusCode::kOutcomeUnknown, status.error_message());
  }

  Result<ScanResult> ScanRange(const std::string& from, const std::string& to) override {
    etcdserverpb::RangeRequest request;
    request.set_key(from);
    request.set_range_end(to);
    const auto arena = std::make_shared<google::protobuf::Arena>();
    auto* response =
        google::protobuf::Arena::CreateMessage<etcdserverpb::RangeResponse>(arena.get());
    grpc::ClientContext context;
    if (const grpc::Status status = stub_.Range(&context, request, response); !status.ok()) {
      return MakeError(Status(StatusCode::kUnavailable, status.error_message()));
    }
    ScanResult result{.buffers = {arena}};
    result.records.reserve(response->kvs_size());
    for (const auto& pair : response->kvs()) result.records.push_back({pair.key(), pair.value()});
    return result;
  }

 private:
  etcdserverpb::KV::Stub stub_;
};

}  // namespace

// gRPC multiplexes all channels to one address over one socket, which favours etcd.
ConnectionResult ConnectToEtcd(const std::string& address) {
  grpc::ChannelArguments arguments;
  arguments.SetMaxReceiveMessageSize(-1);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  return std::make_unique<EtcdConnection>(
      grpc::CreateCustomChannel(address, grpc::InsecureChannelCredentials(), arguments));
}

}  // namespace rpstore::peers
