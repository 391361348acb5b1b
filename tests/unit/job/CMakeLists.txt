add_handoff_test(job handoff_job)
