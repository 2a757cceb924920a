#include <arpa/inet.h>
#include <libpq-fe.h>

#include "base/error.h"
#include "peers/connection.h"

namespace rpstore::peers {
namespace {

constexpr Oid kByteaOid = 17;
constexpr int kBinaryFormat = 1;
constexpr const char* kPrepareStatements = R"(
  PREPARE insert_one(bytea, bytea) AS INSERT INTO records VALUES ($1, $2);
  PREPARE insert_many(bytea[], bytea[]) AS INSERT INTO records SELECT unnest($1), unnest($2);
  PREPARE insert_missing(bytea[], bytea[]) AS
    INSERT INTO records SELECT unnest($1), unnest($2) ON CONFLICT DO NOTHING;
  PREPARE scan(bytea, bytea) AS
    SELECT key, value FROM records WHERE key >= $1 AND key < $2 ORDER BY key)";

using QueryResult = std::shared_ptr<PGresult>;

// Encodes one field of every record as a bytea[] parameter in the binary format.
std::string EncodeArray(std::span<const Mutation> records, std::string Mutation::*field) {
  std::string bytes;
  const auto append_integer = [&](std::size_t value) {
    const std::uint32_t big_endian = htonl(value);
    bytes.append(reinterpret_cast<const char*>(&big_endian), sizeof(big_endian));
  };
  // Dimension count, null flag, element type, length, lower bound.
  for (const auto value : std::initializer_list<std::size_t>{1, 0, kByteaOid, records.size(), 1}) {
    append_integer(value);
  }
  for (const Mutation& record : records) {
    append_integer((record.*field).size());
    bytes += record.*field;
  }
  return bytes;
}

class PostgresqlConnection final : public Connection {
 public:
  explicit PostgresqlConnection(const std::string& uri)
      : connection_(PQconnectdb(uri.c_str()), PQfinish) {}

  Result<QueryResult> PrepareStatements() {
    return CheckResult(PQexec(connection_.get(), kPrepareStatements));
  }

  Status InsertRecords(std::span<const Mutation> records) override {
    auto result = records.size() == 1
                      ? ExecuteStatement("insert_one", records[0].key, records[0].value)
                      : InsertArrays("insert_many", records);
    // ON CONFLICT slows every insert, so it is used only to repeat one that failed.
    if (!result) result = InsertArrays("insert_missing", records);
    return result ? Status::Ok() : result.error();
  }

  Result<ScanResult> ScanRange(const std::string& from, const std::string& to) override {
    return ExecuteStatement("scan", from, to).map([](const QueryResult& rows) {
      const auto get_field = [&](int row, int column) {
        return std::string_view(PQgetvalue(rows.get(), row, column),
                                PQgetlength(rows.get(), row, column));
      };
      const int row_count = PQntuples(rows.get());
      ScanResult result{.buffers = {rows}};
      result.records.reserve(row_count);
      for (int row = 0; row < row_count; ++row)
        result.records.push_back({get_field(row, 0), get_field(row, 1)});
      return result;
    });
  }

 private:
  Result<QueryResult> InsertArrays(const char* name, std::span<const Mutation> records) {
    return ExecuteStatement(name, EncodeArray(records, &Mutation::key),
                            EncodeArray(records, &Mutation::value));
  }

  Result<QueryResult> ExecuteStatement(const char* name, const std::string& first,
                                       const std::string& second) {
    const char* const values[] = {first.data(), second.data()};
    const int lengths[] = {static_cast<int>(first.size()), static_cast<int>(second.size())};
    const int formats[] = {kBinaryFormat, kBinaryFormat};
    return CheckResult(
        PQexecPrepared(connection_.get(), name, 2, values, lengths, formats, kBinaryFormat));
  }

  Result<QueryResult> CheckResult(PGresult* owned_result) {
    QueryResult result(owned_result, PQclear);
    const ExecStatusType status = PQresultStatus(result.get());
    if (status == PGRES_COMMAND_OK || status == PGRES_TUPLES_OK) return result;
    return MakeError(Status(StatusCode::kOutcomeUnknown, PQerrorMessage(connection_.get())));
  }

  std::unique_ptr<PGconn, decltype(&PQfinish)> connection_;
};

}  // namespace

ConnectionResult ConnectToPostgresql(const std::string& address) {
  auto connection = std::make_unique<PostgresqlConnection>(
      fmt::format("postgresql://bench@{}/postgres?sslmode=disable&gssencmode=disable", address));
  if (const auto result = connection->PrepareStatements(); !result)
    return MakeError(result.error());
  return connection;
}

}  // namespace rpstore::peers
