find_library(LIBCSV_ARCHIVE libcsv.a REQUIRED)
add_handoff_library(job handoff_protocol handoff_storage ${LIBCSV_ARCHIVE})
