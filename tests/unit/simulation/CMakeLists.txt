add_handoff_test(simulation handoff_simulation)
add_dependencies(simulation_test handoff_simulator)
target_compile_definitions(simulation_test PRIVATE SIMULATOR_PATH="$<TARGET_FILE:handoff_simulator>")

# ReplayTest takes half of the time of the longest test program, so it runs concurrently with the rest.
set_tests_properties(simulation PROPERTIES ENVIRONMENT "GTEST_FILTER=-ReplayTest.*")
add_test(NAME simulation_replay COMMAND simulation_test --gtest_filter=ReplayTest.*)
