# The program is often copied by itself, so it contains the notices of its libraries.
set(notices_script ${PROJECT_SOURCE_DIR}/packaging/write-notices)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${notices_script}
                                       ${PROJECT_SOURCE_DIR}/packaging/dependencies/build.txt)
execute_process(COMMAND ${notices_script} ${CMAKE_CXX_COMPILER} ${CMAKE_BINARY_DIR}/NOTICES COMMAND_ERROR_IS_FATAL ANY)
file(READ ${CMAKE_BINARY_DIR}/NOTICES notices)
file(CONFIGURE OUTPUT ${CMAKE_BINARY_DIR}/generated/cli/notices.inc CONTENT "R\"notices(@notices@)notices\"" @ONLY)

add_handoff_library(cli handoff_client handoff_pool handoff_server handoff_runtime)
target_compile_definitions(handoff_cli PRIVATE HANDOFF_VERSION="${PROJECT_VERSION}")

add_executable(handoff main.cc)
target_link_libraries(handoff PRIVATE handoff_cli)
# The sanitizers need their own allocator and dynamic linking.
if(NOT HANDOFF_SANITIZER)
  find_library(JEMALLOC_ARCHIVE libjemalloc.a REQUIRED)
  target_link_libraries(handoff PRIVATE ${JEMALLOC_ARCHIVE})
  target_link_options(handoff PRIVATE -static -Wl,--gc-sections)
endif()
install(TARGETS handoff)
