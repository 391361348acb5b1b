add_handoff_test(policy handoff_simulation SHARDS 5)
