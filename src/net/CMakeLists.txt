add_handoff_library(net handoff_base OpenSSL::SSL OpenSSL::Crypto)
