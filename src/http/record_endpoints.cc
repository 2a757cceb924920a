// The endpoints that get, write and erase records.

#include <absl/algorithm/container.h>

#include <deque>

#include "base/error.h"
#include "base/key_range.h"
#include "client/client_memory_control.h"
#include "client/deadline_writes.h"
#include "http/endpoints.h"
#include "http/write_deadline.h"
#include "http/write_submitter.h"
#include "rpstore/limits.h"
#include "runtime/audit_log.h"
#include "transfer/json_object_parser.h"
#include "transfer/record_input.h"
#include "transfer/record_output.h"

namespace rpstore {
namespace {

constexpr std::size_t kMaxJsonBytesPerByte = 6;  // A control character.

// `value` is set for a write, and then provides the default id.
Result<std::string> ResolveKey(const Fields& fields, std::optional<std::string_view> value) {
  if (fields.contains("key") && fields.size() == 1) return fields.at("key");
  if (fields.contains("key") || !fields.contains("route") || !fields.contains("time") ||
      !(value || fields.contains("id"))) {
    return MakeError(StatusCode::kInvalidArgument, "give either key, or route, time and id");
  }
  const std::string id = fields.contains("id") ? fields.at("id") : ComputeDefaultId(*value);
  return MakeCodecRecord({fields.at("route"), fields.at("time"), id}, "", {.suggests_flags = false})
      .map([](const InputRecord& record) { return record.key; });
}

Result<Mutation> ParseMutation(std::span<const JsonMember> members) {
  static const std::map<std::string, Mutation::Kind> kKinds = {{"insert", Mutation::Kind::kInsert},
                                                               {"put", Mutation::Kind::kPut},
                                                               {"erase", Mutation::Kind::kErase}};
  static const std::vector<std::string> kNames = {"operation", "key", "route",
                                                  "time",      "id",  "value"};
  Fields fields;
  for (const auto& [name, type, text, has_unpaired_surrogate] : members) {
    // As on import, a value may be any JSON, and a part of a key may be a number.
    if (type == JsonMember::Type::kOther && (name != "value" || text == "null")) {
      return MakeError(StatusCode::kInvalidArgument, "\"{}\" cannot be {:.40}", name, text);
    }
    if (!fields.emplace(name, text).second) {
      return MakeError(StatusCode::kInvalidArgument, "\"{}\" is repeated", name);
    }
  }
  if (const Status status = NormalizeFields(fields, kNames); !status.ok()) return MakeError(status);
  const auto kind = kKinds.find(FindField(fields, "operation").value_or("insert"));
  if (kind == kKinds.end())
    return MakeError(StatusCode::kInvalidArgument, "operation must be insert, put or erase");
  const std::optional<std::string> value = FindField(fields, "value");
  if (value.has_value() == (kind->second == Mutation::Kind::kErase)) {
    return MakeError(StatusCode::kInvalidArgument, "insert and put take a value; erase takes none");
  }
  fields.erase("operation");
  fields.erase("value");
  return ResolveKey(fields, value).map([&](std::string key) {
    return Mutation{kind->second, std::move(key), value.value_or("")};
  });
}

// A node's own client has the role node, and a gateway's may have a lesser one than its caller.
Status AuthorizeMutations(const Caller& caller, Role client_role,
                          const std::vector<Mutation>& mutations) {
  std::vector<std::string_view> erased_keys;
  for (const Mutation& mutation : mutations) {
    if (mutation.kind != Mutation::Kind::kInsert) {
      RP_RETURN_IF_ERROR(CheckPermission(caller.role, Permission::kOverwrite));
      RP_RETURN_IF_ERROR(CheckPermission(client_role, Permission::kOverwrite));
    }
    if (mutation.kind == Mutation::Kind::kErase) erased_keys.emplace_back(mutation.key);
  }
  if (!erased_keys.empty()) LogKeyErasure(caller, erased_keys);
  return Status::Ok();
}

// The client's state for a tiny mutation, and an error message, are far larger than its JSON text,
// whose size determined the request's reservation. These two limits bound the excess.
constexpr std::size_t kMaxSliceMutations = 32768;
constexpr std::size_t kMaxMessageCount = 1000;
constexpr std::size_t kMessageBytes = 300;
constexpr std::size_t kFailureBytes = 64;  // In the response, without the message.

// Writes the slices of one batch in turn, and then responds.
class BatchWrite : public std::enable_shared_from_this<BatchWrite> {
 public:
  using Slices = std::deque<std::vector<Mutation>>;

  BatchWrite(const ApiCall& call, Slices slices, BootTime caller_deadline)
      : submitter_(call, caller_deadline), slices_(std::move(slices)), respond_(call.respond) {}

  void WriteNextSlice() {
    if (slices_.empty()) {
      response_.further_body_parts.push_back(
          fmt::format("],\"stored\":{}}}\n", outcome_count_ - failure_count_));
      return respond_(std::move(response_));
    }
    std::vector<Mutation> slice = std::move(slices_.front());
    slices_.pop_front();
    std::size_t other_bytes =
        kMaxMessageCount * kMessageBytes + (outcome_count_ + slice.size()) * kFailureBytes;
    for (const auto& later : slices_) other_bytes += 2 * WriteSubmitter::EstimateMemoryBytes(later);
    submitter_.SubmitMutations(
        std::move(slice), other_bytes,
        [self = shared_from_this()](const std::vector<Status>& statuses, bool has_timed_out) {
          self->AppendFailures(statuses);
          // A later slice could overtake a mutation of its key whose outcome is
          // unknown, or run long after the caller has given up.
          if (has_timed_out || absl::c_any_of(statuses, IsTimeout)) self->RefuseRemainingSlices();
          self->WriteNextSlice();
        });
  }

 private:
  static bool IsTimeout(const Status& status) {
    return status.code() == StatusCode::kOutcomeUnknown ||
           status.code() == StatusCode::kUnavailable;
  }

  void RefuseRemainingSlices() {
    const Status refusal(StatusCode::kUnavailable,
                         "not sent: an earlier part of the batch timed out");
    for (const auto& slice : std::exchange(slices_, {}))
      AppendFailures(std::vector(slice.size(), refusal));
  }

  void AppendFailures(const std::vector<Status>& statuses) {
    std::string& output = response_.further_body_parts.emplace_back();
    for (const Status& status : statuses) {
      const std::size_t index = outcome_count_++;
      if (status.ok()) continue;
      if (failure_count_++ > 0) output += ',';
      const bool has_message = failure_count_ <= kMaxMessageCount;
      output += fmt::format(R"({{"index":{},{}}})", index,
                            FormatStatusMembers(has_message ? status : Status(status.code(), "")));
    }
    output.shrink_to_fit();
  }

  const WriteSubmitter submitter_;
  Slices slices_;
  const Responder respond_;
  HttpResponse response_{.further_body_parts = {R"({"failures":[)"}};
  std::size_t outcome_count_ = 0;
  std::size_t failure_count_ = 0;
};

}  // namespace

Status GetRecord(ApiCall& call) {
  const Result<std::string> key = ResolveKey(call.request.parameters, std::nullopt);
  if (!key) return key.error();
  ClientMemoryControl::GetAsync(
      call.client, *key, call.request.stop_token,
      [key = *key, respond = call.respond,
       memory = call.request.memory](Result<std::string> value) {
        if (!value) return respond(MakeErrorResponse(value.error()));
        // Further values are decoded while this one is formatted, so none is formatted in vain.
        const std::size_t max_bytes = kMaxJsonBytesPerByte * (value->size() + 2 * kMaxKeyBytes);
        if (value->size() > MemoryBudget::kMaxSmallBytes && !memory->TryGrowTo(max_bytes))
          return respond({.memory_demand = MemoryDemand{max_bytes}});
        HttpResponse response;
        AppendJsonRecord({key, *value}, response.body);
        response.body += '\n';
        respond(std::move(response));
      });
  return Status::Ok();
}

Status WriteRecord(ApiCall& call) {
  const Result<BootTime> deadline = ExtractWriteDeadline(call.request.parameters);
  if (!deadline) return deadline.error();
  HttpRequest& request = call.request;
  const bool is_erasure = request.method == "DELETE";
  const Result<std::string> key =
      ResolveKey(request.parameters,
                 is_erasure ? std::nullopt : std::optional<std::string_view>(request.body));
  if (!key) return key.error();
  const auto done = [key = *key, respond = call.respond](const std::vector<Status>& statuses,
                                                         bool /*has_timed_out*/) {
    const Status& status = statuses.front();
    if (!status.ok()) return respond(MakeErrorResponse(status));
    std::string member;
    AppendJsonMember("key", key, member);
    respond(MakeJsonResponse("{" + member + "}"));
  };
  std::vector<Mutation> mutations(1, {Mutation::Kind::kErase, *key});
  if (is_erasure) {
    LogKeyErasure(request.caller, {{std::string_view(*key)}});
  } else {
    mutations[0].kind = request.method == "PUT" ? Mutation::Kind::kPut : Mutation::Kind::kInsert;
    mutations[0].value = std::move(request.body);
  }
  WriteSubmitter(call, *deadline).SubmitMutations(std::move(mutations), /*other_bytes=*/0, done);
  return Status::Ok();
}

Status WriteRecords(ApiCall& call) {
  const Result<BootTime> deadline = ExtractWriteDeadline(call.request.parameters);
  if (!deadline) return deadline.error();
  const std::string body = std::move(call.request.body);
  BatchWrite::Slices slices;
  std::size_t mutation_count = 0;
  JsonObjectParser parser;
  const Status parse_status = parser.ParseArray(TrimCell(body), [&] {
    Result<Mutation> mutation = ParseMutation(parser.GetMembers());
    if (!mutation) return mutation.error().AddContext(fmt::format("element {}", mutation_count));
    if (mutation_count++ % kMaxSliceMutations == 0) slices.emplace_back();
    slices.back().push_back(std::move(*mutation));
    return Status::Ok();
  });
  RP_RETURN_IF_ERROR(parse_status);
  for (const auto& slice : slices)
    RP_RETURN_IF_ERROR(
        AuthorizeMutations(call.request.caller, DeadlineWrites::GetRole(call.client), slice));
  std::make_shared<BatchWrite>(call, std::move(slices), *deadline)->WriteNextSlice();
  return Status::Ok();
}

Status EraseRecords(ApiCall& call) {
  const Result<BootTime> deadline = ExtractWriteDeadline(call.request.parameters);
  if (!deadline) return deadline.error();
  const KeyRange range{call.request.parameters["from"], call.request.parameters["to"]};
  if (range.low.empty() || range.high.empty()) {
    return {StatusCode::kInvalidArgument,
            "both from and to are required, and neither may be empty"};
  }
  LogRangeErasure(call.request.caller, range);
  DeadlineWrites::EraseRangeAsync(
      call.client, {range}, *deadline, [respond = call.respond](const Status& status) {
        respond(status.ok() ? MakeJsonResponse("{}") : MakeErrorResponse(status));
      });
  return Status::Ok();
}

}  // namespace rpstore
