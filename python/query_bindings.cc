#include "query_bindings.h"

#include <memory>

#include "arrow_export.h"
#include "conversions.h"
#include "rpstore/condition.h"

namespace rpstore {
namespace {

namespace py = pybind11;

constexpr const char* kStreamCapsuleName = "arrow_array_stream";

void DestroyStreamCapsule(PyObject* capsule) {
  const std::unique_ptr<ArrowArrayStream> stream(
      static_cast<ArrowArrayStream*>(PyCapsule_GetPointer(capsule, kStreamCapsuleName)));
  if (stream->release != nullptr) stream->release(stream.get());
}

py::capsule ExportStreamCapsule(std::shared_ptr<QueryResult> result, std::string time_zone) {
  return py::capsule(
      new ArrowArrayStream(ExportArrowStream(std::move(result), std::move(time_zone))),
      kStreamCapsuleName, DestroyStreamCapsule);
}

// A time becomes its microseconds since 1970.
py::object ConvertCell(ColumnType type, const Column& column, std::size_t row) {
  if (column.IsNull(row)) return py::none();
  if (type == ColumnType::kBoolean) return py::bool_(column.GetBoolean(row));
  if (type == ColumnType::kFloat64) return py::float_(column.GetFloat64(row));
  if (type == ColumnType::kString) return py::str(column.GetBytes(row));
  if (type == ColumnType::kBinary) return py::bytes(column.GetBytes(row));
  return py::int_(column.GetInt64(row));
}

py::list ListCells(const QueryResult& result, std::size_t index) {
  const ColumnType type = result.schema.at(index).type;
  py::list cells;
  for (const ColumnBatch& batch : result.batches) {
    for (std::size_t row = 0; row < batch.row_count; ++row)
      cells.append(ConvertCell(type, batch.columns[index], row));
  }
  return cells;
}

py::dict GetSchema(const QueryResult& result) {
  // In the order of ColumnType.
  constexpr std::array kTypeNames = {"bool", "int64", "float64", "timestamp", "string", "binary"};
  py::dict schema;
  for (const auto& [name, type] : result.schema)
    schema[py::str(name)] = kTypeNames.at(static_cast<std::size_t>(type));
  return schema;
}

QueryOptions MakeQueryOptions(ScanOptions scan, std::vector<std::string> columns,
                              std::vector<std::string> group_by,
                              std::optional<std::int64_t> interval_us, std::string time_zone) {
  return {std::move(scan), std::move(columns), std::move(group_by),
          std::optional<std::chrono::microseconds>(interval_us), std::move(time_zone)};
}

}  // namespace

void BindQueryTypes(py::module_& module) {
  py::class_<Condition>(module, "Condition")
      .def(py::init([](std::string column, int comparison, std::vector<std::string> values) {
        return Condition{std::move(column), static_cast<Comparison>(comparison), std::move(values)};
      }))
      .def_static("parse",
                  [](const std::string& text) { return GetValueOrRaise(ParseCondition(text)); });
  py::class_<QueryOptions>(module, "QueryOptions").def(py::init(&MakeQueryOptions));
  py::class_<QueryResult, std::shared_ptr<QueryResult>>(module, "QueryResult")
      .def("count_rows", &QueryResult::CountRows)
      .def("get_schema", &GetSchema)
      .def("list_cells", &ListCells)
      .def("export_stream", &ExportStreamCapsule);
}

}  // namespace rpstore
