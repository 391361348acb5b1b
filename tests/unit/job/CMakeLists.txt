add_handoff_test(job handoff_job SHARDS 2)
