find_library(ZLIB_ARCHIVE libz.a REQUIRED)
add_handoff_library(journal handoff_base ${ZLIB_ARCHIVE})
