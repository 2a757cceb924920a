rpstore_add_module(query rpstore_format Boost::headers)
