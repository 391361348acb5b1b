find_library(NGHTTP2_ARCHIVE libnghttp2.a REQUIRED)
add_handoff_library(group handoff_discovery handoff_journal ${NGHTTP2_ARCHIVE})
