add_handoff_test(plan handoff_plan SINGLE_THREADED SHARDS 2)
