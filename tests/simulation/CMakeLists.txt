add_handoff_library(simulation handoff_scheduler handoff_worker handoff_job)
target_include_directories(handoff_simulation PUBLIC ..)
add_executable(handoff_simulator main.cc)
target_link_libraries(handoff_simulator PRIVATE handoff_simulation)

# The fixed seeds of CI. A sanitizer makes each seed ten or more times slower, so those builds run the first tenth.
add_test(NAME simulation_seeds
         COMMAND handoff_simulator faults --count $<IF:$<BOOL:${HANDOFF_SANITIZER}>,300,3000> --processes 2)
