// The C++ interface in test_selections.py. Usage: selection_client SEEDS [NAME VALUE]...
// Prints a query's column names and then its first column, one per line. With `cursor`, it prints
// the next cursor and then the changed keys. An error gives exit status 2.

#include <exception>
#include <iostream>
#include <optional>
#include <string>
#include <vector>

#include "rpstore/client.h"
#include "rpstore/query.h"

namespace rpstore {
namespace {

Status PrintQuery(Client& client, const QueryOptions& options) {
  const Result<QueryResult> result = client.Query(options);
  if (!result) return result.error();
  for (const ColumnSchema& column : result->schema) std::cout << column.name << '\t';
  std::cout << '\n';
  for (const ColumnBatch& batch : result->batches) {
    for (std::size_t row = 0; row < batch.row_count; ++row)
      std::cout << batch.columns.front().GetBytes(row) << '\n';
  }
  return Status::Ok();
}

Status PrintChanges(Client& client, const ChangeOptions& options) {
  std::string keys;
  const ChangeEnd end = client.ReadChanges(options, [&](const ChangeBatch& batch) {
    for (const Record& record : batch.records) keys.append(record.key) += '\n';
    return true;
  });
  std::cout << end.cursor << '\n' << keys;
  return end.status;
}

Status RunSelection(const std::vector<std::string>& arguments) {
  const auto client = Client::Open({.seeds = {arguments.at(1)}});
  if (!client) return client.error();
  QueryOptions options;
  RouteSelection& routes = options.scan.routes.emplace();
  std::optional<std::string> cursor;
  for (std::size_t index = 2; index + 1 < arguments.size(); index += 2) {
    const std::string& name = arguments[index];
    const std::string& value = arguments[index + 1];
    if (name == "route") routes.routes = std::vector{value};
    if (name == "since_us") routes.since = Timestamp(Timestamp::duration(std::stoll(value)));
    if (name == "require_time") options.scan.require_time = true;
    if (name == "column") options.columns.push_back(value);
    if (name == "cursor") cursor = value;
    if (name != "where") continue;
    const Result<Condition> condition = ParseCondition(value);
    if (!condition) return condition.error();
    options.scan.where.push_back(*condition);
  }
  if (cursor) return PrintChanges(**client, ChangeOptions::ForScan(options.scan, {}, *cursor));
  return PrintQuery(**client, options);
}

}  // namespace
}  // namespace rpstore

int main(int argc, char** argv) try {
  const rpstore::Status status = rpstore::RunSelection({argv, argv + argc});
  if (status.ok()) return 0;
  std::cerr << status.message() << '\n';
  return 2;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
