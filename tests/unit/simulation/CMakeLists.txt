# A multiple of 3 would give the slowest of the three policies of every AdmissionTest to the same shards.
add_handoff_test(simulation handoff_simulation SHARDS 7 FILTER -ReplayTest.*)
add_dependencies(simulation_test handoff_simulator)
target_compile_definitions(simulation_test PRIVATE SIMULATOR_PATH="$<TARGET_FILE:handoff_simulator>")

# A sanitizer makes each simulation ten or more times slower, so those builds run every tenth timing of the long sweeps.
set(case_stride 1)
if(HANDOFF_SANITIZER)
  set(case_stride 10)
endif()
set_source_files_properties(admission_test.cc pinned_scenario_test.cc PROPERTIES COMPILE_DEFINITIONS CASE_STRIDE=${case_stride})

# ReplayTest takes as long as the longest shard.
add_test(NAME simulation_replay COMMAND simulation_test --gtest_filter=ReplayTest.*)
set_tests_properties(simulation_replay PROPERTIES COST 2)
