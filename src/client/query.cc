// The Query methods of Client.

#include "rpstore/query.h"

#include <memory>
#include <utility>

#include "base/error.h"
#include "base/time_zone.h"
#include "client/client_workers.h"
#include "query/group_counter.h"
#include "query/typed_columns.h"

namespace rpstore {
namespace {

// Turns the batches of one scan into a QueryResult. Used by one thread at a time.
class QueryRun {
 public:
  QueryRun(Client& client, QueryOptions options, bool is_stream)
      : status_(Prepare(client, std::move(options), is_stream)) {}

  // For invalid options, it is an empty range, so that they take the path of every other result.
  const ScanOptions& scan_options() const { return scan_options_; }
  std::shared_ptr<query::ValueCounter> value_counter() const {
    return groups_ ? groups_->value_counter() : nullptr;
  }

  // Returns whether the scan should continue.
  bool AddBatch(ScanResult batch) {
    if (groups_) return (status_ = groups_->AddBatch(batch)).ok();
    table_->AddBatch(std::move(batch));
    return true;
  }

  QueryResult ConvertBatch(ScanResult batch) {
    ScanStats stats = batch.stats;
    table_->AddBatch(std::move(batch));
    return AddStats(table_->TakeResult(), std::move(stats));
  }

  Result<QueryResult> Finish(ScanEnd end) {
    end = FinishStream(std::move(end));
    if (!end.status.ok()) return MakeError(std::move(end.status));
    if (table_) return AddStats(table_->TakeResult(), std::move(end.stats));
    const Result<std::vector<query::CellTable>> tables = groups_->Finish();
    if (!tables) return MakeError(tables.error());
    return AddStats(query::ConvertGroupsToTypedColumns(groups_->names(), *tables),
                    std::move(end.stats));
  }

  ScanEnd FinishStream(ScanEnd end) const {
    return status_.ok() ? std::move(end) : ScanEnd{.status = status_};
  }

 private:
  static QueryResult AddStats(QueryResult result, ScanStats stats) {
    result.stats = std::move(stats);
    return result;
  }

  Status Prepare(Client& client, QueryOptions options, bool is_stream) {
    const std::optional<absl::TimeZone> zone = FindTimeZone(options.time_zone);
    if (!zone) {
      return MakeStatus(StatusCode::kInvalidArgument,
                        "time_zone \"{}\" is not UTC or a name such as Europe/Berlin",
                        options.time_zone);
    }
    const Result<query::TableQuery> table_query = query::TableQuery::Create(
        std::move(options.columns), std::move(options.group_by), options.interval, *zone);
    if (!table_query) return table_query.error();
    if (!table_query->has_groups()) {
      table_.emplace(*table_query, ClientWorkers::GetParallelFor(client));
    } else if (is_stream) {
      return {StatusCode::kInvalidArgument, "groups cannot be streamed; call Query"};
    } else {
      groups_.emplace(*table_query, ClientWorkers::GetParallelFor(client));
    }
    scan_options_ = std::move(options.scan);
    table_query->SetProjection(scan_options_);
    return Status::Ok();
  }

  ScanOptions scan_options_{.to = ""};
  std::optional<query::TypedTableBuilder> table_;
  std::optional<query::GroupCounter> groups_;
  Status status_;  // Its initializer sets the other members.
};

}  // namespace

Result<QueryResult> Client::Query(QueryOptions options) {
  QueryRun run(*this, std::move(options), /*is_stream=*/false);
  return run.Finish(
      ClientWorkers::CountValues(*this, {run.scan_options(), run.value_counter()},
                                 [&](ScanResult batch) { return run.AddBatch(std::move(batch)); }));
}

ScanEnd Client::QueryStream(QueryOptions options, const std::function<bool(QueryResult)>& consume) {
  QueryRun run(*this, std::move(options), /*is_stream=*/true);
  return run.FinishStream(ScanStream(run.scan_options(), [&](ScanResult batch) {
    return consume(run.ConvertBatch(std::move(batch)));
  }));
}

void Client::QueryAsync(QueryOptions options, std::function<void(Result<QueryResult>)> done) {
  const auto run = std::make_shared<QueryRun>(*this, std::move(options), /*is_stream=*/false);
  const auto result = std::make_shared<Result<QueryResult>>();
  ClientWorkers::ScanStreamAsync(
      *this, run->scan_options(),
      {.consume = [run](ScanResult batch) { return run->AddBatch(std::move(batch)); },
       .finish = [run, result](ScanEnd end) { *result = run->Finish(std::move(end)); },
       .done =
           [result, done = std::move(done)] {
             if (done) done(std::move(*result));
           },
       .counter = run->value_counter()});
}

void Client::QueryStreamAsync(QueryOptions options, std::function<bool(QueryResult)> consume,
                              std::function<void(ScanEnd)> done) {
  const auto run = std::make_shared<QueryRun>(*this, std::move(options), /*is_stream=*/true);
  const auto result = std::make_shared<ScanEnd>();
  ClientWorkers::ScanStreamAsync(
      *this, run->scan_options(),
      {.consume = [run, consume = std::move(consume)](
                      ScanResult batch) { return consume(run->ConvertBatch(std::move(batch))); },
       .finish = [run, result](ScanEnd end) { *result = run->FinishStream(std::move(end)); },
       .done =
           [result, done = std::move(done)] {
             if (done) done(std::move(*result));
           },
       .may_block = true});
}

}  // namespace rpstore
