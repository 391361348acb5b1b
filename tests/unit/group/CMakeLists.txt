add_handoff_test(group handoff_group handoff_simulation SHARDS 2)
