#include "arrow_export.h"

#include <array>
#include <utility>
#include <vector>

namespace rpstore {
namespace {

// What an exported ArrowSchema or ArrowArray points to. A consumer may move a child out of its
// parent, so each child has its own.
template <typename Node>
struct NodeData {
  NodeData() = default;
  NodeData(const NodeData&) = delete;
  NodeData& operator=(const NodeData&) = delete;
  ~NodeData() {
    for (Node& child : children) {
      if (child.release != nullptr) child.release(&child);
    }
  }

  std::vector<Node> children;
  std::vector<Node*> child_pointers;
  std::string format;
  std::string name;
  std::array<const void*, 3> buffers{};
  std::shared_ptr<const void> memory;
};

template <typename Data, typename Node>
void ReleaseNode(Node* node) {
  delete static_cast<Data*>(node->private_data);
  node->release = nullptr;
}

// Sets the fields that both kinds of node have.
template <typename Node>
Node AttachData(Node node, std::unique_ptr<NodeData<Node>> data) {
  for (Node& child : data->children) data->child_pointers.push_back(&child);
  node.n_children = std::ssize(data->children);
  node.children = data->child_pointers.data();
  node.release = ReleaseNode<NodeData<Node>>;
  node.private_data = data.release();
  return node;
}

ArrowSchema MakeSchema(std::string format, std::string name, std::int64_t flags,
                       std::vector<ArrowSchema> children = {}) {
  auto data = std::make_unique<NodeData<ArrowSchema>>();
  data->format = std::move(format);
  data->name = std::move(name);
  data->children = std::move(children);
  const ArrowSchema schema{
      .format = data->format.c_str(), .name = data->name.c_str(), .flags = flags};
  return AttachData(schema, std::move(data));
}

std::string GetFormat(ColumnType type, const std::string& time_zone) {
  // In the order of ColumnType.
  constexpr std::array kFormats = {"b", "l", "g", "tsu:", "u", "z"};
  return kFormats.at(static_cast<std::size_t>(type)) +
         (type == ColumnType::kTimestamp ? time_zone : "");
}

ArrowArray ExportColumn(const ColumnBatch& batch, const Column& column) {
  auto data = std::make_unique<NodeData<ArrowArray>>();
  data->memory = batch.buffer;
  const bool has_offsets = column.offsets != nullptr;
  data->buffers = {column.null_count > 0 ? column.validity : nullptr,
                   has_offsets ? column.offsets : column.data, column.data};
  const ArrowArray array{.length = static_cast<std::int64_t>(batch.row_count),
                         .null_count = static_cast<std::int64_t>(column.null_count),
                         .n_buffers = has_offsets ? 3 : 2,
                         .buffers = data->buffers.data()};
  return AttachData(array, std::move(data));
}

ArrowArray ExportBatch(const ColumnBatch& batch) {
  auto data = std::make_unique<NodeData<ArrowArray>>();
  for (const Column& column : batch.columns) data->children.push_back(ExportColumn(batch, column));
  const ArrowArray array{.length = static_cast<std::int64_t>(batch.row_count),
                         .n_buffers = 1,
                         .buffers = data->buffers.data()};
  return AttachData(array, std::move(data));
}

struct StreamData {
  std::shared_ptr<const QueryResult> result;
  std::string time_zone;
  std::size_t next_index = 0;
};

int GetSchema(ArrowArrayStream* stream, ArrowSchema* output) noexcept {
  const auto& data = *static_cast<const StreamData*>(stream->private_data);
  std::vector<ArrowSchema> children;
  children.reserve(data.result->schema.size());
  for (const auto& [name, type] : data.result->schema)
    children.push_back(MakeSchema(GetFormat(type, data.time_zone), name, kArrowFlagNullable));
  *output = MakeSchema("+s", "", 0, std::move(children));
  return 0;
}

int GetNextBatch(ArrowArrayStream* stream, ArrowArray* output) noexcept {
  auto& [result, time_zone, next_index] = *static_cast<StreamData*>(stream->private_data);
  *output = next_index < result->batches.size() ? ExportBatch(result->batches[next_index++])
                                                : ArrowArray{};
  return 0;
}

}  // namespace

ArrowArrayStream ExportArrowStream(std::shared_ptr<const QueryResult> result,
                                   std::string time_zone) {
  return {.get_schema = GetSchema,
          .get_next = GetNextBatch,
          .get_last_error = [](ArrowArrayStream*) -> const char* { return nullptr; },
          .release = ReleaseNode<StreamData>,
          .private_data = new StreamData{std::move(result), std::move(time_zone)}};
}

}  // namespace rpstore
