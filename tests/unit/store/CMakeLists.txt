add_handoff_test(store handoff_store)
