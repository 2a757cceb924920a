#pragma once

#include <benchmark/benchmark.h>

namespace rpstore::bench {

// Reports the CPU time of an iteration divided by the `record_count` records that it handles.
inline void ReportTimePerRecord(benchmark::State& state, double record_count) {
  using benchmark::Counter;
  state.counters["per_record"] =
      Counter(record_count, Counter::kIsIterationInvariantRate | Counter::kInvert);
}

}  // namespace rpstore::bench
