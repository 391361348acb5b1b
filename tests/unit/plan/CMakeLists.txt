add_handoff_test(plan handoff_plan)
