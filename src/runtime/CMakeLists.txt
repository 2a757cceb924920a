rpstore_add_module(runtime rpstore_base Boost::headers OpenSSL::SSL)
