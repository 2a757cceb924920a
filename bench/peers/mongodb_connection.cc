#include <mongoc/mongoc.h>

#include <memory_resource>

#include "base/error.h"
#include "peers/connection.h"

namespace rpstore::peers {
namespace {

template <typename Object>
using Handle = std::unique_ptr<Object, void (*)(Object*)>;

// Copies the next field, a string or binary data, because the cursor reuses its buffer.
std::string_view CopyNextField(bson_iter_t& fields, std::pmr::memory_resource& arena) {
  RP_CHECK(bson_iter_next(&fields));
  std::uint32_t length = 0;
  const void* source = bson_iter_utf8(&fields, &length);
  if (source == nullptr) {
    const std::uint8_t* bytes = nullptr;
    bson_iter_binary(&fields, nullptr, &length, &bytes);
    source = bytes;
  }
  return {static_cast<char*>(std::memcpy(arena.allocate(length, 1), source, length)), length};
}

class MongodbConnection final : public Connection {
 public:
  explicit MongodbConnection(Handle<mongoc_client_t> client)
      : client_(std::move(client)),
        collection_(mongoc_client_get_collection(client_.get(), "bench", "records"),
                    mongoc_collection_destroy) {}

  Status InsertRecords(std::span<const Mutation> records) override {
    std::vector<Handle<bson_t>> owners;
    std::vector<const bson_t*> documents;
    for (const Mutation& record : records) {
      const auto* value = reinterpret_cast<const std::uint8_t*>(record.value.data());
      owners.emplace_back(BCON_NEW("_id", BCON_UTF8(record.key.c_str()), "v",
                                   BCON_BIN(BSON_SUBTYPE_BINARY, value, record.value.size())),
                          bson_destroy);
      documents.push_back(owners.back().get());
    }
    bson_error_t error;
    if (mongoc_collection_insert_many(collection_.get(), documents.data(), documents.size(),
                                      insert_options_.get(), nullptr, &error) ||
        error.code == MONGOC_ERROR_DUPLICATE_KEY) {
      return Status::Ok();
    }
    return {StatusCode::kOutcomeUnknown, error.message};
  }

  Result<ScanResult> ScanRange(const std::string& from, const std::string& to) override {
    const Handle<bson_t> filter(
        BCON_NEW("_id", "{", "$gte", BCON_UTF8(from.c_str()), "$lt", BCON_UTF8(to.c_str()), "}"),
        bson_destroy);
    const Handle<mongoc_cursor_t> cursor(
        mongoc_collection_find_with_opts(collection_.get(), filter.get(), find_options_.get(),
                                         nullptr),
        mongoc_cursor_destroy);
    const auto arena = std::make_shared<std::pmr::monotonic_buffer_resource>(64 << 10);
    ScanResult result{.buffers = {arena}};
    for (const bson_t* document = nullptr; mongoc_cursor_next(cursor.get(), &document);) {
      bson_iter_t fields;
      RP_CHECK(bson_iter_init(&fields, document));
      result.records.push_back({CopyNextField(fields, *arena), CopyNextField(fields, *arena)});
    }
    if (bson_error_t error; mongoc_cursor_error(cursor.get(), &error)) {
      return MakeError(Status(StatusCode::kUnavailable, error.message));
    }
    return result;
  }

 private:
  Handle<mongoc_client_t> client_;
  Handle<mongoc_collection_t> collection_;
  Handle<bson_t> insert_options_{BCON_NEW("ordered", BCON_BOOL(false)), bson_destroy};
  // The batch size lets every scan finish in one round trip.
  Handle<bson_t> find_options_{
      BCON_NEW("sort", "{", "_id", BCON_INT32(1), "}", "batchSize", BCON_INT32(100'000)),
      bson_destroy};
};

}  // namespace

ConnectionResult ConnectToMongodb(const std::string& address) {
  mongoc_init();
  const std::string uri = fmt::format(
      "mongodb://{}/"
      "?directConnection=true&w=majority&journal=true&readConcernLevel=majority&retryWrites=false",
      address);
  Handle<mongoc_client_t> client(mongoc_client_new(uri.c_str()), mongoc_client_destroy);
  if (client == nullptr) return MakeError(StatusCode::kInvalidArgument, "invalid URI {}", uri);
  // The driver connects at the first command.
  const Handle<bson_t> ping(BCON_NEW("ping", BCON_INT32(1)), bson_destroy);
  if (bson_error_t error;
      !mongoc_client_command_simple(client.get(), "admin", ping.get(), nullptr, nullptr, &error)) {
    return MakeError(Status(StatusCode::kUnavailable, error.message));
  }
  return std::make_unique<MongodbConnection>(std::move(client));
}

}  // namespace rpstore::peers
