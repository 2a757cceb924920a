#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "format/block.h"
#include "workload/parcel/dataset.h"

namespace rpstore::bench {

inline constexpr std::size_t kSampleRecordCount = 50'000;

// The dataset of `rpstore bench` at 20,000 inserts a second.
workload::Dataset MakeParcelDataset(bool incompressible = false);

// The samples are the parcel scans of `rpstore bench`, and other kinds of values that show whether
// a codec is general.
std::vector<std::string> ListSampleNames();
// Returns kSampleRecordCount entries of one route, in key order.
std::span<const Entry> GetSampleEntries(const std::string& name);

}  // namespace rpstore::bench
