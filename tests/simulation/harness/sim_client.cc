#include "simulation/harness/sim_client.h"

#include <nlohmann/json.hpp>

namespace rpstore {

using history::Operation;

SimClient::SimClient(SimulatedMachine& machine, ClientOptions options,
                     std::deque<Operation>& history)
    : machine_(machine), options_(std::move(options)), history_(history) {
  Restart();
}

void SimClient::Restart() {
  if (machine_.IsRunning()) machine_.Crash();
  core_ = &machine_.Own(ClientCore::Create(machine_.StartProcess(), options_));
}

std::int64_t SimClient::GetTimeNs() const {
  return Duration(machine_.world().Now().time_since_epoch()).count();
}

template <typename T>
Callback<T> SimClient::RecordOperation(Operation operation, Callback<T> done) {
  return [this, &recorded = history_.emplace_back(std::move(operation)),
          done = std::move(done)](T result) mutable {
    recorded.Complete(GetTimeNs(), result);
    done(std::move(result));
  };
}

void SimClient::StartWrite(std::vector<Mutation> mutations, Callback<std::vector<Status>> done) {
  const std::size_t first = history_.size();
  for (const Mutation& mutation : mutations) {
    history_.push_back(Operation::BeginWrite(machine_.index(), GetTimeNs(), mutation));
  }
  core_->Write(std::move(mutations),
               [this, first, done = std::move(done)](std::vector<Status> statuses) mutable {
                 for (std::size_t index = 0; index < statuses.size(); ++index) {
                   history_[first + index].Complete(GetTimeNs(), statuses[index]);
                 }
                 done(std::move(statuses));
               });
}

void SimClient::StartEraseRange(KeyRange range, Callback<Status> done) {
  auto complete = RecordOperation<Status>(
      Operation::BeginEraseRange(machine_.index(), GetTimeNs(), range.low, range.high),
      std::move(done));
  core_->EraseRange({std::move(range)}, std::move(complete));
}

void SimClient::StartGet(std::string key, Callback<Result<std::string>> done) {
  auto complete = RecordOperation<Result<std::string>>(
      Operation::BeginGet(machine_.index(), GetTimeNs(), key), std::move(done));
  core_->Get(std::move(key), std::move(complete));
}

void SimClient::StartScan(ScanOptions options, Callback<Result<ScanResult>> done) {
  auto complete = RecordOperation<Result<ScanResult>>(
      Operation::BeginScan(machine_.index(), GetTimeNs(), options), std::move(done));
  core_->Scan(std::move(options), std::move(complete));
}

void SimClient::StartScanStream(ScanOptions options, Duration batch_delay, Callback<ScanEnd> done) {
  Operation& recorded =
      history_.emplace_back(Operation::BeginScan(machine_.index(), GetTimeNs(), options));
  core_->ScanStream(
      std::move(options),
      [this, &recorded, batch_delay, timer = std::unique_ptr<Timer>()](
          const ScanResult& batch, Callback<bool> resume) mutable {
        recorded.AddRecords(batch);
        recorded.end_ns = GetTimeNs();  // In case the client restarts before the scan ends.
        timer = machine_.runtime().Schedule(
            batch_delay, [resume = std::move(resume)]() mutable { resume(true); });
      },
      [this, &recorded, done = std::move(done)](ScanEnd end) mutable {
        recorded.Complete(GetTimeNs(), end.status);
        done(std::move(end));
      });
}

std::vector<Status> SimClient::Write(std::vector<Mutation> mutations) {
  return AwaitResult<std::vector<Status>>(
      machine_.world(), [&](auto done) { StartWrite(std::move(mutations), done); });
}

Status SimClient::Insert(std::string key, std::string value) {
  return Write({{Mutation::Kind::kInsert, std::move(key), std::move(value)}}).front();
}

Status SimClient::Put(std::string key, std::string value) {
  return Write({{Mutation::Kind::kPut, std::move(key), std::move(value)}}).front();
}

Status SimClient::Erase(std::string key) {
  return Write({{Mutation::Kind::kErase, std::move(key), ""}}).front();
}

Status SimClient::EraseRange(KeyRange range) {
  return AwaitResult<Status>(machine_.world(),
                             [&](auto done) { StartEraseRange(std::move(range), done); });
}

Result<std::string> SimClient::Get(std::string key) {
  return AwaitResult<Result<std::string>>(machine_.world(),
                                          [&](auto done) { StartGet(std::move(key), done); });
}

Result<ScanResult> SimClient::Scan(ScanOptions options) {
  return AwaitResult<Result<ScanResult>>(machine_.world(),
                                         [&](auto done) { StartScan(std::move(options), done); });
}

Result<Location> SimClient::Locate(std::string key) {
  return AwaitResult<Result<Location>>(machine_.world(),
                                       [&](auto done) { core_->Locate(std::move(key), done); });
}

Result<nlohmann::json> SimClient::Administer(std::string command) {
  return Administer(std::move(command), nlohmann::json::object());
}

Result<nlohmann::json> SimClient::Administer(std::string command, const nlohmann::json& arguments) {
  const auto reply = AwaitResult<Result<std::string>>(machine_.world(), [&](auto done) {
    core_->Administer(std::move(command), arguments.dump(), done);
  });
  return reply.map([](const std::string& text) { return nlohmann::json::parse(text); });
}

}  // namespace rpstore
