# A multiple of 3 would give the slowest of the three policies of every AdmissionTest to the same shards.
add_handoff_test(simulation handoff_simulation SINGLE_THREADED SHARDS 20 COST 2 FILTER -ReplayTest.*)
add_dependencies(simulation_test handoff_simulator)
target_compile_definitions(simulation_test PRIVATE SIMULATOR_PATH="$<TARGET_FILE:handoff_simulator>")

# ReplayTest takes as long as the longest shard.
add_test(NAME simulation_replay COMMAND simulation_test --gtest_filter=ReplayTest.*)
set_tests_properties(simulation_replay PROPERTIES COST 3)
declare_single_threaded(simulation_replay)
