add_handoff_library(runtime handoff_discovery handoff_storage handoff_store handoff_transfer handoff_net)

# A program of a few kilobytes without a C library, which container_orphans.cc embeds.
add_executable(container_reaper container_reaper/main.cc)
set_target_properties(container_reaper PROPERTIES COMPILE_OPTIONS "" LINK_OPTIONS "" LINK_LIBRARIES "")
target_compile_options(container_reaper PRIVATE -Wall -Wextra -Wno-missing-field-initializers -Os -fno-builtin -fno-pie
                       -fno-exceptions -fno-stack-protector -fno-threadsafe-statics -fno-asynchronous-unwind-tables)
target_link_options(container_reaper PRIVATE -nostdlib -static -no-pie -s LINKER:-z,noseparate-code,--build-id=none)
add_dependencies(handoff_runtime container_reaper)
set(reaper_path ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/container_reaper)
set_source_files_properties(container_orphans.cc PROPERTIES COMPILE_DEFINITIONS HANDOFF_REAPER_PATH="${reaper_path}"
                                                            OBJECT_DEPENDS ${reaper_path})
