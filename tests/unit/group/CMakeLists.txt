set(random_fault_test GroupSimulationTest.LosesNoAcknowledgedRecordAndAnswersUnderRandomFaults)
add_handoff_test(group handoff_group handoff_simulation SHARDS 2 FILTER -${random_fault_test})

# In one process, the 40 seeds would take 7 minutes under TSan.
foreach(first_seed 0 10 20 30)
  add_test(NAME group_seeds_${first_seed} COMMAND group_test --gtest_filter=${random_fault_test})
  set_tests_properties(group_seeds_${first_seed} PROPERTIES COST 1 ENVIRONMENT HANDOFF_GROUP_SEEDS=${first_seed}:10
                                                            FAIL_REGULAR_EXPRESSION "Running 0 tests")
endforeach()
