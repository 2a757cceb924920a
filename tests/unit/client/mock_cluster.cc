#include "unit/client/mock_cluster.h"

#include <algorithm>

#include "format/block_builder.h"
#include "routing/wire_conversion.h"

namespace rpstore {
namespace {

constexpr std::size_t kAdjustmentBucketCount = 512;
constexpr std::size_t kStripeBytes = std::size_t{512} << 10;
constexpr std::int64_t kMaxClockErrorUs = 60'000'000;

std::uint64_t GetWallTimeUs(const SimulatedMachine& machine) {
  const auto time = machine.GetWallTime().time_since_epoch();
  return std::chrono::duration_cast<std::chrono::microseconds>(time).count();
}

}  // namespace

std::string MakeKey(int index) { return fmt::format("key{:06}", index); }

RecordList CopyRecords(const ScanResult& result) {
  RecordList records;
  for (const Record& record : result.records) records.emplace_back(record.key, record.value);
  return records;
}

void MockCluster::ScanExchange::FailPiece(int piece_index, std::uint32_t code) {
  reply.mutable_pieces(piece_index)->set_code(code);
  reply.mutable_pieces(piece_index)->clear_runs();
  blocks[piece_index].clear();
}

MockCluster::MockCluster(std::uint64_t seed, ClientOptions options) : world(seed) {
  for (std::size_t index = 0; index < kNodeCount; ++index) StartNode(index);
  for (std::size_t index = 0; index < kNodeCount; ++index) {
    GroupRoute& route = routes_[GroupId{index + 1}];
    route = {.group = GroupId{index + 1}, .version = 1};
    for (std::size_t offset = 0; offset < 3; ++offset) {
      const std::size_t member = (index + offset) % kNodeCount;
      route.members.push_back({NodeId{member + 1}, world.machine(member).address()});
    }
    ElectLeader(index + 1, index);
    options.seeds.push_back(world.machine(index).address());
  }
  AssignRange(KeyRange::All(), 1);
  SimulatedMachine& machine = world.AddMachine();
  client = &machine.Own(ClientCore::Create(machine.StartProcess(), options));
}

void MockCluster::StartNode(std::size_t node_index) {
  SimulatedMachine& machine = world.AddMachine();
  Transport& transport =
      machine.Own(Transport::Create(machine.StartProcess(), {.self = NodeId{node_index + 1}}));
  const CallbackGuard& guard = machine.Own(std::make_unique<CallbackGuard>());
  transport.SetClusterId(ClusterId{1});
  RP_CHECK(transport.Listen(machine.address()).ok());
  const auto send_reply = [&](ReplyToken token, Duration delay, auto reply,
                              const std::vector<Slice>& attachment) {
    world.ScheduleAction(delay, guard.Wrap([&transport, token, reply, attachment] {
      transport.Reply(token, reply, attachment);
    }));
  };
  transport.SetHandler(MessageType::kScan, [this, node_index, send_reply](Incoming incoming) {
    ScanExchange exchange{.node_index = node_index};
    RP_CHECK(incoming.ParseBody(exchange.request));
    FillScanReply(exchange);
    scan_hook(exchange);
    if (exchange.drop_reply) return;
    std::vector<Slice> attachment;
    for (const std::vector<Slice>& blocks : exchange.blocks) {
      attachment.insert(attachment.end(), blocks.begin(), blocks.end());
    }
    send_reply(incoming.reply_token, exchange.delay, exchange.reply, attachment);
  });
  transport.SetHandler(MessageType::kWrite, [this, node_index, send_reply](Incoming incoming) {
    wire::WriteRequest request;
    RP_CHECK(incoming.ParseBody(request));
    const WriteScript script = write_hook(node_index, request);
    wire::WriteReply reply = ExecuteWrite(node_index, request, script.refusal);
    reply.set_retry_after_ms(script.retry_after.count());
    if (script.is_forwarded) reply.mutable_header()->set_forwards(1);
    if (!script.drop_reply) send_reply(incoming.reply_token, script.delay, reply, {});
  });
  transport.SetHandler(MessageType::kRequestCredit, [this, send_reply](Incoming incoming) {
    wire::CreditRequest request;
    RP_CHECK(incoming.ParseBody(request));
    wire::CreditReply reply;
    reply.set_credit_bytes(credit_hook(request));
    reply.set_lifetime_ms(1000);
    const std::chrono::milliseconds delay(reply.credit_bytes() > 0 ? 0 : request.max_wait_ms());
    send_reply(incoming.reply_token, delay, reply, {});
  });
  transport.SetHandler(MessageType::kLocate, [this, &transport](Incoming incoming) {
    wire::LocateRequest request;
    RP_CHECK(incoming.ParseBody(request));
    wire::LocateReply reply;
    reply.set_is_leader_active(is_leader_active);
    AddAdjustment(KeyRange::ForKey(request.key()), false, *reply.mutable_header());
    transport.Reply(incoming.reply_token, reply, {});
  });
  transport.SetHandler(MessageType::kCheckTerm, [this, &transport](Incoming incoming) {
    wire::CheckTermRequest request;
    RP_CHECK(incoming.ParseBody(request));
    const GroupRoute& route = routes_.at(GroupId{request.claim().group()});
    wire::CheckTermReply reply;
    reply.set_confirmed(route.term <= Term{request.claim().term()});
    reply.mutable_header()->set_busy_percent(term_check_busy_percent);
    reply.set_min_applied_index(min_applied_index);
    ToWire(route, *reply.mutable_route());
    transport.Reply(incoming.reply_token, reply, {});
  });
  transport.SetHandler(MessageType::kReportCorruption, [&machine](const Incoming&) {
    machine.runtime().HitProbe("corruption_reported_to_" + machine.name());
  });
}

void MockCluster::AddRecords(int record_count, std::size_t value_bytes) {
  for (int index = 0; index < record_count; ++index) {
    records[MakeKey(index)] = fmt::format("{:v<{}}", index, value_bytes);
  }
}

void MockCluster::AssignRange(const KeyRange& range, std::uint64_t group, SlotMask slots) {
  last_epoch_ = last_epoch_ + 1;
  buckets.Insert({range, last_epoch_, GroupId{group}, slots});
}

void MockCluster::SpreadRecords(int bucket_records) {
  for (int index = 0; std::cmp_less(index * bucket_records, records.size()); ++index) {
    AssignRange({index == 0 ? "" : MakeKey(index * bucket_records), GetEndKey()},
                index % kNodeCount + 1);
  }
}

void MockCluster::ElectLeader(std::uint64_t group, std::size_t node_index) {
  GroupRoute& route = routes_.at(GroupId{group});
  route.leader = NodeId{node_index + 1};
  route.term = route.term + 1;
}

RecordList MockCluster::ListExpectedRecords(const ScanOptions& options) const {
  const std::string to = std::max(options.from, options.to.value_or(GetEndKey()));
  RecordList expected(records.lower_bound(options.from), records.lower_bound(to));
  if (options.reverse) std::reverse(expected.begin(), expected.end());
  if (options.limit && *options.limit < expected.size()) expected.resize(*options.limit);
  return expected;
}

Result<ScanResult> MockCluster::Scan(ScanOptions options) {
  return Await<Result<ScanResult>>([&](auto done) { client->Scan(std::move(options), done); });
}

std::vector<Status> MockCluster::Write(std::vector<Mutation> mutations) {
  return Await<std::vector<Status>>([&](auto done) { client->Write(std::move(mutations), done); });
}

Status MockCluster::Put(std::string key, std::string value) {
  return Write({{Mutation::Kind::kPut, std::move(key), std::move(value)}}).front();
}

bool MockCluster::IsMember(GroupId group, std::size_t node_index) const {
  const std::vector<Peer>& members = routes_.at(group).members;
  return std::any_of(members.begin(), members.end(),
                     [&](const Peer& member) { return member.id == NodeId{node_index + 1}; });
}

void MockCluster::AddAdjustment(const KeyRange& range, bool reverse,
                                wire::ReplyHeader& header) const {
  wire::ImageAdjustment& adjustment = *header.mutable_adjustment();
  adjustment.set_transient(transient);
  for (const BucketDescriptor& bucket : buckets.List(range, kAdjustmentBucketCount, reverse)) {
    ToWire(bucket, *adjustment.add_buckets());
    ToWire(routes_.at(bucket.group), *adjustment.add_routes());
  }
}

void MockCluster::FillScanReply(ScanExchange& exchange) const {
  const wire::ScanRequest& request = exchange.request;
  std::vector<BucketDescriptor> parts;
  for (const wire::Range& message : request.intervals()) {
    const auto [interval, slots] = ParseRegion(message);
    RP_CHECK(!interval.empty() && interval.high <= GetEndKey());
    RP_CHECK(parts.empty() || parts.back().range.high <= interval.low);
    for (const BucketDescriptor& bucket : buckets.List(interval, SIZE_MAX, false, slots)) {
      parts.push_back({bucket.range.Intersect(interval), bucket.epoch, bucket.group, bucket.slots});
    }
  }
  if (request.reverse()) std::reverse(parts.begin(), parts.end());
  std::size_t node_index = exchange.node_index;
  if (!IsMember(parts.front().group, node_index)) {
    node_index = ToInteger(routes_.at(parts.front().group).leader) - 1;
    exchange.reply.mutable_header()->set_forwards(1);
  }
  if (Epoch{request.header().epoch()} != parts.front().epoch) {
    const int first_interval = request.reverse() ? request.intervals_size() - 1 : 0;
    AddAdjustment(FromWire(request.intervals(first_interval)), request.reverse(),
                  *exchange.reply.mutable_header());
  }
  std::size_t size_bytes = 0;
  for (const BucketDescriptor& part : parts) {
    if (IsMember(part.group, node_index)) {
      if (!AddPiece(part, size_bytes, exchange)) return;
    } else {
      ToWire(part.GetRegion(), *exchange.reply.add_pieces()->mutable_range());
      exchange.blocks.emplace_back();
      exchange.FailPiece(exchange.reply.pieces_size() - 1, ToInteger(StatusCode::kMisdirected));
    }
  }
}

bool MockCluster::AddPiece(const BucketDescriptor& part, std::size_t& size_bytes,
                           ScanExchange& exchange) const {
  const wire::ScanRequest& request = exchange.request;
  KeyRange range = part.range;
  std::vector<Entry> entries;
  for (auto record = records.lower_bound(range.low);
       record != records.end() && record->first < range.high; ++record) {
    if (part.slots.Contains(record->first)) entries.push_back({record->first, record->second});
  }
  if (request.reverse()) std::reverse(entries.begin(), entries.end());
  std::size_t count = 0;
  for (; count < entries.size(); size_bytes += entries[count++].value.size()) {
    if (count > 0 && (size_bytes >= request.max_bytes() || count == request.limit())) break;
  }
  const bool is_whole = count == entries.size();
  if (!is_whole && request.reverse()) range.low = entries[count - 1].key;
  if (!is_whole && !request.reverse()) range.high = entries[count].key;
  for (std::size_t index = count, stripe_bytes = 0;
       index < entries.size() && exchange.reply.cut_keys_size() < 32; ++index) {
    if ((stripe_bytes += entries[index].value.size()) <= kStripeBytes) continue;
    exchange.reply.add_cut_keys(std::string(entries[index].key));
    stripe_bytes = 0;
  }
  entries.resize(count);
  if (request.reverse()) std::reverse(entries.begin(), entries.end());
  // Like a stored block, the run may hold an outdated record outside the piece.
  if (ValidateKey(range.high).ok()) entries.push_back({range.high, "outdated"});

  wire::ScanPiece& piece = *exchange.reply.add_pieces();
  ToWire(KeyRegion{range, part.slots}, *piece.mutable_range());
  piece.set_group(ToInteger(part.group));
  piece.set_starts_at_bucket(
      buckets.FindFirst(range.low, range.high, false, part.slots)->range.low == range.low);
  piece.set_bucket_starts(piece.starts_at_bucket() ? 1 : 0);
  const BlockRun run{KeyRange::All(), EncodeBlocks(entries, {.codec = BlockCodec::kNone})};
  ToWire(run, *piece.add_runs());
  exchange.blocks.push_back(run.blocks);
  return is_whole;
}

wire::WriteReply MockCluster::ExecuteWrite(std::size_t node_index,
                                           const wire::WriteRequest& request,
                                           std::optional<StatusCode> refusal) {
  wire::WriteReply reply;
  const GroupId group = buckets.Find(request.mutations(0).key())->group;
  AddAdjustment(KeyRange::ForKey(request.mutations(0).key()), false, *reply.mutable_header());
  const std::uint64_t now_us = GetWallTimeUs(world.machine(node_index));
  if (std::abs(static_cast<std::int64_t>(now_us - request.first_send_time_us())) >
      kMaxClockErrorUs) {
    refusal = StatusCode::kUnavailable;
    reply.set_server_time_us(now_us);
  } else if (!IsMember(group, node_index)) {
    reply.mutable_header()->set_forwards(1);
  } else if (!refusal && routes_.at(group).leader != NodeId{node_index + 1}) {
    refusal = StatusCode::kNotLeader;
  }
  for (const wire::Mutation& mutation : request.mutations()) {
    const KeyRange range = mutation.kind() == wire::Mutation::ERASE_RANGE
                               ? KeyRange{mutation.key(), mutation.value()}
                               : KeyRange::ForKey(mutation.key());
    std::optional<StatusCode> code = refusal;
    for (const BucketDescriptor& bucket : buckets.List(range, SIZE_MAX)) {
      if (!code && bucket.group != group) code = StatusCode::kMisdirected;
    }
    reply.add_codes(ToInteger(code ? *code : ApplyMutation(request, mutation)));
  }
  return reply;
}

StatusCode MockCluster::ApplyMutation(const wire::WriteRequest& request,
                                      const wire::Mutation& mutation) {
  low_water_mark_ = std::max(low_water_mark_, request.low_water_mark());
  if (mutation.sequence() < low_water_mark_) return StatusCode::kOutcomeUnknown;
  const auto [result, is_new] = results_by_sequence_.emplace(mutation.sequence(), StatusCode::kOk);
  if (!is_new) return result->second;
  ++execution_count;
  if (mutation.kind() == wire::Mutation::PUT) {
    records[mutation.key()] = mutation.value();
  } else if (mutation.kind() == wire::Mutation::ERASE) {
    records.erase(mutation.key());
  } else if (mutation.kind() == wire::Mutation::ERASE_RANGE) {
    records.erase(records.lower_bound(mutation.key()), records.lower_bound(mutation.value()));
  } else if (records.emplace(mutation.key(), mutation.value()).first->second != mutation.value()) {
    result->second = StatusCode::kAlreadyExists;
  }
  return result->second;
}

}  // namespace rpstore
