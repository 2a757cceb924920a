#include "workload/history/operation.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "base/checksum.h"
#include "base/ids.h"
#include "base/key_range.h"

namespace rpstore::history {
namespace {

constexpr std::string_view kClassPrefix = R"({"class":)";

// `text` starts with the digit of a class, or is of class 0.
ValueClass ParseValueClass(std::string_view text) {
  const bool is_class = !text.empty() && text[0] > '0' && text[0] <= '0' + kMaxValueClass;
  return is_class ? text[0] - '0' : 0;
}

}  // namespace

std::string MakeClassifiedValue(ValueClass value_class, std::string text) {
  if (value_class == 0) return text;
  return fmt::format(R"({}{},"text":"{}"}})", kClassPrefix, value_class, text);
}

void SelectValueClass(ValueClass value_class, bool is_projected, ScanOptions& options) {
  if (value_class != 0)
    options.where = {{"class", Comparison::kEqual, {std::to_string(value_class)}}};
  if (is_projected) options.members = {"class", "text"};
}

ValueHash HashValue(std::string_view value) {
  return ValueHash{std::max(ComputeChecksum(value), ToInteger(ValueHash::kUnobserved) + 1)};
}

Operation Operation::BeginWrite(std::uint64_t client, std::int64_t now_ns,
                                const Mutation& mutation) {
  Operation operation{
      .kind = OperationKind::kErase, .client = client, .start_ns = now_ns, .key = mutation.key};
  if (mutation.kind != Mutation::Kind::kErase) {
    operation.kind =
        mutation.kind == Mutation::Kind::kPut ? OperationKind::kPut : OperationKind::kInsert;
    operation.value = HashValue(mutation.value);
    if (mutation.value.starts_with(kClassPrefix))
      operation.value_class =
          ParseValueClass(std::string_view(mutation.value).substr(kClassPrefix.size()));
  }
  return operation;
}

Operation Operation::BeginEraseRange(std::uint64_t client, std::int64_t now_ns, std::string from,
                                     const std::optional<std::string>& to) {
  return {.kind = OperationKind::kEraseRange,
          .client = client,
          .start_ns = now_ns,
          .key = std::move(from),
          .end_key = to.value_or(GetEndKey())};
}

Operation Operation::BeginGet(std::uint64_t client, std::int64_t now_ns, std::string key) {
  return {.kind = OperationKind::kGet, .client = client, .start_ns = now_ns, .key = std::move(key)};
}

Operation Operation::BeginScan(std::uint64_t client, std::int64_t now_ns,
                               const ScanOptions& options) {
  return {.kind = OperationKind::kScan,
          .client = client,
          .start_ns = now_ns,
          .key = options.from,
          .end_key = options.to.value_or(GetEndKey()),
          .limit = options.limit,
          .reverse = options.reverse,
          .value_class = options.where.empty() ? ValueClass{0}
                                               : ParseValueClass(options.where[0].values.at(0))};
}

void Operation::Complete(std::int64_t now_ns, const Status& result) {
  end_ns = now_ns;
  status = result.code();
}

void Operation::Complete(std::int64_t now_ns, const Result<std::string>& result) {
  Complete(now_ns, result ? Status::Ok() : result.error());
  if (result) value = HashValue(*result);
}

void Operation::Complete(std::int64_t now_ns, const Result<ScanResult>& result) {
  Complete(now_ns, result ? Status::Ok() : result.error());
  if (result) AddRecords(*result);
}

void Operation::AddRecords(const ScanResult& batch) {
  for (const Record& record : batch.records) {
    records.push_back({std::string(record.key), HashValue(record.value)});
  }
}

std::string_view GetOperationKindName(OperationKind kind) {
  constexpr std::array kNames = {"insert", "put", "erase", "erase_range", "get", "scan"};
  return kNames.at(ToInteger(kind));
}

bool IsAnswer(StatusCode status) {
  return status == StatusCode::kOk || status == StatusCode::kNotFound ||
         status == StatusCode::kAlreadyExists;
}

bool IsRefusal(StatusCode status) {
  return status != StatusCode::kOk && status != StatusCode::kOutcomeUnknown;
}

}  // namespace rpstore::history
