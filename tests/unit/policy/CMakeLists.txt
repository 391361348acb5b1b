add_handoff_test(policy handoff_simulation SINGLE_THREADED SHARDS 5 COST 2)
