add_handoff_test(plan handoff_plan SHARDS 2)
