add_handoff_test(base handoff_base)
