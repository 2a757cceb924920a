rpstore_add_module(transfer rpstore_client nlohmann_json::nlohmann_json Boost::headers csv
                   EXPAT::EXPAT OpenSSL::Crypto ${CMAKE_DL_LIBS})
# libcurl is loaded at run time.
target_include_directories(rpstore_transfer SYSTEM PRIVATE ${CURL_INCLUDE_DIRS})
