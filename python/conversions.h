#pragma once

#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include <tuple>
#include <vector>

#include "client/changes/change_page.h"
#include "rpstore/query.h"
#include "rpstore/types.h"

namespace rpstore {

// The functions that create Python objects or exceptions require the GIL.

// Throws the exception of rpstore.errors for `status`, unless it is ok.
void RaiseOnError(const Status& status);

template <typename T>
T GetValueOrRaise(Result<T> result) {
  if (!result) RaiseOnError(result.error());
  return std::move(*result);
}

using MutationTuples = std::vector<std::tuple<Mutation::Kind, std::string, std::string>>;
std::vector<Mutation> ConvertMutations(MutationTuples&& tuples);

// A streamed scan stops once its records exceed this, and resumes when they are consumed.
inline constexpr std::size_t kPageBytes = std::size_t{16} << 20;

// Returns the size of the keys and values.
std::size_t CountRecordBytes(const ScanResult& result);

// Returns the size of the records as Python objects.
std::size_t EstimateConvertedBytes(const ScanResult& result);

// The first records of a streamed scan.
struct ScanPage {
  // Returns whether the page has room for more.
  bool AddBatch(ScanResult batch);

  std::vector<ScanResult> batches;
  std::size_t size_bytes = 0;  // By EstimateConvertedBytes.
  ScanEnd end;
};

// The first changes of a window.
struct ChangeOutcome {
  client::ChangePage page{kPageBytes / 2};  // Its estimate is below that of Python objects.
  ChangeEnd end;
};

// A batch of an asynchronous stream. Its records become Python objects only as they are consumed.
struct RecordBatch {
  // Returns the next few records, or an empty list at the end.
  pybind11::list TakeRecords();

  ScanResult result;
  std::size_t taken_count = 0;
};

// Each returns the Python result of a call, or throws its exception.
pybind11::object ConvertOutcome(const Status& status);
pybind11::object ConvertOutcome(const std::vector<Status>& statuses);
pybind11::object ConvertOutcome(Result<std::string> value);
pybind11::object ConvertOutcome(Result<ScanResult> result);
pybind11::object ConvertOutcome(Result<QueryResult> result);
pybind11::object ConvertOutcome(Result<Location> result);
pybind11::object ConvertOutcome(RecordBatch batch);
// Returns the fields of rpstore.ChangePage.
pybind11::object ConvertOutcome(ChangeOutcome outcome);
// Returns the options that scan the rest, or None.
pybind11::object ConvertOutcome(const ScanEnd& end);
// Returns the records, and the options that scan the rest or None.
pybind11::object ConvertOutcome(const ScanPage& page);

}  // namespace rpstore
