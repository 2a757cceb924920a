#pragma once

#include <pybind11/pybind11.h>

namespace rpstore {

// Defines the classes Condition, QueryOptions and QueryResult. Requires the class ScanOptions.
void BindQueryTypes(pybind11::module_& module);

}  // namespace rpstore
