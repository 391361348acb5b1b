find_library(EXPAT_ARCHIVE libexpat.a REQUIRED)
add_handoff_library(storage handoff_net handoff_protocol ${EXPAT_ARCHIVE})
