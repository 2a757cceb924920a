#pragma once

#include <pybind11/pybind11.h>

namespace rpstore {

// Defines the class CallQueue, which starts asynchronous calls and collects their outcomes. It
// signals them through a descriptor, so the I/O thread never needs the GIL.
void BindCallQueue(pybind11::module_& module);

}  // namespace rpstore
