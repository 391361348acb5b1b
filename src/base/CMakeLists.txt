add_handoff_library(base)
