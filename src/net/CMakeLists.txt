add_handoff_library(net handoff_base OpenSSL::SSL OpenSSL::Crypto)
# Asio 1.22 detects std::aligned_alloc only if a standard header was included first. Translation units would disagree,
# and memory from operator new would reach free().
target_compile_definitions(handoff_net PUBLIC ASIO_DISABLE_STD_ALIGNED_ALLOC)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  find_library(IPSEC_ARCHIVE libIPSec_MB.a REQUIRED)
  target_link_libraries(handoff_net PRIVATE ${IPSEC_ARCHIVE})
endif()
