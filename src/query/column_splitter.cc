#include "query/column_splitter.h"

#include <algorithm>
#include <functional>

#include "format/byte_coding.h"
#include "query/naming.h"
#include "query/record_prefetch.h"
#include "query/table_query.h"

namespace rpstore::query {
namespace {

constexpr std::size_t kMaxDiscoveredNameBytes = 256;

// For a value without escapes.
CellType ToCellType(JsonType type) {
  static_assert(static_cast<int>(JsonType::kNull) + 1 == static_cast<int>(CellType::kNull) &&
                static_cast<int>(JsonType::kArray) + 1 == static_cast<int>(CellType::kContainer));
  return static_cast<CellType>(static_cast<int>(std::min(type, JsonType::kArray)) + 1);
}

bool PointsInto(std::string_view part, std::string_view whole) {
  return std::less_equal()(whole.data(), part.data()) &&
         std::less()(part.data(), whole.data() + whole.size());
}

// A call of memcmp would cost more than the comparison.
[[gnu::always_inline]] inline bool IsSameName(std::string_view left, std::string_view right) {
  const std::size_t size = left.size();
  if (size != right.size()) return false;
  const auto has_same_ends = [&]<typename Word>(Word /*type*/) {
    const auto get_difference = [&](std::size_t offset) {
      return format::LoadInteger<Word>(&left[offset]) ^ format::LoadInteger<Word>(&right[offset]);
    };
    return (get_difference(0) | get_difference(size - sizeof(Word))) == 0;
  };
  if (size < 2 || size > 16) return left == right;
  if (size <= 4) return has_same_ends(std::uint16_t{});
  return size <= 8 ? has_same_ends(std::uint32_t{}) : has_same_ends(std::uint64_t{});
}

}  // namespace

void RequiredColumns::AddMember(std::string_view member) {
  if (member_set_.contains(absl::string_view(member.data(), member.size()))) return;
  if (members_.size() == kMaxDiscoveredMembers || member.size() > kMaxDiscoveredNameBytes ||
      member.find('\0') != std::string_view::npos) {
    has_other_value = true;
    return;
  }
  member_set_.insert(members_.emplace_back(member));
}

void RequiredColumns::AddAll(const RequiredColumns& other) {
  has_codec_key |= other.has_codec_key;
  has_other_key |= other.has_other_key;
  has_other_value |= other.has_other_value;
  for (const std::string& member : other.members_) AddMember(member);
}

std::vector<std::string> RequiredColumns::ListNames() const {
  std::vector<std::string> names;
  if (has_codec_key || !has_other_key) names = {"route", "time", "id"};
  if (has_other_key) names.emplace_back("key");
  for (const std::string& member : members_) names.push_back(GetMemberColumnName(member));
  if (has_other_value) names.emplace_back("value");
  return names;
}

ColumnSplitter::ColumnSplitter(const std::vector<std::string>& names, bool selects_all,
                               absl::TimeZone zone)
    : column_count_(names.size()),
      selects_all_(selects_all),
      decodes_keys_(selects_all),
      time_formatter_(zone) {
  using Kind = ColumnSource::Kind;
  for (std::size_t column = 0; column < names.size(); ++column) {
    const ColumnSource source = ResolveColumnName(names[column]);
    if (source.kind == Kind::kRoute) route_column_ = column;
    if (source.kind == Kind::kTime) time_column_ = column;
    if (source.kind == Kind::kId) id_column_ = column;
    if (source.kind == Kind::kKey) key_column_ = column;
    if (source.kind == Kind::kValue) value_column_ = column;
    decodes_keys_ |= source.IsKeyPart();
    if (source.kind != Kind::kMember && (!source.IsKeyPart() || selects_all)) continue;
    const auto [entry, is_new] = member_indexes_.emplace(source.member, members_.size());
    if (is_new) members_.push_back({source.member});
    MemberColumns& member = members_[entry->second];
    (source.IsKeyPart() ? member.key_part_column : member.column) = column;
  }
}

inline std::size_t ColumnSplitter::FindMember(std::string_view member, std::size_t predecessor) {
  std::size_t& successor = members_[predecessor].successor;
  if (successor != 0 && IsSameName(members_[successor].member, member)) return successor;
  // An optional member may be absent.
  const std::size_t next_successor = members_[successor].successor;
  if (next_successor != 0 && IsSameName(members_[next_successor].member, member))
    return next_successor;
  const auto entry = member_indexes_.find(absl::string_view(member.data(), member.size()));
  return entry == member_indexes_.end() ? 0 : successor = entry->second;
}

bool ColumnSplitter::SkipMember(std::string_view name, JsonValue value, const Record& record,
                                const std::optional<DecodedKey>& key) {
  const std::string_view text = value.text;
  const bool has_key_text =
      key ? (name == "route" && text == key->route) || (name == "id" && text == key->id) ||
                (name == "time" && time_formatter_.IsSameTime(text, key->time))
          : name == "key" && text == record.key;
  // The parts of a key are strings.
  const bool repeats_key = has_key_text && value.type == JsonType::kString;
  if (!repeats_key) required_.AddMember(name);
  return repeats_key;
}

bool ColumnSplitter::ParseMembers(const Record& record, const std::optional<DecodedKey>& key,
                                  std::size_t row) {
  bool shows_all = reader_.ReadObject(record.value) && !reader_.members().empty();
  required_.has_other_value |= !shows_all;
  const bool adds_layout = layouts_.AcceptsLayout();
  tags_.clear();
  std::size_t predecessor = 0;
  for (const JsonMember& member : reader_.members()) {
    const std::size_t index = FindMember(member.name, predecessor);
    const std::string_view text = member.value.text;
    if (adds_layout) tags_.push_back(index);
    if (index == 0) {
      if (selects_all_) shows_all &= SkipMember(member.name, member.value, record, key);
      continue;
    }
    SetMemberCells(members_[index], key.has_value(), row,
                   PointsInto(text, record.value)
                       ? Cell(ToCellType(member.value.type), text)
                       : Cell(CellType::kString, table_.StoreText(text)));
    predecessor = index;
  }
  if (adds_layout) layouts_.AddLayout(record.value, reader_.members(), tags_);
  return shows_all;
}

[[gnu::always_inline]] inline bool ColumnSplitter::SplitMembers(
    const Record& record, const std::optional<DecodedKey>& key, std::size_t row) {
  const std::span<const ObjectLayoutCache::Member> layout = layouts_.FindMembers(record.value);
  if (layout.empty()) return ParseMembers(record, key, row);
  const char* const value = record.value.data();
  bool shows_all = true;
  for (const ObjectLayoutCache::Member& member : layout) {
    const std::string_view text(value + member.text_offset, member.text_size);
    if (member.tag != 0) {
      SetMemberCells(members_[member.tag], key.has_value(), row, {ToCellType(member.type), text});
    } else if (selects_all_) {
      shows_all &= SkipMember({value + member.name_offset, member.name_size}, {member.type, text},
                              record, key);
    }
  }
  return shows_all;
}

[[gnu::always_inline]] inline void ColumnSplitter::SplitRecord(const Record& record,
                                                               std::size_t row) {
  const std::optional<DecodedKey> key =
      decodes_keys_ ? key_reader_.ReadKey(record.key) : std::nullopt;
  (key ? required_.has_codec_key : required_.has_other_key) = true;
  if (key) {
    SetCell(route_column_, row, {CellType::kBytes, key->route});
    SetCell(time_column_, row,
            {CellType::kTime, {key->route.data() + key->route.size() + 1, key->id.data() - 1}});
    SetCell(id_column_, row, {CellType::kBytes, key->id});
    table_.SetTime(row, key->time);
  }
  if (!selects_all_ || !key || route_column_ == kNoColumn)
    SetCell(key_column_, row, {CellType::kBytes, record.key});
  const bool reads_members = selects_all_ || members_.size() > 1;
  const bool shows_all = reads_members && SplitMembers(record, key, row);
  if (!selects_all_ || !shows_all) SetCell(value_column_, row, {CellType::kBytes, record.value});
}

const CellTable& ColumnSplitter::SplitRecords(std::span<const Record> records,
                                              std::size_t first_row) {
  table_.Reset(column_count_, records.size(), first_row);
  key_reader_ = {};  // It points into the previous records.
  for (std::size_t row = 0; row < records.size(); ++row) {
    PrefetchLaterRecord(records, row);
    SplitRecord(records[row], row);
  }
  return table_;
}

}  // namespace rpstore::query
