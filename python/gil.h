#pragma once

#include <cxxabi.h>
#include <pybind11/pybind11.h>
#include <unistd.h>

#include <absl/cleanup/cleanup.h>

namespace rpstore {

// A finalizing interpreter ends each daemon thread that asks for the GIL with pthread_exit. The
// unwinding would abort in a destructor, or release Python objects without the GIL. `function`
// calls the C API; if that ends this thread, it sleeps until the process exits instead.
template <typename Function>
auto CallInterpreter(Function function) {
  try {
    return function();
  } catch (const abi::__forced_unwind&) {
    while (true) pause();
  }
}

template <typename Function>
auto RunWithoutGil(Function function) {
  const absl::Cleanup reacquire = [state = PyEval_SaveThread()] {
    CallInterpreter([state] { PyEval_RestoreThread(state); });
  };
  return function();
}

}  // namespace rpstore
