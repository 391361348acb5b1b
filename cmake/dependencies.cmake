# Every library is a static archive or header-only, so that `handoff` is one self-contained file.
set(Protobuf_USE_STATIC_LIBS ON)
set(OPENSSL_USE_STATIC_LIBS ON)
find_package(Protobuf REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(Threads REQUIRED)
find_package(GTest REQUIRED)

find_program(CCACHE_PROGRAM ccache)
if(CCACHE_PROGRAM)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CMAKE_COMMAND} -E env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1
                                  ${CCACHE_PROGRAM})
endif()

# Abseil's CMake package describes only its shared libraries.
find_library(ABSEIL_BASE_ARCHIVE libabsl_base.a REQUIRED)
get_filename_component(archive_directory ${ABSEIL_BASE_ARCHIVE} DIRECTORY)
file(GLOB abseil_archives ${archive_directory}/libabsl_*.a)
list(JOIN abseil_archives "," abseil_archives)

if(HANDOFF_SANITIZER)
  add_compile_options(-O1 -fsanitize=${HANDOFF_SANITIZER} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_compile_options(-Wno-tsan)  # About the fences around each Asio handler.
  add_link_options(-fsanitize=${HANDOFF_SANITIZER})
endif()

add_library(handoff_vptr_check STATIC EXCLUDE_FROM_ALL ${CMAKE_CURRENT_LIST_DIR}/vptr_check.cc)
if(HANDOFF_SANITIZER MATCHES undefined)
  set(vptr_handler __ubsan_handle_dynamic_type_cache_miss_abort)
  target_link_options(handoff_vptr_check INTERFACE LINKER:--wrap=${vptr_handler},--undefined=__wrap_${vptr_handler})
  link_libraries(handoff_vptr_check)
endif()

add_library(handoff_fmt STATIC ${CMAKE_CURRENT_LIST_DIR}/fmt.cc)

add_library(handoff_dependencies INTERFACE)
target_compile_definitions(handoff_dependencies INTERFACE SPDLOG_FMT_EXTERNAL ASIO_NO_DEPRECATED)
target_link_libraries(handoff_dependencies INTERFACE handoff_fmt protobuf::libprotobuf
                                                     "$<LINK_GROUP:RESCAN,${abseil_archives}>" Threads::Threads)
