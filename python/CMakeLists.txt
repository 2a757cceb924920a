set(Python_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The interpreter that loads the extension")
find_package(Python REQUIRED COMPONENTS Interpreter Development.Module)
find_package(pybind11 REQUIRED)

pybind11_add_module(_native NO_EXTRAS arrow_export.cc call_queue.cc client_handle.cc
                    conversions.cc native.cc query_bindings.cc)
target_link_libraries(_native PRIVATE rpstore_client)
