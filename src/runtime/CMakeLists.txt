add_handoff_library(runtime handoff_discovery handoff_storage handoff_store handoff_transfer handoff_net)

# The reaper is a program of a few kilobytes without a C library, which wrapped_command.cc embeds. It shares the files
# of reaper/ with the worker, except for reaper/program/.
get_target_property(runtime_sources handoff_runtime SOURCES)
list(FILTER runtime_sources EXCLUDE REGEX "/runtime/reaper/program/")
set_target_properties(handoff_runtime PROPERTIES SOURCES "${runtime_sources}")
file(GLOB_RECURSE reaper_sources CONFIGURE_DEPENDS reaper/*.cc)
add_executable(reaper ${reaper_sources})
set_target_properties(reaper PROPERTIES COMPILE_OPTIONS "" LINK_OPTIONS "" LINK_LIBRARIES "")
target_compile_options(reaper PRIVATE -Wall -Wextra -Wno-missing-field-initializers -Os -fno-builtin -fno-pie -fno-rtti
                       -fno-exceptions -fno-stack-protector -fno-asynchronous-unwind-tables -ffunction-sections)
target_link_options(reaper PRIVATE -nostdlib -static -no-pie -s LINKER:-z,noseparate-code,--build-id=none,--gc-sections)
add_dependencies(handoff_runtime reaper)
set(reaper_path ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/reaper)
set_source_files_properties(wrapped_command.cc PROPERTIES COMPILE_DEFINITIONS HANDOFF_REAPER_PATH="${reaper_path}"
                                                          OBJECT_DEPENDS ${reaper_path})
