# The program is often copied by itself, so it contains the Slurm script.
set(script_path ${PROJECT_SOURCE_DIR}/packaging/slurm/handoff-worker.sbatch)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${script_path})
file(READ ${script_path} script)
file(CONFIGURE OUTPUT ${CMAKE_BINARY_DIR}/generated/pool/slurm_script.inc CONTENT "R\"script(@script@)script\"" @ONLY)

add_handoff_library(pool handoff_client)
