// Writes valid inputs for each fuzzer NAME into DIRECTORY/NAME. Usage: write_fuzz_corpus DIRECTORY

#include <absl/strings/str_join.h>

#include <filesystem>
#include <fstream>
#include <map>

#include "base/error.h"
#include "format/block_builder.h"
#include "format/byte_coding.h"
#include "format/commit_time_column.h"
#include "protocol/frame.h"
#include "routing/packed_page.h"
#include "storage/bloom_filter.h"
#include "storage/table/table_index.h"
#include "storage/wal/wal_batch.h"
#include "support/segment_bytes.h"

namespace rpstore {
namespace {

using Corpus = std::multimap<std::string, std::string>;

void AddBlocks(Corpus& corpus) {
  std::map<std::string, std::string> records;
  for (std::uint32_t number = 0; number < 40; ++number) {
    records[fmt::format("R1/{:06}/{}", number * 97, number * 7777777777)] =
        fmt::format(R"({{"id":{},"ok":{},"hex":"{:08x}","note":"{}"}})", number * 7777777777,
                    number % 3 == 0, number * 2654435761U, std::string(number, 'x'));
  }
  std::string lines;
  std::vector<Entry> entries;
  for (const auto& [key, value] : records) {
    lines += fmt::format("{}={}\n", key, value);
    entries.push_back({key, value, /*tombstone=*/false, 1'800'000'000'000 + entries.size() / 3});
    if (entries.size() == 9) corpus.emplace("column_encoder", lines);
  }
  corpus.emplace("column_encoder", lines);
  storage::TableIndexBuilder index;
  for (const BlockCodec codec :
       {BlockCodec::kNone, BlockCodec::kLz4, BlockCodec::kZstd, BlockCodec::kColumns}) {
    const Slice block = EncodeBlock(entries, codec);
    corpus.emplace("block", block.view());
    corpus.emplace("block_query", block.view());
    std::string list;
    for (const Slice& listed : EncodeBlocks(entries, {codec, CountRawBytes(entries) / 2})) {
      format::AppendSizedBytes(list, listed.view());
    }
    corpus.emplace("block_list", list);
    const Slice column = EncodeCommitTimes(block, entries);
    corpus.emplace("commit_time_column",
                   static_cast<char>(entries.size() - 1) + std::string(column.view()));
    index.AddBlock(ParseBlockHeader(block.view()).value(), block.size(), column.size(),
                   entries.back().commit_time);
  }
  corpus.emplace("table_index", index.Serialize(storage::BuildFilter({}, 10), 0).view());
}

void AddQueries(Corpus& corpus) {
  const std::string objects = R"({"a":10,"b":"x\u00e9","c":[-1.5e3,{"d":null}]})"
                              "\n"
                              R"({"a":1,"b":"y\n","c":[0.5,{"d":true}]})";
  corpus.emplace("block_query", objects);
  corpus.emplace("json_members", objects.substr(0, objects.find('\n')));
  for (const char* text : {R"(event != lost,"a,b")", "grams>=1000", "-0.25e2"})
    corpus.emplace("condition", text);
}

void AddFrame(Corpus& corpus) {
  const FrameHeader header{.kind = FrameKind::kErrorReply, .call_id = 7, .hello = FrameHello{}};
  std::string frame(header.GetEncodedSize(), '\0');
  frame += EncodeStatus({StatusCode::kOverloaded, "queue is full"});
  const std::string attachment = "attachment";
  EncodeFrameHeader(header, attachment.size(), frame);
  corpus.emplace("frame", frame + attachment);
}

void AddSummaryChunks(Corpus& corpus) {
  const std::vector<BucketDescriptor> buckets{{{"A", "C"}, Epoch{2}, GroupId{1}},
                                              {{"C", "Cd"}, Epoch{3}, GroupId{1}},
                                              {{"Cd", "x"}, Epoch{4}, GroupId{2}, SlotMask(5)}};
  wire::SummaryReply reply;
  for (const KeyRange& range : {KeyRange{"A", "z"}, KeyRange{"Ca", "E"}})
    reply.add_chunks(PackPage(range, buckets).SerializeAsString());
  corpus.emplace("summary", reply.SerializeAsString());
}

void AddWalBatch(Corpus& corpus) {
  const WalRecord record{{GroupId{1}, 0}, {Slice("payload")}};
  const WalBatch batch{Incarnation{1}, 2, {{GroupId{1}, 2}}, {record, record}};
  corpus.emplace("wal", batch.Encode(/*file_id=*/1, /*offset=*/0).substr(0, 2 * kWalSectorBytes));
}

// The order of the texts is that of kFilePaths in cgroup_fuzzer.cc.
void AddCgroupFiles(Corpus& corpus) {
  for (const char* groups : {"0::/a/b\n", "4:memory:/docker/1\n3:cpu,cpuacct:/docker/1\n"}) {
    corpus.emplace("cgroup", absl::StrJoin({groups, "50000 100000", "nr_periods 9\nnr_throttled 5",
                                            "max", "max 100000", "3000", "50000", "100000",
                                            "1073741824", "nr_throttled 7"},
                                           std::string(1, '\0')));
  }
}

}  // namespace
}  // namespace rpstore

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  RP_CHECK(argc == 2);
  rpstore::Corpus corpus;
  rpstore::AddBlocks(corpus);
  rpstore::AddCgroupFiles(corpus);
  rpstore::AddFrame(corpus);
  rpstore::AddQueries(corpus);
  rpstore::AddSummaryChunks(corpus);
  rpstore::AddWalBatch(corpus);
  corpus.emplace("backup_chain", "00000002-3-of-16-00000000000000ab-5-0000000c-00000002-6.rprun");
  // A chunk with one BackupRemoval: [a, z), with lost and erased slots.
  corpus.emplace("backup_chain", "\122\030\012\001a\022\001z\041AAAAAAAA\05188888888");
  corpus.emplace("change_cursor", "3/16");
  corpus.emplace("s3", "<ListBucketResult><Contents><Key>a</Key></Contents></ListBucketResult>");
  corpus.emplace("column_splitter", R"({"a":"Oslo","b":-10.5,"c":[0,true],"time":"2027-01-08 06:00"}
{"a":"Bonn","b":-20.7,"c":[1,true],"time":"2027-01-08 07:00"})");
  corpus.emplace("segment_parity", rpstore::storage::EncodeSegmentBytes(std::string(2000, 'x')));
  corpus.emplace("seed_list", "00000000000000ab@db1.example.com:7400, [::1]:7400/2");
  for (const char* time :
       {"2027-01-08T06:30:00.5+01:00", "Fri, 8 Jan 2027 6:30 PM", "2h ago", "46395.25"})
    corpus.emplace("time", time);
  int file_number = 0;
  for (const auto& [fuzzer, bytes] : corpus) {
    const std::filesystem::path directory = std::filesystem::path(argv[1]) / fuzzer;
    std::filesystem::create_directories(directory);
    RP_CHECK(std::ofstream(directory / std::to_string(file_number++), std::ios::binary) << bytes);
  }
}
