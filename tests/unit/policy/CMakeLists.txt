add_handoff_test(policy handoff_simulation)

# With ThreadSanitizer the whole program takes longer than any other suite, so it runs as concurrent shards.
set(shard_count 4)
set_tests_properties(policy PROPERTIES ENVIRONMENT "GTEST_TOTAL_SHARDS=${shard_count};GTEST_SHARD_INDEX=0")
math(EXPR last_shard_index "${shard_count} - 1")
foreach(shard_index RANGE 1 ${last_shard_index})
  add_test(NAME policy_shard_${shard_index} COMMAND policy_test)
  set_tests_properties(policy_shard_${shard_index} PROPERTIES
                       ENVIRONMENT "GTEST_TOTAL_SHARDS=${shard_count};GTEST_SHARD_INDEX=${shard_index}")
endforeach()
