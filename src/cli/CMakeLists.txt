add_handoff_library(cli handoff_client handoff_server handoff_runtime)

add_executable(handoff main.cc)
target_link_libraries(handoff PRIVATE handoff_cli)
# The sanitizers need their own allocator and dynamic linking.
if(NOT HANDOFF_SANITIZER)
  find_library(JEMALLOC_ARCHIVE libjemalloc.a REQUIRED)
  target_link_libraries(handoff PRIVATE ${JEMALLOC_ARCHIVE})
  target_link_options(handoff PRIVATE -static -Wl,--gc-sections)
endif()
install(TARGETS handoff)
