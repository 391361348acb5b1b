find_library(LIBARCHIVE_ARCHIVE libarchive.a REQUIRED)
add_handoff_library(base ${LIBARCHIVE_ARCHIVE})
# libarchive.a refers to compression libraries from formats that are not used.
target_link_options(handoff_base INTERFACE -Wl,--gc-sections)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  set_source_files_properties(checksum_avx2.cc PROPERTIES COMPILE_OPTIONS -mavx2)
endif()
